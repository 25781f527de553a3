package tidemark.frontend.http;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.frontend.http.HttpRoute.Response;
import tidemark.frontend.routing.Router;
import tidemark.frontend.routing.text.Traits;
import tidemark.frontend.session.Parameters;
import tidemark.frontend.wire.Output;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Splitter;
import tidemark.sql.Limits;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** One {@code POST /v1/query} in front of PostgreSQL: a client of a session that lasts for it. */
final class RoutedQuery implements HttpConnection.Query {
  private static final Set<Integer> NUMBERS = Set.of(20, 21, 23, 700, 701);
  private static final int BOOLEAN = 16;

  /** What one statement gave. */
  private static final class Result {
    final List<String> names = new ArrayList<>();
    final List<Integer> types = new ArrayList<>();
    final List<FramedMessage> rows = new ArrayList<>();
    long count = -1;

    /**
     * The response shows the last statement that returns rows, or else the last that counts them.
     */
    int weight() {
      return !names.isEmpty() ? 2 : count >= 0 ? 1 : 0;
    }
  }

  private final Router session;
  private final Output out = new Output(1 << 10);
  private final Splitter replies = new Splitter("", Integer.MAX_VALUE);
  private final Map<String, String> parameters = new HashMap<>();
  private Result shown = new Result();
  private Result current = new Result();
  private @Nullable SqlException error;
  private long receivedBytes;

  RoutedQuery(Router session, QueryJson.QueryRequest request) {
    this.session = session;
    session.ready(out);
    takeReplies();
    String sql = FramedMessage.fromText(request.sql());
    if (request.params().isEmpty()) {
      session.offer(FramedMessage.query(sql).bytes());
    } else {
      List.of(
              FramedMessage.parse("", sql, List.of()),
              bind(request.params()),
              FramedMessage.about('D', 'P', ""),
              FramedMessage.of('E', body -> body.int8(0).bigEndian(0, Integer.BYTES)),
              FramedMessage.SYNC)
          .forEach(message -> session.offer(message.bytes()));
    }
  }

  /** Refuses up front, so that the error never follows a commit. */
  static void check(QueryJson.QueryRequest request) {
    Traits traits = Traits.of(FramedMessage.fromText(request.sql()));
    if (traits.copies()) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "COPY needs the SQL port");
    }
    if (traits.leavesOpen(false)) {
      throw HttpQuery.leftOpen();
    }
    var _ = bind(request.params());
  }

  private static FramedMessage bind(List<JsonNode> values) {
    if (values.size() > Limits.PARAMETERS) {
      throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "there are too many \"params\"");
    }
    return FramedMessage.of(
        'B',
        body -> {
          body.int8(0).int8(0).bigEndian(0, Short.BYTES).bigEndian(values.size(), Short.BYTES);
          for (JsonNode value : values) {
            byte[] text = textOf(value).getBytes(StandardCharsets.UTF_8);
            if (value.isNull()) {
              body.bigEndian(-1, Integer.BYTES);
            } else {
              body.bigEndian(text.length, Integer.BYTES).raw(text);
            }
          }
          body.bigEndian(0, Short.BYTES);
        });
  }

  /** A JSON array is an SQL array, and an object is its JSON text. */
  private static String textOf(JsonNode value) {
    if (!value.isArray()) {
      return value.isContainer() || value.isNull() ? value.toString() : QueryJson.text(value);
    }
    return value
        .valueStream()
        .map(
            each ->
                each.isArray() || each.isNull()
                    ? textOf(each)
                    : '"' + textOf(each).replace("\\", "\\\\").replace("\"", "\\\"") + '"')
        .collect(Collectors.joining(",", "{", "}"));
  }

  @Override
  public @Nullable Response proceed() {
    boolean isReady = false;
    while (!isReady && receivedBytes <= QueryJson.MAX_RESPONSE_BYTES && session.step(out)) {
      isReady = takeReplies();
    }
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
      error = HttpQuery.leftOpen();
    }
    session.close();
    String token = parameters.getOrDefault(Parameters.TOKEN, "0");
    return error != null ? QueryJson.error(error, Long.parseLong(token)) : result(token);
  }

  @Override
  public void abandon() {
    session.close();
  }

  /** Gives true once ReadyForQuery has come. */
  private boolean takeReplies() {
    receivedBytes += out.size();
    replies.add(out.since(0));
    out.clear();
    for (FramedMessage reply; (reply = replies.next()) != null; ) {
      ByteBuffer body = reply.body();
      switch (reply.type()) {
        case 'S' -> parameters.put(FramedMessage.string(body), FramedMessage.string(body));
        case 'T' -> describe(body);
        case 'D' -> current.rows.add(reply);
        case 'C' -> complete(FramedMessage.string(body));
        case 'E' -> error = reply.asError();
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
      current.types.add(body.getInt(body.position() + 6));
      body.position(body.position() + 18);
    }
  }

  private void complete(String tag) {
    String count = tag.substring(tag.lastIndexOf(' ') + 1);
    current.count = count.matches("\\d+") ? Long.parseLong(count) : -1;
    shown = current.weight() >= shown.weight() ? current : shown;
    current = new Result();
  }

  private Response result(String token) {
    return QueryJson.object(
        json -> {
          json.writeArrayPropertyStart("columns");
          shown.names.forEach(json::writeString);
          json.writeEndArray().writeArrayPropertyStart("rows");
          shown.rows.forEach(row -> writeRow(row.values(), json));
          json.writeEndArray();
          json.writeNumberProperty("row_count", Math.max(shown.count, shown.rows.size()));
          json.writeStringProperty("snapshot", parameters.get(Parameters.SNAPSHOT));
          json.writeStringProperty("token", token);
          json.writeStringProperty("source", parameters.get(Parameters.SOURCE));
        });
  }

  private void writeRow(List<@Nullable String> values, JsonGenerator json) {
    json.writeStartArray();
    for (int i = 0; i < values.size(); i++) {
      String value = values.get(i);
      int type = shown.types.get(i);
      if (value == null) {
        json.writeNull();
      } else if (type == BOOLEAN) {
        json.writeBoolean(value.equals("t"));
      } else if (NUMBERS.contains(type) && Character.isDigit(value.charAt(value.length() - 1))) {
        json.writeNumber(value);
      } else {
        json.writeString(value);
      }
    }
    json.writeEndArray();
  }
}
