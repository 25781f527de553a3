package tidemark.frontend.http;

import java.io.ByteArrayOutputStream;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Comparisons;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.frontend.http.HttpRoute.Response;
import tidemark.frontend.session.Answer;
import tidemark.frontend.session.Parameters;
import tidemark.frontend.session.Setting;
import tidemark.frontend.wire.ArgumentBounds;
import tidemark.sql.ResultColumn;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** The JSON of {@code POST /v1/query}. */
final class QueryJson {
  private static final int MAX_REQUEST_TOKENS = 200_000;
  static final int MAX_RESPONSE_BYTES = 64 << 20;
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxTokenCount(MAX_REQUEST_TOKENS).build())
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  /** The request's fields that stand for parameters of the session. */
  private static final Map<String, String> SETTINGS =
      Map.of(
          "token", Parameters.TOKEN,
          "max_staleness", Setting.MAX_STALENESS.sqlName(),
          "time_zone", Setting.TIME_ZONE.sqlName());

  /** A request's body. */
  record QueryRequest(String sql, List<JsonNode> params, Map<String, String> settings, int bytes) {}

  private QueryJson() {}

  static QueryRequest readRequest(byte[] body) {
    JsonNode root;
    try {
      root = MAPPER.readTree(body);
    } catch (JacksonException malformed) {
      throw badRequest("the body is not JSON: " + malformed.getOriginalMessage());
    }
    if (!root.path("sql").isString()) {
      throw badRequest("the body must be an object whose \"sql\" is a string");
    }
    List<JsonNode> params = new ArrayList<>();
    Map<String, String> settings = new HashMap<>();
    for (Map.Entry<String, JsonNode> field : root.properties()) {
      String name = field.getKey();
      JsonNode value = field.getValue();
      if (name.equals("params") && value.isArray()) {
        value.forEach(params::add);
      } else if (SETTINGS.containsKey(name) && !value.isNull()) {
        settings.put(SETTINGS.get(name), value.isString() ? value.stringValue() : value.toString());
      } else if (!name.equals("sql") && !value.isNull()) {
        throw badRequest(
            name.equals("params")
                ? "\"params\" must be an array"
                : "unknown field \"%.60s\"".formatted(name));
      }
    }
    // As in tidemark.use_token, so that a missing cookie can be passed on as it is.
    settings.remove(Parameters.TOKEN, "");
    return new QueryRequest(text(root.get("sql")), params, settings, body.length);
  }

  static byte[] arguments(QueryRequest request, List<SqlType> types, ZoneId zone) {
    List<JsonNode> params = request.params();
    if (params.size() != types.size()) {
      throw badRequest(
          "the statement has %d parameters, but \"params\" has %d"
              .formatted(types.size(), params.size()));
    }
    ByteWriter row = new ByteWriter();
    for (int i = 0; i < types.size(); i++) {
      Rows.append(row, value(params.get(i), types.get(i), zone));
      ArgumentBounds.requireModestGrowth(request.bytes(), row.size());
    }
    return row.toBytes();
  }

  private static @Nullable Object value(JsonNode json, SqlType type, ZoneId zone) {
    if (json.isNull()) {
      return null;
    }
    if (json.isArray() && type.isArray()) {
      List<@Nullable Object> elements = new ArrayList<>();
      json.forEach(element -> elements.add(value(element, type.element(), zone)));
      return elements;
    }
    if (json.isContainer()) {
      throw new SqlException("42804", "a JSON array or object is no " + type.sqlName());
    }
    return TextFormat.parse(type, text(json), zone);
  }

  /** JSON's escapes can spell a NUL or half a character, which no text may hold. */
  static String text(JsonNode json) {
    String text = json.asString();
    if (text.codePoints().anyMatch(c -> c == 0 || Character.getType(c) == Character.SURROGATE)) {
      throw new SqlException("22021", "text may hold neither NUL nor an unpaired surrogate");
    }
    return text;
  }

  static Response result(Answer answer, Parameters parameters, ZoneId zone) {
    ByteArrayOutputStream body = new ByteArrayOutputStream(512);
    try (JsonGenerator json = MAPPER.createGenerator(body)) {
      json.writeStartObject().writeArrayPropertyStart("columns");
      answer.columns().forEach(column -> json.writeString(column.name()));
      json.writeEndArray().writeArrayPropertyStart("rows");
      for (ByteReader rows = new ByteReader(answer.rows().bytes()); rows.remaining() > 0; ) {
        writeRow(Answer.nextRow(rows), answer.columns(), zone, json);
        if (body.size() > MAX_RESPONSE_BYTES) {
          throw tooLarge(
              answer.atHome() ? SqlState.OUTCOME_UNKNOWN : SqlState.PROGRAM_LIMIT_EXCEEDED);
        }
      }
      json.writeEndArray();
      json.writeNumberProperty("row_count", Math.max(answer.count(), answer.rows().count()));
      json.writeStringProperty("snapshot", Long.toString(parameters.snapshot()));
      json.writeStringProperty("token", Long.toString(parameters.token()));
      json.writeStringProperty("source", Parameters.nameOf(parameters.source()));
      json.writeEndObject();
    }
    return new Response(200, "application/json", body.toByteArray());
  }

  static SqlException tooLarge(String state) {
    return new SqlException(
        state, "the result is larger than " + (MAX_RESPONSE_BYTES >> 20) + " MiB of JSON");
  }

  /** A success, with the properties that are written to it. */
  static Response object(Consumer<JsonGenerator> properties) {
    ByteArrayOutputStream body = new ByteArrayOutputStream(512);
    try (JsonGenerator json = MAPPER.createGenerator(body)) {
      properties.accept(json.writeStartObject());
      json.writeEndObject();
    }
    return new Response(200, "application/json", body.toByteArray());
  }

  private static void writeRow(
      @Nullable Object[] row, List<ResultColumn> columns, ZoneId zone, JsonGenerator json) {
    json.writeStartArray();
    for (int i = 0; i < columns.size(); i++) {
      SqlType type = columns.get(i).type();
      switch (row[i]) {
        case null -> json.writeNull();
        case Boolean flag -> json.writeBoolean(flag);
        case Long number when type.isInteger() -> json.writeNumber(number);
        case Double number when Double.isFinite(number) -> json.writeNumber(number);
        case Object value -> json.writeString(TextFormat.format(type, value, zone));
      }
    }
    json.writeEndArray();
  }

  /** An error with the token, if there is one: a conflict raises it, so that a retry sees why. */
  static Response error(int status, SqlException error, long token) {
    Map<String, String> fields = new LinkedHashMap<>();
    fields.put("code", error.state());
    fields.put("message", error.getMessage());
    error.fields().forEach((field, value) -> fields.put(Comparisons.lower(field.name()), value));
    if (token > 0) {
      fields.put("token", Long.toString(token));
    }
    return new Response(status, "application/json", MAPPER.writeValueAsBytes(fields));
  }

  static Response error(SqlException error, long token) {
    return error(statusOf(error.state()), error, token);
  }

  private static int statusOf(String state) {
    if (state.equals(SqlState.OUTCOME_UNKNOWN)) {
      return 504;
    }
    if (state.equals("42501")) {
      return 403;
    }
    return switch (state.substring(0, 2)) {
      case "28" -> 401;
      case "23", "40" -> 409;
      case "53", "57", "72" -> 503;
      case "58", "XX" -> 500;
      default -> 400;
    };
  }

  private static SqlException badRequest(String problem) {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, problem);
  }
}
