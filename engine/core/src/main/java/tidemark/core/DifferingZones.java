package tidemark.core;

import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The time zones whose rules a PostgreSQL server has otherwise than Tidemark, or lacks. Whatever
 * uses one of them is left to the server.
 *
 * @param names in upper case
 */
public record DifferingZones(Set<String> names) {
  public static final DifferingZones NONE = new DifferingZones(Set.of());

  public static final String REASON = "PostgreSQL has other rules than Tidemark for ";

  private static final Pattern WORD = Pattern.compile("[A-Za-z]{2}[\\w/+-]*");

  public static DifferingZones of(Collection<String> names) {
    return new DifferingZones(
        names.stream().map(Comparisons::upper).collect(Collectors.toUnmodifiableSet()));
  }

  /** Throws 0A000 if a zone's name, or the text of a time, names one of them. */
  public void requireNoneIn(CharSequence text) {
    if (isAnyIn(text)) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, REASON + "a time zone that it names");
    }
  }

  public boolean isAnyIn(CharSequence text) {
    return !names.isEmpty()
        && WORD.matcher(text)
            .results()
            .anyMatch(word -> names.contains(Comparisons.upper(word.group())));
  }

  public void writeTo(ByteWriter out) {
    out.list(new TreeSet<>(names), (name, to) -> to.string(name));
  }

  /** A catalog that an earlier release stored ends before them, and vouches for no zone. */
  public static DifferingZones readFrom(ByteReader in) {
    return of(in.remaining() == 0 ? TimeZones.names() : in.list(ByteReader::string));
  }
}
