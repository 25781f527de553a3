package tidemark.gateway.convoy;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.gateway.lending.Pool;
import tidemark.gateway.lending.ReadLimit;
import tidemark.passthrough.wire.Note;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.CatalogGraph;
import tidemark.pgclient.effects.Consequences;
import tidemark.pgclient.effects.Effect;
import tidemark.pgclient.effects.Statement;
import tidemark.pgclient.session.Residue;

/** Decides which of the waiting reads go along with one that has been lent a connection. */
public final class Convoys {
  private static final int MAX_SEATS = 128;

  /** How long a convoy should take, so that its first read does not wait long for its last. */
  private static final long AIM_NANOS = 40 * Scheduler.MILLIS;

  private static final long BAR_NANOS = 5 * Scheduler.SECONDS;
  private static final double HOPE = 0.95;
  private static final int MAX_BARRED = 1_000;
  private static final String ISOLATION = "default_transaction_isolation";
  private static final Set<Effect> FORBIDDEN =
      EnumSet.complementOf(EnumSet.of(Effect.READS_STATE, Effect.NOTICES_TIMEOUT));

  private final Pool pool;
  private final ReadLimit limit;
  private final LongAdder carried;

  /** The texts that have lately failed in one, perhaps by being slow or giving many rows. */
  private final Set<String> barred = new HashSet<>();

  private double nanosPerRead = Scheduler.MILLIS;

  public Convoys(Pool pool, ReadLimit limit, Metrics metrics) {
    this.pool = pool;
    this.limit = limit;
    carried =
        metrics.counter(
            "tidemark_pool_convoy_reads_total", "Reads that shared a connection with others");
    pool.scheduler.repeat(BAR_NANOS, barred::clear);
  }

  /** Gives false if the first has to use its connection, which has its settings, by itself. */
  public boolean tryToStart(Convoy.Rider first, ServerConnection connection) {
    Note.Need need = first.need();
    CatalogGraph graph = pool.watchOf(connection).graph();
    if (need == Note.Need.WRITE
        || !pool.queue.hasAny(need)
        || !suits(connection)
        || !mayRide(first, graph)) {
      return false;
    }
    int allowed = pool.queue.isLimited(need) ? limit.seats(nanosPerRead) : MAX_SEATS;
    if (allowed == 1) {
      // Only convoys are timed, so one slow convoy must not be the last.
      nanosPerRead *= HOPE;
    }
    int seats = Math.min(allowed, Math.clamp((long) (AIM_NANOS / nanosPerRead), 2, MAX_SEATS));
    List<Convoy.Rider> riders = new ArrayList<>(List.of(first));
    Predicate<Pool.Borrower> mayJoin =
        each ->
            each instanceof Convoy.Rider rider && isAlike(rider, first) && mayRide(rider, graph);
    pool.queue.take(need, seats - 1, mayJoin).forEach(it -> riders.add((Convoy.Rider) it));
    if (riders.size() == allowed && allowed < MAX_SEATS) {
      limit.onReached();
    }
    if (riders.size() == 1) {
      return false;
    }
    carried.add(riders.size());
    new Convoy(pool, this, connection, riders).start();
    return true;
  }

  /** What a serializable transaction reads counts only if it commits. */
  private boolean suits(ServerConnection connection) {
    Residue residue = connection.residue();
    return pool.isMirrored(connection.login)
        && !residue.isPrivate
        && !"serializable".equalsIgnoreCase(residue.valueOf(ISOLATION));
  }

  private boolean isAlike(Pool.Borrower one, Pool.Borrower other) {
    return pool.external.areAlike(one.opening().login(), other.opening().login())
        && pool.mayShare(one, other.opening().login())
        && one.state().defaults.equals(other.state().defaults)
        && one.state().settings.equals(other.state().settings)
        && !pool.tokens.doubts(one.opening().token());
  }

  private boolean mayRide(Convoy.Rider rider, CatalogGraph graph) {
    LoneRead read = rider.loneRead();
    if (read == null || barred.contains(read.sql())) {
      return false;
    }
    Statement statement = read(read);
    Consequences consequences = graph.consequencesOf(statement.code());
    return FORBIDDEN.stream().noneMatch(consequences::has)
        && Set.of().equals(consequences.written())
        && consequences.settings().isEmpty()
        && !statement.needsValues()
        && !(read.form() == LoneRead.Form.BIND && statement.mayFixTime());
  }

  Statement read(LoneRead read) {
    return pool.statements.read(read.sql(), true, true);
  }

  void onRun(int reads, long nanos) {
    nanosPerRead += ((double) nanos / reads - nanosPerRead) / 8;
  }

  void bar(LoneRead read) {
    if (barred.size() < MAX_BARRED) {
      barred.add(read.sql());
    }
  }
}
