package tidemark.node.admin;

import tidemark.core.ByteReader;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** How this package's records are written, for other nodes, for the disk and for HTTP. */
final class AdminJson {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  private AdminJson() {}

  static byte[] write(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  /** Throws {@code SqlException} if it is malformed. */
  static <T> T read(byte[] json, Class<T> type) {
    return type.cast(parse(json, MAPPER.readerFor(type)));
  }

  /** The same, but a record gets null for an object that is missing, and must judge that itself. */
  static <T> T readWithGaps(byte[] json, Class<T> type) {
    return type.cast(
        parse(
            json,
            MAPPER
                .readerFor(type)
                .without(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)));
  }

  private static Object parse(byte[] json, ObjectReader reader) {
    try {
      return reader.readValue(json);
    } catch (JacksonException _) {
      throw ByteReader.malformed();
    }
  }
}
