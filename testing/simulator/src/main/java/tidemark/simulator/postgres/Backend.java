package tidemark.simulator.postgres;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.passthrough.wire.FramedMessage.put;
import static tidemark.passthrough.wire.FramedMessage.string;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Splitter;
import tidemark.testkit.SimNode;

/** The server process of one of the pool's connections. It speaks the protocol, in text only. */
public final class Backend implements Server.Worker {
  private static final Pattern PARAMETER = Pattern.compile("\\$(\\d+)");
  private static final long CONNECT_TIMEOUT_NANOS = 1_500 * MILLIS;
  private static final long STATEMENT_NANOS = 30_000;
  private static final int CANCEL_REQUEST = 80877102;

  private static final long UNANSWERED_NANOS = 1_200 * Scheduler.MILLIS;

  /** The pool's end. It is called on the pool's node. */
  public interface Peer {
    /** Null if the connection could not be made. */
    void onConnected(@Nullable Backend backend);

    void onBytes(byte[] bytes);

    void onClosed();
  }

  private record Prepared(String sql, @Nullable List<Answer.Field> fields) {}

  private final Server server;
  private final Postgres postgres;
  private final SimNode client;
  private final Peer peer;
  private final Session session;
  private final Splitter input = new Splitter("", Integer.MAX_VALUE);
  private final ByteWriter output = new ByteWriter();
  private final Map<String, Prepared> statements = new HashMap<>();
  private final Map<String, Prepared> portals = new HashMap<>();

  /** What is left of the message that it is working on. */
  private final ArrayDeque<Runnable> steps = new ArrayDeque<>();

  private final List<Integer> notifications = new ArrayList<>();
  private char status = 'I';
  private boolean hasStarted;
  private boolean isBusy;
  private boolean isIdle;
  private boolean skips;
  private boolean isOver;
  private long silentSinceNanos;

  private Backend(Server server, SimNode client, Peer peer) {
    this.server = server;
    this.client = client;
    this.peer = peer;
    postgres = server.postgres;
    session = new Session(server);
    server.processes.add(this);
  }

  public static void connect(Postgres postgres, int port, SimNode client, Peer peer) {
    Server server = postgres.at(port);
    Backend backend = server.answers() ? new Backend(server, client, peer) : null;
    client.schedule(
        server.role == Server.Role.SILENT ? CONNECT_TIMEOUT_NANOS : postgres.shape.oneWayNanos(),
        () -> peer.onConnected(backend));
  }

  public void send(byte[] bytes) {
    postgres.world.after(postgres.shape.oneWayNanos(), () -> receive(bytes));
  }

  /** It still runs what it has been sent, as PostgreSQL does. */
  public void hangUp() {
    send(FramedMessage.of('X', _ -> {}).bytes());
  }

  @Override
  public SimNode client() {
    return client;
  }

  @Override
  public boolean locks(long table) {
    // A statement also holds its tables from its Parse to the end of its group.
    return session.locks(table) || (hasStarted && !isIdle);
  }

  @Override
  public List<Edit> edits() {
    return session.edits;
  }

  @Override
  public void end(long delayNanos) {
    if (!isOver) {
      if (delayNanos == 0 && isIdle && postgres.random.nextBoolean()) {
        tell(FramedMessage.error("FATAL", new SqlException("57P01", "terminating connection")));
        flush();
      }
      close(delayNanos);
    }
  }

  /**
   * Whether the pool's kernel would by now have a packet that its dead machine has not answered.
   */
  public boolean isFallingSilent() {
    return silentSinceNanos != 0
        && postgres.world.nowNanos() - silentSinceNanos >= UNANSWERED_NANOS;
  }

  private void close(long delayNanos) {
    isOver = true;
    silentSinceNanos = delayNanos == 0 ? 0 : postgres.world.nowNanos();
    server.processes.remove(this);
    client.schedule(delayNanos + postgres.shape.oneWayNanos(), peer::onClosed);
  }

  @Override
  public void onNotification(int write) {
    if (session.listens) {
      notifications.add(write);
      if (isIdle && status == 'I') {
        tellNotifications();
        flush();
      }
    }
  }

