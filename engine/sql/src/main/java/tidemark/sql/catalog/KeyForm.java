package tidemark.sql.catalog;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import tidemark.core.Json;
import tidemark.core.Jsonb;
import tidemark.core.Opaque;
import tidemark.core.collation.CaseFold;

/**
 * What an index keeps of a column, where PostgreSQL has an index on an expression. Values for which
 * the expression is equal get equal keys, but others may too, so a scan still tests its condition.
 *
 * @param field of a {@code jsonb} column, the member that is kept, as {@code ->>} gives it
 * @param isCaseless for {@code lower}, {@code upper} and a column of {@code citext} alike
 */
public record KeyForm(@Nullable String field, boolean isCaseless) {
  public static final KeyForm PLAIN = new KeyForm(null, false);

  private static final int MAX_CHARACTERS = 128;

  public boolean isPlain() {
    return field == null && !isCaseless;
  }

  /** It takes any value, since rows of a column's earlier type stay until they are repaired. */
  public @Nullable Object ofColumn(@Nullable Object value) {
    if (isPlain()) {
      return value;
    }
    if (field == null && value instanceof Opaque(byte[] citext)) {
      return ofResult(new String(citext, StandardCharsets.UTF_8));
    }
    if (field != null) {
      String member = value instanceof Jsonb(String json) ? Json.member(json, field) : null;
      value = member == null ? null : Json.asText(member);
    }
    return value instanceof String text ? ofResult(text) : null;
  }

  /** The key of the rows for which the expression gives this text. */
  public String ofResult(String text) {
    if (isCaseless) {
      return CaseFold.of(text, MAX_CHARACTERS);
    }
    boolean isShort = text.codePointCount(0, text.length()) <= MAX_CHARACTERS;
    return isShort ? text : text.substring(0, text.offsetByCodePoints(0, MAX_CHARACTERS));
  }
}
