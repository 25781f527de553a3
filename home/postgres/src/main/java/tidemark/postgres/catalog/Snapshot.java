package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import tidemark.postgres.connect.Link;

/**
 * Which transactions a statement could see.
 *
 * @param xmax this one and all later were unfinished
 * @param running the earlier ones that were
 */
public record Snapshot(long xmax, Set<Long> running) {
  public static Snapshot read(Link link) throws SQLException {
    return link.one("SELECT pg_current_snapshot()::text", row -> parse(row.getString(1)));
  }

  public static Snapshot parse(String text) {
    String[] parts = text.split(":", -1);
    Set<Long> running = new HashSet<>();
    for (String xid : parts[2].isEmpty() ? new String[0] : parts[2].split(",", -1)) {
      running.add(Long.parseLong(xid));
    }
    return new Snapshot(Long.parseLong(parts[1]), running);
  }

  /** The same, as if these were unfinished too. */
  Snapshot without(Collection<Long> xids) {
    Set<Long> all = new HashSet<>(running);
    xids.stream().map(xid -> widened(xid.intValue())).filter(xid -> xid < xmax).forEach(all::add);
    return new Snapshot(xmax, all);
  }

  private long widened(int xid) {
    return xmax + (xid - (int) xmax);
  }

  /** Every earlier transaction had ended. */
  public long xmin() {
    return running.stream().reduce(xmax, Math::min);
  }

  /** Takes a streamed id, which has only the low 32 bits, to be the nearest that ends in them. */
  public boolean sees(int committedXid) {
    long xid = widened(committedXid);
    return xid < xmax && !running.contains(xid);
  }

  /** Whether that transaction is the only one to have finished since the earlier snapshot. */
  public boolean addsOnly(int xid, Snapshot earlier) {
    return xid == (int) earlier.xmax && xmax == earlier.xmax + 1 && running.equals(earlier.running);
  }
}