  private void receive(byte[] bytes) {
    if (hasStarted) {
      input.add(bytes);
      proceed();
    } else if (bytes[0] != 0 || ByteBuffer.wrap(bytes).getInt(Integer.BYTES) == CANCEL_REQUEST) {
      close(0);
    } else if (!isOver) {
      hasStarted = true;
      tell('R', out -> out.bigEndian(0, Integer.BYTES));
      report("client_encoding", "UTF8");
      report("standard_conforming_strings", "on");
      report("DateStyle", "ISO, MDY");
      report("TimeZone", "UTC");
      report("server_version", "18.0");
      report("in_hot_standby", server.role == Server.Role.STANDBY ? "on" : "off");
      tell('K', out -> out.int64(1));
      ready();
    }
  }

  private void proceed() {
    while (!isBusy && !isOver) {
      if (server.isMigrating() && server.role == Server.Role.PRIMARY) {
        server.afterCommitsSoFar(pause());
        return;
      }
      Runnable step = steps.poll();
      FramedMessage message = step == null ? input.next() : null;
      try {
        if (step != null) {
          step.run();
        } else if (message != null) {
          isIdle = false;
          take(message);
        } else {
          return;
        }
      } catch (SqlException error) {
        fail(error);
      }
    }
  }

  /** Nothing more happens until the result has been run. */
  private Runnable pause() {
    isBusy = true;
    return () -> {
      isBusy = false;
      proceed();
    };
  }

  private void take(FramedMessage message) {
    ByteBuffer body = message.body();
    if (skips && message.type() != 'S' && message.type() != 'X') {
      return;
    }
    switch (message.type()) {
      case 'Q' -> query(string(body));
      case 'P' -> parse(string(body), string(body));
      case 'B' -> bind(string(body), find(statements, string(body), "26000"), body);
      case 'D' -> describe(body.get() == 'S', string(body));
      case 'E' -> execute(find(portals, string(body), "34000").sql, false);
      case 'C' -> {
        (body.get() == 'S' ? statements : portals).remove(string(body));
        tell('3', _ -> {});
      }
      case 'S' -> steps.add(this::endGroup);
      case 'H' -> flush();
      case 'X' -> close(0);
      default ->
          throw new AssertionError("the model of PostgreSQL has no message " + message.type());
    }
  }

  private void query(String text) {
    statements.remove("");
    // The model has no sequences, so the pool's block that reads the last value finds none.
    for (String sql : text.contains("pg_catalog.lastval()") ? new String[0] : text.split(";", -1)) {
      if (!sql.isBlank()) {
        steps.add(() -> executeUnlessFailed(sql.strip()));
      }
    }
    steps.add(this::endGroup);
  }

  private void executeUnlessFailed(String sql) {
    if (!skips) {
      execute(sql, true);
    }
  }

  private void parse(String name, String sql) {
    if (!name.isEmpty() && statements.containsKey(name)) {
      throw new SqlException("42P05", "prepared statement " + name + " already exists");
    }
    if (sql.contains(";") && !sql.startsWith("--")) {
      throw new SqlException("42601", "cannot insert multiple commands into a prepared statement");
    }
    statements.put(name, new Prepared(sql, fieldsOf(sql)));
    tell('1', _ -> {});
  }

  private @Nullable List<Answer.Field> fieldsOf(String sql) {
    return session.describe(sql.replaceAll("\\$?\\b\\d+\\b(?=[,)])|\\$\\d+", "0"));
  }

  private void bind(String portal, Prepared statement, ByteBuffer body) {
    int formats = body.getShort();
    body.position(body.position() + formats * Short.BYTES);
    List<String> values = new ArrayList<>();
    for (int left = body.getShort(); left > 0; left--) {
      byte[] value = new byte[body.getInt()];
      body.get(value);
      values.add(new String(value, StandardCharsets.UTF_8));
    }
    requireSameResult(statement);
    String sql =
        PARAMETER
            .matcher(statement.sql)
            .replaceAll(found -> values.get(Integer.parseInt(found.group(1)) - 1));
    portals.put(portal, new Prepared(sql, statement.fields));
    tell('2', _ -> {});
  }

  private void requireSameResult(Prepared statement) {
    if (!Objects.equals(statement.fields, fieldsOf(statement.sql))) {
      throw new SqlException("0A000", "cached plan must not change result type");
    }
  }

  private void describe(boolean isStatement, String name) {
    Prepared described =
        isStatement ? find(statements, name, "26000") : find(portals, name, "34000");
    if (isStatement) {
      requireSameResult(described);
      long count = PARAMETER.matcher(described.sql).results().count();
      tell(
          't',
          out -> {
            out.bigEndian(count, Short.BYTES);
            for (int i = 0; i < count; i++) {
              out.bigEndian(Answer.INTEGER, Integer.BYTES);
            }
          });
    }
    tellFields(described.fields);
  }

