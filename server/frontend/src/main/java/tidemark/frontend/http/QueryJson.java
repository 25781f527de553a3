package tidemark.frontend.http;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.frontend.http.HttpRoute.Response;
import tidemark.session.state.State;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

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
          .build();

  /** The request's fields that stand for parameters of the session. */
  private static final Map<String, String> SETTINGS =
      Map.of("token", State.TOKEN, "max_staleness", State.STALENESS, "time_zone", "TimeZone");

  /** A request's body. */
  record QueryRequest(String sql, List<JsonNode> params, Map<String, String> settings) {}

  private QueryJson() {}

  static QueryRequest readRequest(byte[] body) {
    JsonNode root;
    try (JsonParser json = MAPPER.createParser(body)) {
      root = json.nextToken() == null ? MAPPER.missingNode() : readValue(json);
      if (json.nextToken() != null) {
        throw badRequest("the body has more than one JSON value");
      }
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
        settings.put(SETTINGS.get(name), text(value));
      } else if (!name.equals("sql") && !value.isNull()) {
        throw badRequest(
            name.equals("params")
                ? "\"params\" must be an array"
                : "unknown field \"%.60s\"".formatted(name));
      }
    }
    // As in tidemark.use_token, so that a missing cookie can be passed on as it is.
    settings.remove(State.TOKEN, "");
    return new QueryRequest(text(root.get("sql")), params, settings);
  }

  /** A number keeps its spelling, since it may be meant as text, or be a negative zero. */
  private static JsonNode readValue(JsonParser json) {
    JsonNodeFactory nodes = MAPPER.getNodeFactory();
    return switch (json.currentToken()) {
      case START_ARRAY -> {
        ArrayNode array = nodes.arrayNode();
        while (json.nextToken() != JsonToken.END_ARRAY) {
          array.add(readValue(json));
        }
        yield array;
      }
      case START_OBJECT -> {
        ObjectNode object = nodes.objectNode();
        while (json.nextValue() != JsonToken.END_OBJECT) {
          object.set(json.currentName(), readValue(json));
        }
        yield object;
      }
      case VALUE_STRING -> nodes.stringNode(json.getString());
      case VALUE_NULL -> nodes.nullNode();
      default -> nodes.rawValueNode(new RawValue(json.getString()));
    };
  }

  /**
   * A string's contents, or any other value's JSON. Escapes can spell a NUL or half a character,
   * which no text may hold.
   */
  static String text(JsonNode json) {
    String text = json.isString() ? json.stringValue() : json.toString();
    if (text.codePoints().anyMatch(c -> c == 0 || Character.getType(c) == Character.SURROGATE)) {
      throw new SqlException("22021", "text may hold neither NUL nor an unpaired surrogate");
    }
    return text;
  }

  static SqlException tooLarge(String state) {
    return new SqlException(
        state, "the result is larger than " + (MAX_RESPONSE_BYTES >> 20) + " MiB of JSON");
  }

  /**
   * A success, with the properties that are written to it. Throws this state if it grows too large.
   */
  static Response object(Supplier<String> stateIfTooLarge, Consumer<JsonGenerator> properties) {
    ByteArrayOutputStream body =
        new ByteArrayOutputStream(512) {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            if (size() + length > MAX_RESPONSE_BYTES) {
              throw tooLarge(stateIfTooLarge.get());
            }
            super.write(bytes, offset, length);
          }
        };
    JsonGenerator json = MAPPER.createGenerator(body);
    properties.accept(json.writeStartObject());
    json.writeEndObject().close();
    return new Response(200, "application/json", body.toByteArray());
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
