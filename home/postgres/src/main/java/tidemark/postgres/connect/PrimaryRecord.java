package tidemark.postgres.connect;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reign;
import tidemark.core.ServerRecord;
import tidemark.postgres.connect.PostgresUrl.Host;

/**
 * Which host is home's primary. Nodes tell each other, and the {@linkplain #outranks higher} seat
 * holds. It is also kept in the database, as the comment on the publication, so every copy names
 * its original, even to a node with no disk and no peer.
 *
 * @param server the run of the server, which no copy can have
 * @param successions how often the primary has been replaced since the last adoption. That orders
 *     what timelines cannot, since an upgrade begins them again.
 * @param passedTimeline the latest timeline that the last adoption is known to have set aside
 * @param former the hosts that have had the seat
 * @param record null until home has first run
 */
public record PrimaryRecord(
    String host,
    String server,
    Reign reign,
    long successions,
    long passedTimeline,
    List<String> former,
    @Nullable ServerRecord record) {

  /** Gives the comment, or NULL. */
  private static final String COMMENT =
      "SELECT obj_description(oid, 'pg_publication') FROM pg_publication WHERE pubname = ?";

  /** The same, or another cluster's without its record, until this one has written its own. */
  static final String NEAREST_COMMENT =
      """
      SELECT CASE WHEN pubname = own THEN seat ELSE split_part(seat, '. Record ', 1) END
      FROM pg_publication, obj_description(oid, 'pg_publication') seat, CAST(? AS text) own
      WHERE %s AND seat IS NOT NULL ORDER BY pubname <> own, pubname LIMIT 1"""
          .formatted(ClusterName.IS_PUBLICATION);

  /** 0 on a standby. The control file's would trail a promotion by a checkpoint. */
  static final String TIMELINE =
      """
      CASE WHEN pg_is_in_recovery() THEN 0
        ELSE ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8 END""";

  /** Stands for the run in a seat that no home node has written. */
  static final String NO_RUN = "none";

  /** Earlier releases read only this part, and one may run beside this during an upgrade. */
  private static final String SHORT_FORM = "Used at %s on timeline %s in run %s after adoption %s";

  private static final Pattern TEXT =
      Pattern.compile(
          SHORT_FORM.formatted("(\\S+)", "(\\d{1,10})", "(\\S+)", "(\\d{1,18})")
              + "(?: of system (-?\\d{1,19}), succession (\\d{1,18}), past timeline (\\d{1,10}),"
              + " after \\[(\\S*)])?(?:\\. (.+))?");

  /** An advisory lock, so that a home node cannot write over an adoption that it has not read. */
  private static final String BEGIN =
      "BEGIN; SET LOCAL synchronous_commit = local; SELECT pg_advisory_xact_lock(8388346167727911531)";

  PrimaryRecord(String host, String server, Reign reign) {
    this(host, server, reign, 0, 0, List.of(), null);
  }

  boolean outranks(@Nullable PrimaryRecord other) {
    if (other == null) {
      return true;
    }
    boolean isCounted =
        reign.adoption() == other.reign.adoption() && successions != other.successions;
    return isCounted ? successions > other.successions : reign.follows(other.reign);
  }

  /** Whether the other may be this one, as it was written at another address or in another run. */
  boolean isAlike(PrimaryRecord other) {
    return reign.equals(other.reign) && !outranks(other) && !former.contains(other.host);
  }

  /** The seat once it has gone to a run of a server, after so many more successions. */
  PrimaryRecord movedTo(String to, String run, Reign shown, int steps) {
    return new PrimaryRecord(
            to,
            run,
            new Reign(shown.system(), shown.timeline(), reign.adoption()),
            successions + steps,
            shown.system() == reign.system() ? passedTimeline : 0,
            former,
            record)
        .after(steps == 0 ? List.of() : List.of(host));
  }

  /** With what an adoption has set aside, or another node knows it to have. */
  PrimaryRecord past(long timeline) {
    return new PrimaryRecord(
        host, server, reign, successions, Math.max(passedTimeline, timeline), former, record);
  }

  /** With the hosts that have had an earlier seat. */
  PrimaryRecord after(PrimaryRecord earlier) {
    return after(earlier.former).after(List.of(earlier.host));
  }

  PrimaryRecord after(List<String> hosts) {
    List<String> all =
        Stream.concat(former.stream(), hosts.stream())
            .filter(each -> !each.equals(host))
            .distinct()
            .toList();
    return new PrimaryRecord(host, server, reign, successions, passedTimeline, all, record);
  }

  PrimaryRecord with(@Nullable ServerRecord other) {
    return new PrimaryRecord(host, server, reign, successions, passedTimeline, former, other);
  }

  boolean wasUsed() {
    return !server.equals(NO_RUN);
  }

  String text() {
    return shortText()
        + " of system %s, succession %s, past timeline %s, after [%s]"
            .formatted(reign.system(), successions, passedTimeline, String.join(",", former))
        + (record == null ? "" : ". " + record.text());
  }

  private String shortText() {
    return SHORT_FORM.formatted(host, reign.timeline(), server, reign.adoption());
  }

  /**
   * Null unless it is a {@link #text}.
   *
   * @param shown the system and timeline of the server that holds it. The short form names no
   *     system, and may have outlasted an upgrade.
   */
  static @Nullable PrimaryRecord parse(@Nullable String text, Reign shown) {
    Matcher parts = TEXT.matcher(String.valueOf(text));
    if (!parts.matches()) {
      return null;
    }
    long timeline = Long.parseLong(parts.group(2));
    long adoption = Long.parseLong(parts.group(4));
    if (parts.group(5) == null) {
      Reign reign = new Reign(shown.system(), Math.min(timeline, shown.timeline()), adoption);
      return new PrimaryRecord(parts.group(1), parts.group(3), reign);
    }
    try {
      return new PrimaryRecord(
          parts.group(1),
          parts.group(3),
          new Reign(Long.parseLong(parts.group(5)), timeline, adoption),
          Long.parseLong(parts.group(6)),
          Long.parseLong(parts.group(7)),
          Stream.of(parts.group(8).split(",", -1)).filter(each -> !each.isEmpty()).toList(),
          ServerRecord.parse(String.valueOf(parts.group(9))));
    } catch (NumberFormatException _) {
      return null;
    }
  }

  /** This cluster's, or else that of another which stands in front of the database. */
  static @Nullable PrimaryRecord nearest(Link primary) throws SQLException {
    return read(primary, NEAREST_COMMENT, primary.cluster().publication());
  }

  /** This cluster's. */
  public static @Nullable PrimaryRecord read(Link primary) throws SQLException {
    return read(primary, COMMENT, primary.cluster().publication());
  }

  private static @Nullable PrimaryRecord read(Link primary, String query, String publication)
      throws SQLException {
    return parse(
        primary.one("SELECT (" + query + ")", row -> String.valueOf(row.getString(1)), publication),
        primary.reign());
  }

  /** Notes that home uses a primary, and makes the cluster's record if it has none yet. */
  static void record(Link primary, PostgresUrl url, PrimaryRecord used) throws SQLException {
    ServerRecord record =
        used.record != null
            ? used.record
            : ServerRecord.first(
                used.server, used.reign.adoption(), url.database(), names(url.hosts()));
    write(
        primary,
        List.of(primary.cluster().publication()),
        (_, old) -> old != null && old.isNewsTo(used.with(record)) ? old : used.with(record));
  }

  private boolean isNewsTo(PrimaryRecord other) {
    return outranks(other)
        || (record != null
            && (record.isOfAnotherClusterThan(other.record) || record.replaces(other.record)));
  }

  /**
   * Names the host that has been set up, so that a copy can be told from it even if that is made
   * before home first runs. A copy that is set up again must go on naming its original.
   */
  public static void reserve(Link primary) throws SQLException {
    Host host = primary.host().orElse(null);
    if (host != null && read(primary) == null && ClusterName.othersAt(primary).isEmpty()) {
      PrimaryRecord reserved = new PrimaryRecord(host.toString(), NO_RUN, primary.reign());
      write(
          primary,
          List.of(primary.cluster().publication()),
          (_, old) -> old == null ? reserved : old);
    }
  }

  /**
   * Has every node of every cluster prefer a primary to all other servers. Its clock orders it
   * after adoptions that it has never heard of. The URL's hosts become those of each record, unless
   * it has only one, which the record already lists.
   *
   * @param isWholeList whether they do even then
   * @param id that of this cluster's record, if the database has lost it or holds another
   */
  public static void adopt(Link primary, PostgresUrl url, boolean isWholeList, @Nullable String id)
      throws SQLException {
    long nowMillis =
        primary.one("SELECT (1000 * extract(epoch FROM now()))::int8", row -> row.getLong(1));
    String own = primary.cluster().publication();
    List<String> publications = new ArrayList<>(ClusterName.othersAt(primary));
    if (publications.isEmpty() || hasPlace(primary)) {
      publications.add(own);
    }
    String host = primary.host().orElseThrow().toString();
    List<String> given = names(url.hosts());
    Reign shown = primary.reign();
    write(
        primary,
        publications,
        (publication, old) -> {
          long adoption = Math.max(old == null ? 0 : old.reign.adoption() + 1, nowMillis);
          PrimaryRecord adopted =
              new PrimaryRecord(
                  host, primary.primary(), new Reign(shown.system(), shown.timeline(), adoption));
          adopted = old == null ? adopted : adopted.after(old);
          ServerRecord before = old == null ? null : old.record;
          if (id != null && publication.equals(own)) {
            return adopted.with(new ServerRecord(id, adoption, url.database(), given));
          } else if (before == null) {
            return adopted;
          }
          List<String> hosts =
              !isWholeList && given.size() == 1 && before.hosts().contains(host)
                  ? before.hosts()
                  : given;
          return adopted.with(new ServerRecord(before.id(), adoption, url.database(), hosts));
        });
  }

  static List<String> names(List<Host> hosts) {
    return hosts.stream().map(Host::toString).toList();
  }

  private static void write(
      Link primary,
      List<String> publications,
      BiFunction<String, @Nullable PrimaryRecord, PrimaryRecord> change)
      throws SQLException {
    String ending = "ROLLBACK";
    try {
      primary.execute(BEGIN);
      for (String publication : publications) {
        PrimaryRecord old = read(primary, COMMENT, publication);
        PrimaryRecord seat = change.apply(publication, old);
        if (!seat.equals(old)) {
          String comment = Link.literal(seat.record == null ? seat.shortText() : seat.text());
          primary.execute("COMMENT ON PUBLICATION %s IS %s".formatted(publication, comment));
        }
      }
      ending = "COMMIT";
    } finally {
      primary.execute(ending);
    }
  }

  /** Whether there is a publication to keep it in. Trying would leave an error in the log. */
  static boolean hasPlace(Link link) throws SQLException {
    return link.one(
        "SELECT EXISTS (" + COMMENT + ")", row -> row.getBoolean(1), link.cluster().publication());
  }
}
