package tidemark.standby;

import static tidemark.standby.Refusals.because;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Reply;
import tidemark.passthrough.standby.Finding.Replies;
import tidemark.passthrough.standby.Inquiry;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.session.HeldStatements;

/** Puts one query to a connection, and gathers all of its replies. */
final class QueryExchange implements ServerConnection.Listener {
  private static final int RUN_BYTES = 32 << 10;

  /** The end of a Bind with no values, for rows as text. */
  private static final ByteBuffer NO_VALUES = ByteBuffer.allocate(3 * Short.BYTES);

  /** Whose replies come next. */
  private enum Stage {
    /** The backend has given no sign of life yet. */
    UNHEARD,
    QUERY,
    WITNESS
  }

  /** What the {@link Witness} has said. */
  final List<String> relationIds = new ArrayList<>();

  private final ServerConnection connection;
  private final IntPredicate hasRoomFor;
  private final Reply<Replies> reply;
  private final List<byte[]> result = new ArrayList<>();
  private final ByteWriter run = new ByteWriter();
  private final ByteWriter witnessRow = new ByteWriter();

  /** How many statements of our own come before the query. */
  private int preludes;

  private Stage stage = Stage.UNHEARD;
  private boolean onlyDescribes;
  private boolean awaitsParse;
  private @Nullable FramedMessage parameters;
  private @Nullable FramedMessage columns;
  private @Nullable FramedMessage error;
  private int rows;
  private boolean hasNotices;
  private boolean isSuspended;

  /**
   * It has yet to {@link #put} anything.
   *
   * @param hasRoomFor takes so many bytes from a budget
   * @param reply after a failure, the connection must be closed at once
   */
  QueryExchange(ServerConnection connection, IntPredicate hasRoomFor, Reply<Replies> reply) {
    this.connection = connection;
    this.hasRoomFor = hasRoomFor;
    this.reply = reply;
  }

  /** Sends texts of our own, of which any may be empty, and then the query. */
  void put(List<String> before, Inquiry inquiry, boolean mayKeepPlan) {
    onlyDescribes = inquiry.form() instanceof Inquiry.Described;
    connection.handOver(this);
    String witness = share(Witness.QUERY, List.of());
    awaitsParse = false;
    // This is answered at once, however long the query takes.
    preludes++;
    connection.send(FramedMessage.SYNC);
    for (String sql : before) {
      if (!sql.isEmpty()) {
        preludes++;
        connection.send(FramedMessage.query(sql));
      }
    }
    switch (inquiry.form()) {
      case Inquiry.Simple _ -> run(prepare("", inquiry.sql(), List.of()), NO_VALUES, 0);
      case Inquiry.Described(List<Integer> types) ->
          connection.send(FramedMessage.about('D', 'S', prepare("", inquiry.sql(), types)));
      case Inquiry.Bound(List<Integer> types, ByteBuffer values, int maxRows, boolean isNamed) -> {
        String statement =
            isNamed && mayKeepPlan
                ? share(inquiry.sql(), types)
                : prepare("", inquiry.sql(), types);
        run(statement, values, maxRows);
      }
    }
    connection.send(bind(witness, NO_VALUES));
    connection.send(FramedMessage.EXECUTE);
    connection.sendNow(FramedMessage.SYNC);
  }

  boolean isUnheard() {
    return stage == Stage.UNHEARD;
  }

  private void run(String statement, ByteBuffer values, int maxRows) {
    connection.send(bind(statement, values));
    connection.send(FramedMessage.DESCRIBE);
    connection.send(
        FramedMessage.of('E', out -> FramedMessage.put(out, "").bigEndian(maxRows, Integer.BYTES)));
  }

  /** Gives the statement's name. */
  private String prepare(String name, String sql, List<Integer> types) {
    awaitsParse = true;
    connection.send(FramedMessage.parse(name, sql, types));
    return name;
  }

  /** The same for a statement that stays on the connection, and may be there already. */
  private String share(String sql, List<Integer> types) {
    var key = new HeldStatements.Key(FramedMessage.parse("", sql, types).body(), 0, Map.of(), 0);
    String name = key.name();
    if (connection.statements.useShared(name, key)) {
      return name;
    }
    connection.statements.sweep(false, connection::closeUnseen);
    connection.closeUnseen(name);
    connection.statements.addShared(name, key);
    return prepare(name, sql, types);
  }

  private static FramedMessage bind(String statement, ByteBuffer values) {
    return FramedMessage.of(
        'B',
        out ->
            FramedMessage.put(FramedMessage.put(out, ""), statement)
                .raw(values.array(), values.arrayOffset() + values.position(), values.remaining()));
  }

  @Override
  public void onMessage(FramedMessage message) {
    if (preludes > 0) {
      stage = Stage.QUERY;
      preludes -= message.type() == 'Z' ? 1 : 0;
      if (message.type() == 'E') {
        reply.fail(Refusals.unfit("it refuses the session's settings, with " + message.field('C')));
      }
      return;
    }
    if (stage == Stage.WITNESS && message.type() != 'Z') {
      takeOfWitness(message);
      return;
    }
    switch (message.type()) {
      case '1' -> awaitsParse = false;
      case '2' -> {}
      case 't' -> parameters = message;
      case 'T' -> {
        columns = message;
        stage = onlyDescribes ? Stage.WITNESS : stage;
      }
      case 'E' -> {
        error = message;
        connection.statements.doubtShared();
      }
      case 'D', 'C', 's', 'N' -> keep(message);
      case 'Z' -> {
        endRun();
        reply.succeed(
            new Replies(parameters, columns, result, rows, hasNotices, isSuspended, error));
      }
      default -> reply.fail(Refusals.unfit("it has replied as to no plain query"));
    }
  }

  private void takeOfWitness(FramedMessage message) {
    if (message.type() == 'E') {
      reply.fail(because("it cannot say what the query has read, with " + message.field('C')));
    } else if (message.type() == 'D') {
      witnessRow.raw(message.bytes());
      if (message.isLast()) {
        FramedMessage row = new FramedMessage('D', witnessRow.toBytes(), true, true);
        relationIds.add(Objects.requireNonNull(row.values().getFirst()));
        witnessRow.clear();
      }
    }
  }

  private void keep(FramedMessage message) {
    if (awaitsParse) {
      // A client hears it once, and here the statement is parsed again and again.
      reply.fail(Refusals.unfit("parsing the query gives a notice"));
    } else if (!hasRoomFor.test(message.bytes().length)) {
      reply.fail(Refusals.unfit("the result is too large for a site to hold"));
    } else {
      rows += message.type() == 'D' && message.isLast() ? 1 : 0;
      hasNotices |= message.type() == 'N';
      isSuspended |= message.type() == 's';
      stage = isSuspended || message.type() == 'C' ? Stage.WITNESS : stage;
      if (run.raw(message.bytes()).size() >= RUN_BYTES && message.isLast()) {
        endRun();
      }
    }
  }

  private void endRun() {
    result.add(run.toBytes());
    run.clear();
  }

  @Override
  public void onClosed() {
    reply.fail(because("it closed the connection"));
  }
}
