package tidemark.origin;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.SqlState;
import tidemark.results.Fill;
import tidemark.sql.Call;

/** The ways to read a replica's tables. A query stops soon after its reply ceases to be wanted. */
public interface Snapshots {
  /**
   * Whom a query is run for.
   *
   * @param site a busy replica shares its time evenly between sites
   * @param maxBytes about the most that is to be sent at once
   * @param isCold whether the site is fetching most of its rows just now
   */
  record Asker(String site, int maxBytes, boolean isCold) {
    public static final Asker SELF = new Asker("", Integer.MAX_VALUE, false);
  }

  /**
   * The start of a result. Its fill names no ranges.
   *
   * @param rest null if that was all
   */
  record FirstPage(Fill fill, @Nullable RowStream rest) {}

  /**
   * Runs a query at the newest snapshot, or at {@code pinnedTs} if that is not 0. A pinned snapshot
   * must be closed, and fails with 40001 once it is forgotten. Fails with 53000 if the replica is
   * too busy, and with {@link SqlState#NEEDS_PAGES} if the result is more than the asker takes at
   * once.
   */
  void read(Call call, long pinnedTs, Asker asker, Reply<Fill> reply);

  default void read(Call call, long pinnedTs, Reply<Fill> reply) {
    read(call, pinnedTs, Asker.SELF, reply);
  }

  /** Like {@link #read}, for a result of any size. The query runs only as fast as it is taken. */
  void readInPages(Call call, long pinnedTs, Asker asker, Reply<FirstPage> reply);

  /**
   * Copies ranges at the newest snapshot, one extract each. A range of an index that does not exist
   * gets none.
   *
   * @param encode turns the extracts into the reply, off the scheduler thread
   */
  void fetch(Extract.Batch batch, Function<List<Extract>, byte[]> encode, Reply<byte[]> reply);

  void layout(int indexId, Reply<Layout> reply);
}
