package tidemark.simulator.routed;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import tidemark.postgres.stream.StreamLimits;
import tidemark.simulator.Promise;
import tidemark.simulator.postgres.Contents;
import tidemark.simulator.postgres.DirectUser;
import tidemark.simulator.postgres.Postgres;
import tidemark.simulator.postgres.Query;
import tidemark.testkit.SimNode;

/**
 * The loop that can feed on itself. A short stall sends a site's reads to PostgreSQL, which has no
 * room for them. They take the processor from the WAL sender, so no proofs come, so the reads go on
 * falling back. They must be in the site again soon after the stall.
 */
public final class FallingBack {
  private static final long STALL_NANOS = 3 * SECONDS;
  private static final long RECOVERY_NANOS = 5 * SECONDS;

  /** A proof is good for 2 s, of which its own way and the wait for the next take up to this. */
  private static final long PROOF_AGE_NANOS = 500 * MILLIS;

  private static final long PROOFS_LAST_NANOS = 2 * SECONDS - PROOF_AGE_NANOS;
  private static final long REFUSALS_END_NANOS = PROOF_AGE_NANOS;

  /** The clients want this many times as much as PostgreSQL could answer. */
  private static final int OVERLOAD = 3;

  private final RoutedRun run;
  private final Setup setup;
  private final RandomGenerator random;
  private int localReads;
  private int otherReads;

  private FallingBack(RoutedRun run) {
    this.run = run;
    setup = run.setup;
    random = run.world.newRandom();
  }

  /** Gives counts of what happened, or throws {@link Promise.Broken}. */
  public static Map<String, Long> run(long seed) {
    return RoutedRun.run(seed, FallingBack::shape, run -> new FallingBack(run).play());
  }

  /** The WAL sender needs a quarter of a core. */
  private static Setup shape(RandomGenerator random) {
    int cores = random.nextInt(2, 5);
    long queryNanos = random.nextLong(10, 30) * MILLIS;
    int clients = 200;
    long writeGapNanos = 40 * MILLIS;
    return new Setup(
        random.nextBoolean() ? 1 : 3,
        1,
        random.nextLong(2, 251) * MILLIS,
        100,
        new Postgres.Shape(1, cores, 100_000, queryNanos, writeGapNanos / 4),
        new StreamLimits(1_000, 1 << 20, SECONDS),
        clients,
        clients * queryNanos / ((long) OVERLOAD * cores),
        writeGapNanos,
        0,
        0,
        0);
  }

  private void play() {
    run.awaitService();
    run.repeat(random, setup.directWriteGapNanos(), new DirectUser(run.postgres)::write);
    for (int i = 0; i < setup.clients(); i++) {
      connect();
    }
    run.world.runFor(2 * SECONDS);
    requireLocalReads("before the stall");
    stall();
    run.diary.count("reads that left the site in the stall", otherReads);
    run.world.runFor(RECOVERY_NANOS);
    requireLocalReads("5 s after the stall");
  }

  private void stall() {
    SimNode leader = run.deployment.node(run.deployment.leader());
    boolean pauses = random.nextBoolean();
    run.diary.note(pauses ? "home pauses" : "the stream stalls", () -> "");
    if (pauses) {
      // With no other home node, reads can be neither proved fresh nor sent on, and may be refused.
      FaultMark faults = run.context.faults();
      run.world.after(PROOFS_LAST_NANOS, () -> faults.isHomeAway = setup.replicas() == 1);
      run.world.after(STALL_NANOS + REFUSALS_END_NANOS, () -> faults.isHomeAway = false);
      leader.pause();
      run.world.runFor(STALL_NANOS);
      leader.resume();
    } else {
      run.context.faults().hasStruck = true;
      run.context.faults().mayHaveBlindedHome = true;
      run.postgres.stallStream(STALL_NANOS);
      run.world.runFor(STALL_NANOS);
    }
  }

  private void requireLocalReads(String when) {
    localReads = 0;
    otherReads = 0;
    run.world.runFor(SECONDS);
    Promise.SERVICE_RETURNS.require(
        localReads > 99 * otherReads,
        () ->
            "%s, %d reads stay in the site and %d do not".formatted(when, localReads, otherReads));
  }

  private void connect() {
    Deployment.Door door = run.deployment.door(run.deployment.caches.getFirst());
    var _ = new Client(run.context, door, "reader", this::rest);
  }

  private void rest(Client client) {
    run.world.after(
        (long) (random.nextExponential() * setup.thinkNanos()),
        client.line.isClosed() ? this::connect : () -> read(client));
  }

  private void read(Client client) {
    String table = Contents.NAMES.get(random.nextInt(Contents.NAMES.size()));
    client.send(
        List.of(Step.read(Query.ONE, table, random.nextInt(Contents.KEYS))),
        Line.Form.PREPARED,
        reply -> {
          if (reply.error() == null && client.line.isLocal()) {
            localReads++;
          } else {
            otherReads++;
          }
          rest(client);
        });
  }
}
