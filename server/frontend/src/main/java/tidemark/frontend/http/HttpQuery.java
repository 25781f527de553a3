package tidemark.frontend.http;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.TextFormat;
import tidemark.frontend.http.HttpRoute.Response;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Splitter;
import tidemark.session.Logins;
import tidemark.session.base.ClientSession;
import tidemark.session.requests.Step;
import tidemark.session.requests.Texts;
import tidemark.session.requests.Turn;
import tidemark.session.state.State;
import tidemark.session.text.Traits;
import tidemark.session.wire.Output;
import tidemark.sql.Limits;
import tools.jackson.core.JsonGenerator;

/** One {@code POST /v1/query}: a client of a session that lasts for it. */
final class HttpQuery {
  private static final Set<Integer> NUMBERS = Set.of(20, 21, 23, 700, 701);
  private static final int BOOLEAN = 16;

  /** Stands for the type of a column of a binary cursor. */
  private static final int BINARY = 0;

  /** What one statement gave. */
  private static final class Result {
    final List<String> names = new ArrayList<>();
    final List<Integer> types = new ArrayList<>();

    /** The bodies of its DataRows. An object for each would take several times their bytes. */
    final ByteWriter rows = new ByteWriter();

    long rowCount;
    long count = -1;

    /**
     * The response shows the last statement that returns rows, or else the last that counts them.
     */
    int weight() {
      return !names.isEmpty() ? 2 : count >= 0 ? 1 : 0;
    }
  }

  private final ClientSession<?> session;
  private final Asked asked;
  private final Turn turn;
  private final Runnable yieldTurn;
  private final Output out = new Output(512);
  private final Splitter replies = new Splitter("", Integer.MAX_VALUE);
  private Result shown = new Result();
  private Result current = new Result();
  private @Nullable SqlException error;
  private long receivedBytes;
  private boolean hasCommitted;

  private final QueryRounds rounds;

