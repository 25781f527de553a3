package tidemark.postgres.mirror;

/**
 * Tells the rows that PostgreSQL had made by a seal that settled their table. It lasts only as long
 * as one connection, since a server or a database that has been restored uses ids again.
 *
 * @param xid every earlier transaction had ended
 * @param newestFile of those that any table then had
 */
record Horizon(long xid, long newestFile) {
  /** Rows bear only 32 bits of an id, which tell older from newer over twice this distance. */
  private static final long MAX_AGE = 1L << 30;

  /** A condition that holds while the server's ids can be compared with this one. */
  String isRecent() {
    return "(pg_snapshot_xmax(pg_current_snapshot())::text::int8 - %d BETWEEN 0 AND %d)"
        .formatted(xid, MAX_AGE);
  }

  /** A condition on rows. A very old one may pass for new. */
  String isNewer() {
    return "age(xmin) <= (SELECT age('%d'::xid))".formatted(Integer.toUnsignedLong((int) xid));
  }
}
