package tidemark.core.collation;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/** What a server's {@code lower} or {@code upper} gives for each character that it changes. */
public final class CaseMap {
  /** Stands for a result that depends on the characters around. */
  public static final String BY_CONTEXT = "";

  /** No character above it has a case. */
  public static final int LAST_CHARACTER = 0x1FFFF;

  private final Map<Integer, String> changes;
  private final boolean staysWithinFold;
  private final @Nullable String[] ascii = new String[0x80];

  public CaseMap(Map<Integer, String> changes) {
    this.changes = Map.copyOf(changes);
    Arrays.setAll(ascii, changes::get);
    staysWithinFold =
        changes.entrySet().stream()
            .allMatch(each -> staysWithinFold(each.getKey(), each.getValue()));
  }

  /** Throws 0A000 for text with a character that is mapped {@link #BY_CONTEXT}. */
  public String apply(String text) {
    StringBuilder mapped = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); ) {
      int character = text.codePointAt(i);
      i += Character.charCount(character);
      String change = character < ascii.length ? ascii[character] : changes.get(character);
      if (change == null) {
        mapped.appendCodePoint(character);
      } else if (change.equals(BY_CONTEXT)) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "it changes the case of a letter whose case depends on its neighbours");
      } else {
        mapped.append(change);
      }
    }
    return mapped.toString();
  }

  /** Whether text always has the same {@link CaseFold} after it as before. */
  public boolean staysWithinFold() {
    return staysWithinFold;
  }

  private static boolean staysWithinFold(int character, String change) {
    return change.equals(BY_CONTEXT)
        ? character == 'Σ'
        : CaseFold.of(change, Integer.MAX_VALUE)
            .equals(CaseFold.of(Character.toString(character), Integer.MAX_VALUE));
  }

  void writeTo(ByteWriter out) {
    out.list(
        new TreeMap<>(changes).entrySet(),
        (change, to) -> to.varLong(change.getKey()).string(change.getValue()));
  }

  static CaseMap readFrom(ByteReader in) {
    Map<Integer, String> changes = new HashMap<>();
    in.list(from -> changes.put(from.varInt(), from.string()) == null);
    return new CaseMap(changes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CaseMap map && changes.equals(map.changes);
  }

  @Override
  public int hashCode() {
    return changes.size();
  }
}
