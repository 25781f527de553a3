package tidemark.postgres.connect;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.connect.PostgresUrl.Host;

/**
 * Where a database last served as home's primary. It is kept in that database, as the comment on
 * the publication, so every copy carries it. Any home node can thus tell a copy from its original,
 * and learns of an adoption, with no disk and no peer of its own.
 *
 * @param server the run of the server, which no copy can have
 * @param adoption rises each time that an operator has a server adopted; 0 if none ever was
 */
public record Seat(String host, long timeline, String server, long adoption) {
  /** Gives the comment, or NULL. */
  private static final String COMMENT =
      "SELECT obj_description(oid, 'pg_publication') FROM pg_publication WHERE pubname = ?";

  /** The same, or another cluster's until this one has written its own. */
  static final String NEAREST_COMMENT =
      """
      SELECT seat FROM pg_publication, obj_description(oid, 'pg_publication') seat
      WHERE %s AND seat IS NOT NULL ORDER BY pubname <> ?, pubname LIMIT 1"""
          .formatted(ClusterName.IS_PUBLICATION);

  /** 0 on a standby. The control file's would trail a promotion by a checkpoint. */
  static final String TIMELINE =
      """
      CASE WHEN pg_is_in_recovery() THEN 0
        ELSE ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8 END""";

  static final Seat NONE = new Seat("", 0, "", 0);

  /** Stands for the run in a seat that no home node has written. */
  private static final String NO_RUN = "none";

  private static final String FORM = "Used at %s on timeline %s in run %s after adoption %s";
  private static final Pattern TEXT =
      Pattern.compile(FORM.formatted("(\\S+)", "(\\d{1,10})", "(\\S+)", "(\\d{1,18})"));

  /** An advisory lock, so that a home node cannot write over an adoption that it has not read. */
  private static final String BEGIN =
      "BEGIN; SET LOCAL synchronous_commit = local; SELECT pg_advisory_xact_lock(8388346167727911531)";

  static Seat parse(@Nullable String comment) {
    Matcher text = TEXT.matcher(String.valueOf(comment));
    return text.matches()
        ? new Seat(
            text.group(1),
            Long.parseLong(text.group(2)),
            text.group(3),
            Long.parseLong(text.group(4)))
        : NONE;
  }

  static Seat read(Link link) throws SQLException {
    return read(link, link.cluster().publication());
  }

  private static Seat read(Link link, String publication) throws SQLException {
    return link.one("SELECT (" + COMMENT + ")", row -> parse(row.getString(1)), publication);
  }

  /**
   * Notes that home uses a primary, which it has reached at this host.
   *
   * @param adoption the one that is known for the host, which a new publication would lack
   */
  static void record(Link primary, Host host, long adoption) throws SQLException {
    write(
        primary,
        host,
        primary.serverStart(),
        List.of(primary.cluster().publication()),
        old -> Math.max(old, adoption));
  }

  /**
   * Names the host that has been set up, so that a copy can be told from it even if that is made
   * before home first runs. A copy that is set up again must go on naming its original.
   */
  public static void reserve(Link primary) throws SQLException {
    Host host = primary.host().orElse(null);
    if (host != null && read(primary).equals(NONE) && ClusterName.othersAt(primary).isEmpty()) {
      write(primary, host, NO_RUN, List.of(primary.cluster().publication()), old -> old);
    }
  }

  boolean wasUsed() {
    return !equals(NONE) && !server.equals(NO_RUN);
  }

  /**
   * Has every home node of every cluster prefer a primary to all other servers. Its clock orders it
   * after adoptions that it has never heard of.
   */
  public static void adopt(Link primary, Host host) throws SQLException {
    long nowMillis =
        primary.one("SELECT (1000 * extract(epoch FROM now()))::int8", row -> row.getLong(1));
    List<String> publications = new ArrayList<>(ClusterName.othersAt(primary));
    if (publications.isEmpty() || hasPlace(primary)) {
      publications.add(primary.cluster().publication());
    }
    write(primary, host, primary.serverStart(), publications, old -> Math.max(old + 1, nowMillis));
  }

  private static void write(
      Link primary, Host host, String server, List<String> publications, LongUnaryOperator adoption)
      throws SQLException {
    long timeline = primary.one("SELECT " + TIMELINE, row -> row.getLong(1));
    String ending = "ROLLBACK";
    try {
      primary.execute(BEGIN);
      for (String publication : publications) {
        Seat old = read(primary, publication);
        Seat seat = new Seat(host.toString(), timeline, server, adoption.applyAsLong(old.adoption));
        if (!seat.equals(old)) {
          primary.execute(
              "COMMENT ON PUBLICATION %s IS %s".formatted(publication, Link.literal(seat.text())));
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

  private String text() {
    return FORM.formatted(host, timeline, server, adoption);
  }
}