  private static Prepared find(Map<String, Prepared> known, String name, String state) {
    Prepared found = known.get(name);
    if (found == null) {
      throw new SqlException(state, "\"" + name + "\" does not exist");
    }
    return found;
  }

  /** It takes its processor time after it has taken its snapshot. */
  private void execute(String sql, boolean describes) {
    postgres.diary.note(
        "statements in PostgreSQL", () -> sql.length() > 99 ? sql.substring(0, 99) : sql);
    boolean ends = sql.startsWith("COMMIT") || sql.startsWith("ROLLBACK");
    if (status == 'E' && !ends) {
      throw new SqlException("25P02", "current transaction is aborted");
    } else if (ends) {
      String tag = sql.startsWith("COMMIT") && status != 'E' ? "COMMIT" : "ROLLBACK";
      status = sql.endsWith("AND CHAIN") ? 'T' : 'I';
      steps.addFirst(() -> complete(tag));
      if (tag.equals("COMMIT")) {
        commit();
      } else {
        session.rollBack();
      }
    } else if (sql.startsWith("BEGIN")) {
      status = 'T';
      session.begin(sql);
      complete("BEGIN");
    } else {
      Session.Outcome outcome = session.run(sql);
      tell(outcome, describes);
      if (!sql.endsWith(Session.XID)) {
        server.processors.work(
            Query.of(sql) == null ? STATEMENT_NANOS : postgres.shape.queryNanos(), pause());
      }
    }
  }

  private void commit() {
    if (session.hasWritten()) {
      postgres.atCommit.run();
    }
    Commit commit = isOver ? null : session.commit();
    if (commit != null) {
      server.commit(commit, pause());
      postgres.atCommit.run();
    }
  }

  private void endGroup() {
    skips = false;
    steps.addFirst(this::ready);
    if (status == 'I') {
      portals.clear();
      commit();
    }
  }

  private void fail(SqlException error) {
    session.rollBack();
    status = status == 'I' ? 'I' : 'E';
    skips = true;
    tell(FramedMessage.error("ERROR", error));
    flush();
  }

  private void ready() {
    if (status == 'I') {
      session.probes.onIdle();
      tellNotifications();
    }
    tell('Z', out -> out.int8(status));
    flush();
    isIdle = true;
  }

  private void tellNotifications() {
    for (int write : notifications) {
      tell('A', out -> put(put(out.bigEndian(1, Integer.BYTES), "news"), Integer.toString(write)));
    }
    notifications.clear();
  }

  private void tell(Session.Outcome outcome, boolean describes) {
    Answer answer = outcome.answer();
    if (answer != null) {
      if (describes) {
        tellFields(answer.fields());
      }
      answer.rows().forEach(row -> tell('D', out -> writeRow(row, out)));
    }
    complete(outcome.tag());
  }

  private static void writeRow(List<@Nullable String> row, ByteWriter out) {
    out.bigEndian(row.size(), Short.BYTES);
    for (String value : row) {
      out.bigEndian(value == null ? -1 : value.length(), Integer.BYTES);
      out.raw(Objects.requireNonNullElse(value, "").getBytes(StandardCharsets.UTF_8));
    }
  }

  private void tellFields(@Nullable List<Answer.Field> fields) {
    if (fields == null) {
      tell('n', _ -> {});
      return;
    }
    tell(
        'T',
        out -> {
          out.bigEndian(fields.size(), Short.BYTES);
          for (Answer.Field field : fields) {
            int length =
                switch (field.type()) {
                  case Answer.INTEGER -> Integer.BYTES;
                  case Answer.BIGINT -> Long.BYTES;
                  default -> -1;
                };
            put(out, field.name()).bigEndian(0, 6).bigEndian(field.type(), Integer.BYTES);
            out.bigEndian(length, Short.BYTES)
                .bigEndian(-1, Integer.BYTES)
                .bigEndian(0, Short.BYTES);
          }
        });
  }

  private void complete(String tag) {
    tell('C', out -> put(out, tag));
  }

  private void report(String name, String value) {
    tell('S', out -> put(put(out, name), value));
  }

  private void tell(char type, Consumer<ByteWriter> body) {
    tell(FramedMessage.of(type, body));
  }

  private void tell(FramedMessage message) {
    output.raw(message.bytes());
  }

  private void flush() {
    byte[] bytes = output.toBytes();
    output.clear();
    if (bytes.length > 0) {
      client.schedule(postgres.shape.oneWayNanos(), () -> peer.onBytes(bytes));
    }
  }
}
