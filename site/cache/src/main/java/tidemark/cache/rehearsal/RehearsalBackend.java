package tidemark.cache.rehearsal;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;
import tidemark.core.Reply;
import tidemark.log.LogCheck;
import tidemark.log.ProvenResult;
import tidemark.origin.Backend;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.results.Frontier;
import tidemark.results.ResultKey;
import tidemark.results.ResultStore;
import tidemark.results.Source;
import tidemark.rows.HeldSnapshot;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.Scanned;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.patch.Ranker;
import tidemark.sql.patch.Ranking;
import tidemark.sql.plan.Query;

/**
 * Answers reads of {@link MadeUpRows} while writes and bulk updates change them. The compiler
 * leaves out branches that it has never seen taken, so without this a node's first bulk update
 * would throw away the compiled code of its reads. It shares no state with the node.
 */
public final class RehearsalBackend implements Backend {
  /** Each takes one number, from {@link #argumentOf}. */
  public static final List<String> QUERIES =
      List.of(
          "SELECT amount, note FROM children WHERE parent = $1 AND n = 7",
          "SELECT n, amount FROM children WHERE parent = $1 AND n >= 3 AND n < 9 ORDER BY n",
          "SELECT n, note FROM children WHERE parent = $1 ORDER BY n DESC LIMIT 5",
          "SELECT count(*), max(amount) FROM children WHERE parent = $1 AND amount > 1500",
          """
          SELECT p.id, p.name, sum(c.amount) AS total FROM parents p JOIN children c ON c.parent = p.id
          WHERE p.grp = $1 AND c.n >= 2 AND c.n < 5 AND c.amount > 0
          GROUP BY p.id, p.name ORDER BY total, p.id LIMIT 10""");

  /** It takes one number too. */
  public static final String WRITE = "UPDATE children SET amount = 0 WHERE parent = $1 AND n = 7";

  private static final int READS_PER_FRAME = 16;
  private static final int CHECK_STEPS = 256;
  private static final long RESULT_BYTES = 256 << 10;
  private static final UUID HISTORY = new UUID(0, 0);

  private final MadeUpRows rows;
  private final ResultStore results = new ResultStore(RESULT_BYTES);
  private int reads;

  /** As a mirror of PostgreSQL that a role may read, or given null as the built-in database. */
  public RehearsalBackend(@Nullable String role) {
    rows = new MadeUpRows(role);
  }

  /** Half are of a few keys, whose results stay kept. */
  public static long argumentOf(int turn) {
    return (Keys.mix(turn) >>> 1) % (turn % 2 == 0 ? MadeUpRows.GROUPS : MadeUpRows.PARENTS);
  }

  /** Only between reads, since one that meets a new catalog is passed through. */
  public void migrate() {
    rows.applyMigration();
  }

  @Override
  public void read(Read read, long waitedNanos, Reply<ReadResult> reply) {
    if (++reads % READS_PER_FRAME == 0) {
      rows.applyNextFrame();
    }
    Frontier frontier = rows.log.frontier();
    Query query = Objects.requireNonNull(frontier.query(read.call()));
    ResultKey key = new ResultKey(query, read.call());
    ProvenResult result = broughtUpToDate(results.get(key), frontier);
    if (result == null) {
      result = run(query, read.call(), frontier);
    }
    results.put(key, result);
    reply.succeed(
        new ReadResult(
            result.rows(), frontier.ts(), frontier.catalog().version(), Source.NODE, HISTORY));
  }

  private @Nullable ProvenResult broughtUpToDate(@Nullable ProvenResult kept, Frontier frontier) {
    if (kept == null) {
      return null;
    }
    LogCheck check = new LogCheck(frontier.point());
    List<byte[]> touched = kept.touchedRows(check);
    if (touched != null && !touched.isEmpty()) {
      HeldSnapshot snapshot = snapshotAt(frontier);
      return kept.patched(touched, snapshot, frontier.ts(), snapshot::changedTs);
    }
    kept.extend(check, frontier.ts());
    return kept.throughTs() == frontier.ts() ? kept : null;
  }

  private ProvenResult run(Query query, Call call, Frontier frontier) {
    HeldSnapshot snapshot = snapshotAt(frontier);
    List<Scanned> scanned = new ArrayList<>();
    long ts = frontier.ts();
    Ranker ranker = query.ranker();
    if (ranker != null && ranker.isCheap()) {
      Ranking ranking = ranker.run(call, snapshot, scanned);
      return new ProvenResult(query, call, ranking, scanned, ts, ts, CHECK_STEPS);
    }
    ResultRows found = query.execute(call, snapshot, scanned);
    return new ProvenResult(query, call, found, scanned, ts, ts, CHECK_STEPS);
  }

  private HeldSnapshot snapshotAt(Frontier frontier) {
    return rows.held.snapshot(frontier.point(), frontier.ts(), () -> false, _ -> true);
  }

  @Override
  public Catalog catalogAt(long token) {
    return rows.log.catalog();
  }

  @Override
  public void catalog(long token, long maxStalenessNanos, long waitedNanos, Reply<Catalog> reply) {
    reply.succeed(catalogAt(token));
  }

  @Override
  public long nowMicros() {
    return rows.log.provenTs();
  }

  @Override
  public void write(Write write, long waitedNanos, Reply<WriteOutcome> reply) {
    throw new UnsupportedOperationException("a rehearsal only reads");
  }

  @Override
  public void explain(Call call, Reply<List<String>> reply) {
    reply.succeed(List.of());
  }

  @Override
  public boolean isReady() {
    return true;
  }
}
