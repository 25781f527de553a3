package tidemark.core;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The time zones whose rules a PostgreSQL server has otherwise than Tidemark. Nodes follow the
 * server's, and leave to it whatever uses a zone whose rules there are unknown.
 *
 * <p>The differences are from the edition of the node that found them. A node with another edition
 * knows no zone but those that never change, so whatever any node computes is still the server's
 * answer.
 */
public final class DifferingZones {

  public static final String REASON = "sites do not have PostgreSQL's rules for ";

  /** No zone changes its offset before the first, and all follow a yearly rule by the end. */
  public static final long FIRST_SECOND = Instant.parse("1830-01-01T00:00:00Z").getEpochSecond();

  public static final long END_SECOND = Instant.parse("2129-01-01T00:00:00Z").getEpochSecond();

  /** It travels among the unknown names, where no word can match it. */
  private static final String EDITION = "@" + TimeZones.rulesVersion();

  private static final Pattern NEVER_CHANGING = Pattern.compile("UTC|GMT|Etc/.*");

  private static final Pattern WORD = Pattern.compile("[A-Za-z]{2}[\\w/+-]*");
  private static final Comparator<Offset> IN_ORDER =
      Comparator.comparingLong(Offset::fromSecond).thenComparingInt(Offset::seconds);

  /** For what has no server behind it. */
  public static final DifferingZones NONE = new DifferingZones(List.of(), Map.of());

  /**
   * A process serves one database, and times are read and written in too many places to be told.
   */
  private static volatile DifferingZones followed = NONE;

  /** How far a zone's clocks are ahead of UTC from one second on. */
  public record Offset(long fromSecond, int seconds) {}

  /** In upper case. */
  private final Set<String> unknown;

  /** By zone, the offsets that only one of the two has. */
  private final Map<String, List<Offset>> corrections;

  private final Map<ZoneId, ZoneRules> rules = new ConcurrentHashMap<>();
  private final byte[] encoded;
  private final long digest;
  private final boolean isOwnEdition;

  private DifferingZones(Collection<String> unknown, Map<String, List<Offset>> corrections) {
    this(
        unknown,
        corrections,
        encode(
            Stream.concat(unknown.stream().map(Comparisons::upper), Stream.of(EDITION)).toList(),
            corrections),
        /* isOwnEdition= */ true);
  }

  private DifferingZones(
      Collection<String> unknown,
      Map<String, List<Offset>> corrections,
      byte[] encoded,
      boolean isOwnEdition) {
    this.isOwnEdition = isOwnEdition;
    this.unknown = unknown.stream().map(Comparisons::upper).collect(Collectors.toUnmodifiableSet());
    this.corrections = corrections;
    this.encoded = encoded;
    digest = Keys.hash(encoded, 0, encoded.length);
  }

  private static byte[] encode(List<String> names, Map<String, List<Offset>> corrections) {
    return new ByteWriter()
        .list(new TreeSet<>(names), (name, to) -> to.string(name))
        .list(
            new TreeMap<>(corrections).entrySet(),
            (zone, to) -> to.string(zone.getKey()).list(zone.getValue(), DifferingZones::write))
        .toBytes();
  }

  /** Takes all of the server's offsets for each zone that differs. */
  public static DifferingZones of(Collection<String> unknown, Map<String, List<Offset>> theirs) {
    Map<String, List<Offset>> corrections = new HashMap<>();
    theirs.forEach((name, offsets) -> corrections.put(name, inOnlyOne(shipped(name), offsets)));
    return new DifferingZones(unknown, corrections);
  }

  /** A zone's offsets by Tidemark's own rules, from {@link #FIRST_SECOND} on. */
  public static List<Offset> shipped(String name) {
    ZoneRules own = ZoneDatabase.zone(name).getRules();
    List<Offset> offsets = new ArrayList<>();
    offsets.add(
        new Offset(
            FIRST_SECOND, own.getOffset(Instant.ofEpochSecond(FIRST_SECOND)).getTotalSeconds()));
    own.getTransitions().stream()
        .filter(change -> change.toEpochSecond() < END_SECOND)
        .map(
            change -> new Offset(change.toEpochSecond(), change.getOffsetAfter().getTotalSeconds()))
        .forEach(offsets::add);
    return offsets;
  }

  /** A zone's offsets by the server's rules. */
  public List<Offset> offsetsOf(String name) {
    return inOnlyOne(shipped(name), corrections.getOrDefault(name, List.of()));
  }

