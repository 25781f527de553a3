package tidemark.frontend.http;

import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;
import tools.jackson.databind.JsonNode;

/**
 * One of a request's {@code params}, a byte to a character.
 *
 * @param asSent null for SQL's null; an object or an array is its JSON text
 * @param asArray null unless it is an array, which this spells as SQL does
 */
record QueryParameter(@Nullable String asSent, @Nullable String asArray) {
  static QueryParameter of(JsonNode value) {
    return new QueryParameter(
        value.isNull() ? null : FramedMessage.fromText(QueryJson.text(value)),
        value.isArray() ? FramedMessage.fromText(elementOf(value)) : null);
  }

  boolean dependsOnType() {
    return asArray != null;
  }

  private static String elementOf(JsonNode value) {
    if (value.isArray()) {
      return value
          .valueStream()
          .map(QueryParameter::elementOf)
          .collect(Collectors.joining(",", "{", "}"));
    }
    String text = QueryJson.text(value);
    return value.isNull() ? text : '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
