package tidemark.core;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which PostgreSQL servers are a cluster's own. Home's first start makes it, and only an adoption
 * changes it. PostgreSQL, the home nodes and the caches all keep it. See
 * journal/the-record-of-servers.md.
 *
 * @param id never changes, so it tells the records of two clusters apart
 * @param generation the adoption that last set the database and the hosts
 */
public record ServerRecord(String id, long generation, String database, List<String> hosts) {
  /** The form of an {@link #id}. */
  public static final String ID = "[0-9a-f]{16}";

  private static final String FORM = "Record %s generation %s of %s at %s";
  private static final Pattern TEXT =
      Pattern.compile(
          FORM.formatted(
              "(" + ID + ")", "(\\d{1,18})", "((?:[\\w.*+-]|%\\p{XDigit}{2})+)", "(\\S+)"));

  /**
   * The id follows from the URL and from the run of the server, which neither a copy nor another
   * server of the same name can have.
   */
  public static ServerRecord first(
      String run, long generation, String database, List<String> hosts) {
    List<String> sorted = hosts.stream().sorted().toList();
    UUID digest =
        UUID.nameUUIDFromBytes((run + sorted + database).getBytes(StandardCharsets.UTF_8));
    return new ServerRecord(
        "%016x".formatted(digest.getMostSignificantBits()), generation, database, sorted);
  }

  public boolean isOfAnotherClusterThan(@Nullable ServerRecord other) {
    return other != null && !id.equals(other.id);
  }

  public boolean replaces(@Nullable ServerRecord other) {
    return other == null || (id.equals(other.id) && generation > other.generation);
  }

  public String text() {
    String name = URLEncoder.encode(database, StandardCharsets.UTF_8);
    return FORM.formatted(id, generation, name, String.join(",", hosts));
  }

  /** Null unless it is a {@link #text}. */
  public static @Nullable ServerRecord parse(String text) {
    Matcher parts = TEXT.matcher(text);
    return parts.matches()
        ? new ServerRecord(
            parts.group(1),
            Long.parseLong(parts.group(2)),
            URLDecoder.decode(parts.group(3), StandardCharsets.UTF_8),
            List.of(parts.group(4).split(",", -1)))
        : null;
  }

  public static ByteWriter write(@Nullable ServerRecord record, ByteWriter out) {
    return out.list(
        Stream.ofNullable(record).toList(),
        (it, to) ->
            to.string(it.id)
                .varLong(it.generation)
                .string(it.database)
                .list(it.hosts, (host, each) -> each.string(host)));
  }

  public static @Nullable ServerRecord read(ByteReader in) {
    return in
        .list(
            it ->
                new ServerRecord(
                    it.string(), it.varLong(), it.string(), it.list(ByteReader::string)))
        .stream()
        .findAny()
        .orElse(null);
  }
}