  /** Whether a zone's rules have changed between the two, and not just become known or unknown. */
  public boolean contradicts(DifferingZones other) {
    return digest != other.digest
        && isOwnEdition
        && other.isOwnEdition
        && !corrections.equals(other.corrections);
  }

  /** The same rules, with every other zone unknown. */
  public DifferingZones limitedTo(Collection<String> names) {
    return new DifferingZones(
        TimeZones.names().stream().filter(name -> !names.contains(name) || isAnyIn(name)).toList(),
        corrections);
  }

  private static List<Offset> inOnlyOne(List<Offset> one, List<Offset> other) {
    Set<Offset> either = new TreeSet<>(IN_ORDER);
    either.addAll(one);
    for (Offset offset : other) {
      if (!either.remove(offset)) {
        either.add(offset);
      }
    }
    return List.copyOf(either);
  }

  /** Has this process follow the server's rules from now on. */
  @SuppressWarnings("ReferenceEquality") // A server that agrees in everything is still a server.
  public void follow() {
    // Another edition has no rules to give, and a read that is under way still needs the last.
    if (this != NONE && isOwnEdition && followed.digest != digest) {
      followed = this;
    }
  }

  static ZoneRules rulesOf(ZoneId zone) {
    DifferingZones server = followed;
    if (zone instanceof ZoneOffset || server.corrections.isEmpty()) {
      return zone.getRules();
    }
    ZoneRules known = server.rules.get(zone);
    return known != null ? known : server.rules.computeIfAbsent(zone, server::corrected);
  }

  private ZoneRules corrected(ZoneId zone) {
    String name = ZoneDatabase.nameOf(zone);
    if (!corrections.containsKey(name)) {
      return zone.getRules();
    }
    List<Offset> offsets = offsetsOf(name);
    List<ZoneOffsetTransition> changes = new ArrayList<>();
    ZoneOffset first = ZoneOffset.ofTotalSeconds(offsets.getFirst().seconds);
    for (int i = 1; i < offsets.size(); i++) {
      ZoneOffset before = ZoneOffset.ofTotalSeconds(offsets.get(i - 1).seconds);
      LocalDateTime clock = LocalDateTime.ofEpochSecond(offsets.get(i).fromSecond, 0, before);
      changes.add(
          ZoneOffsetTransition.of(
              clock, before, ZoneOffset.ofTotalSeconds(offsets.get(i).seconds)));
    }
    return ZoneRules.of(first, first, List.of(), changes, List.of());
  }

  /** Throws 0A000 if a zone's name, or the text of a time, names a zone that is unknown. */
  public void requireNoneIn(CharSequence text) {
    if (isAnyIn(text)) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, REASON + "a time zone that it names");
    }
  }

  public boolean isAnyIn(CharSequence text) {
    // Nearly every value is a plain date, which has no word.
    int start = unknown.isEmpty() ? text.length() : 0;
    while (start < text.length() && text.charAt(start) < 'A') {
      start++;
    }
    return start < text.length()
        && WORD.matcher(text)
            .results()
            .anyMatch(word -> unknown.contains(Comparisons.upper(word.group())));
  }

  public void writeTo(ByteWriter out) {
    out.raw(encoded);
  }

  private static void write(Offset offset, ByteWriter out) {
    out.varLong(offset.fromSecond - FIRST_SECOND).varLong(offset.seconds + 86_400L);
  }

  /** A catalog that an earlier release stored ends before them, and vouches for no zone. */
  public static DifferingZones readFrom(ByteReader in) {
    if (in.remaining() == 0) {
      return new DifferingZones(TimeZones.names(), Map.of());
    }
    List<String> unknown = in.list(ByteReader::string);
    Map<String, List<Offset>> corrections = new HashMap<>();
    in.list(zone -> Map.entry(zone.string(), zone.list(DifferingZones::read)))
        .forEach(zone -> corrections.put(zone.getKey(), zone.getValue()));
    if (unknown.contains(EDITION)) {
      return new DifferingZones(
          unknown.stream().filter(name -> !name.equals(EDITION)).toList(), corrections);
    }
    // It is stored and passed on as it came.
    return new DifferingZones(
        TimeZones.names().stream()
            .filter(
                name ->
                    !NEVER_CHANGING.matcher(name).matches()
                        || unknown.contains(Comparisons.upper(name)))
            .toList(),
        Map.of(),
        encode(unknown, corrections),
        /* isOwnEdition= */ false);
  }

  private static Offset read(ByteReader in) {
    return new Offset(in.varLong() + FIRST_SECOND, in.varInt() - 86_400);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DifferingZones zones && Arrays.equals(encoded, zones.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }
}