  /**
   * A request.
   *
   * @param sql a byte to a character
   */
  record Asked(
      Map<String, String> settings,
      String sql,
      List<QueryParameter> parameters,
      Traits traits,
      Logins.InText inText) {
    /**
     * Refuses up front, so that the error never follows a commit.
     *
     * @param texts those of the loop that is to run it; null on any other thread
     */
    static Asked read(byte[] body, @Nullable Texts texts) {
      QueryJson.QueryRequest request = QueryJson.readRequest(body);
      String sql = FramedMessage.fromText(request.sql());
      boolean isPrepared = !request.params().isEmpty();
      Traits traits =
          isPrepared && texts != null ? texts.of(sql, List.of()).traits() : Traits.of(sql);
      if (traits.copies()) {
        throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "COPY needs the SQL port");
      }
      if (traits.leavesOpen(false)) {
        throw leftOpen();
      }
      if (request.params().size() > Limits.PARAMETERS) {
        throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "there are too many \"params\"");
      }
      List<QueryParameter> parameters = request.params().stream().map(QueryParameter::of).toList();
      return new Asked(request.settings(), sql, parameters, traits, Logins.InText.of(sql, traits));
    }
  }

  HttpQuery(ClientSession<?> session, Asked asked, Turn turn, Runnable yieldTurn) {
    this.session = session;
    this.asked = asked;
    this.turn = turn;
    this.yieldTurn = yieldTurn;
    session.reporter.skipGreeting(session.state.settings.profile);
    session.ready(out);
    out.clear();
    rounds = new QueryRounds(asked.sql, asked.parameters);
    session.offer(rounds.next());
  }

  private static SqlException leftOpen() {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "a transaction cannot outlast its HTTP request: end the text with COMMIT");
  }

  /** The response, or null while its session waits. */
  @Nullable Response proceed() {
    boolean isReady = false;
    turn.end();
    for (boolean goesOn = true;
        goesOn && !isReady && receivedBytes <= QueryJson.MAX_RESPONSE_BYTES; ) {
      if (!turn.mayGoOn()) {
        session.endTurn();
        yieldTurn.run();
        return null;
      }
      goesOn = session.step(out);
      isReady = (!goesOn || out.size() >= Step.CHUNK_BYTES) && takeReplies();
      if (isReady && !rounds.isInLast() && error == null) {
        session.offer(rounds.next());
        isReady = false;
        goesOn = true;
      }
    }
    session.endTurn();
    if (!isReady && session.isOver()) {
      FramedMessage lastWord = session.lastWord();
      error =
          lastWord != null
              ? lastWord.asError()
              : new SqlException(SqlState.OUTCOME_UNKNOWN, "the connection to PostgreSQL was lost");
    } else if (!isReady && receivedBytes > QueryJson.MAX_RESPONSE_BYTES) {
      error = session.explain(QueryJson.tooLarge(SqlState.PROGRAM_LIMIT_EXCEEDED));
    } else if (!isReady) {
      return null;
    } else if (error == null && !session.isIdle()) {
      error = leftOpen();
    }
    session.close();
    return error != null
        ? QueryJson.error(ofWholeRequest(error), session.state.token)
        : result(session.state);
  }

  /** The response shows no statement that succeeded, and any other code says that nothing did. */
  private SqlException ofWholeRequest(SqlException last) {
    return !hasCommitted || hasOnlyRead() || last.is(SqlState.OUTCOME_UNKNOWN)
        ? last
        : new SqlException(
            SqlState.OUTCOME_UNKNOWN,
            "a part of the request has committed, and the rest failed with %s: %s"
                .formatted(last.state(), last.getMessage()));
  }

  long heldBytes() {
    return (long) shown.rows.array().length + current.rows.array().length + session.heldBytes();
  }

  /** Its client has hung up. */
  void abandon() {
    session.noteHangUp();
    session.close();
  }

  /** Gives true once ReadyForQuery has come. */
  private boolean takeReplies() {
    receivedBytes += out.size();
    replies.add(out.since(0));
    out.clear();
    for (FramedMessage reply; (reply = replies.next()) != null; ) {
      if (rounds.takes(reply)) {
        continue;
      }
      ByteBuffer body = reply.body();
      switch (reply.type()) {
        case 'T' -> describe(body);
        case 'D' -> {
          current.rows.raw(reply.bytes(), FramedMessage.HEADER_BYTES, body.remaining());
          current.rowCount++;
        }
        case 'C' -> complete(FramedMessage.string(body));
        case 'E' -> error = reply.asErrorWithFields();
        case 'Z' -> {
          return true;
        }
        default -> {}
      }
    }
    return false;
  }

  private void describe(ByteBuffer body) {
    for (int left = body.getShort(); left > 0; left--) {
      current.names.add(FramedMessage.toText(FramedMessage.string(body)));
      boolean isBinary = body.getShort(body.position() + 16) != 0;
      current.types.add(isBinary ? BINARY : body.getInt(body.position() + 6));
      body.position(body.position() + 18);
    }
  }

  private void complete(String tag) {
    hasCommitted |= tag.equals("COMMIT") || tag.equals("PREPARE TRANSACTION");
    String count = tag.substring(tag.lastIndexOf(' ') + 1);
    current.count =
        !count.isEmpty() && Character.isDigit(count.charAt(0)) ? Long.parseLong(count) : -1;
    shown = current.weight() >= shown.weight() ? current : shown;
    current = new Result();
  }

  /** The words alone do not show it, since a view may call a function that writes. */
  private boolean hasOnlyRead() {
    return asked.traits.looksHarmless() && !session.state.mayHaveWritten;
  }

  private Response result(State state) {
    return QueryJson.object(
        () -> hasOnlyRead() ? SqlState.PROGRAM_LIMIT_EXCEEDED : SqlState.OUTCOME_UNKNOWN,
        json -> {
          json.writeArrayPropertyStart("columns");
          shown.names.forEach(json::writeString);
          json.writeEndArray().writeArrayPropertyStart("rows");
          ByteBuffer rows = ByteBuffer.wrap(shown.rows.array(), 0, shown.rows.size());
          while (rows.hasRemaining()) {
            writeRow(rows, json);
          }
          json.writeEndArray();
          json.writeNumberProperty("row_count", Math.max(shown.count, shown.rowCount));
          json.writeStringProperty("snapshot", state.own(State.SNAPSHOT));
          json.writeStringProperty("token", state.own(State.TOKEN));
          json.writeStringProperty("source", state.source);
        });
  }

  private void writeRow(ByteBuffer row, JsonGenerator json) {
    json.writeStartArray();
    for (int i = 0, count = row.getShort(); i < count; i++) {
      int length = row.getInt();
      if (length < 0) {
        json.writeNull();
      } else {
        byte[] value = new byte[length];
        row.get(value);
        writeValue(value, shown.types.get(i), json);
      }
    }
    json.writeEndArray();
  }

  /** The request may have set {@code client_encoding}, and it may have committed too. */
  private String textOf(byte[] bytes) {
    try {
      return TextFormat.utf8(bytes, 0, bytes.length);
    } catch (SqlException malformed) {
      throw new SqlException(
          hasOnlyRead() ? malformed.state() : SqlState.OUTCOME_UNKNOWN,
          "the result is not UTF-8: leave client_encoding as it is");
    }
  }

  private void writeValue(byte[] bytes, int type, JsonGenerator json) {
    String value = type == BINARY ? "\\x" + HexFormat.of().formatHex(bytes) : textOf(bytes);
    if (type == BOOLEAN) {
      json.writeBoolean(value.equals("t"));
    } else if (NUMBERS.contains(type) && Character.isDigit(value.charAt(value.length() - 1))) {
      json.writeNumber(value);
    } else {
      json.writeString(value);
    }
  }
}
