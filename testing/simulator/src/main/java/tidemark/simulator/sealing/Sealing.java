package tidemark.simulator.sealing;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.seal.Demands;
import tidemark.postgres.seal.ResumePoint;
import tidemark.postgres.seal.SealSource;
import tidemark.postgres.seal.SealSource.Beat;
import tidemark.postgres.seal.Sealer;
import tidemark.postgres.stream.Anchor;
import tidemark.postgres.stream.StreamedCommit;
import tidemark.simulator.Promise;
import tidemark.simulator.sealing.ModelServer.Kind;
import tidemark.simulator.sealing.ModelServer.Transaction;
import tidemark.sql.catalog.Origin;

/** One seed's run: clients and faults, and a home that follows through them all. */
public final class Sealing {
  private static final Logger LOG = LoggerFactory.getLogger(Sealing.class);
  private static final List<Kind> UNUSUAL = List.of(Kind.MIGRATION, Kind.GRANT, Kind.MESSAGE);
  private static final int TROUBLED_STEPS = 3_000;
  private static final int STEPS_PER_STALL = 200;
  private static final int MAX_HEARTBEATS = 2;
  private static final int MAX_STEPS = 2 * TROUBLED_STEPS;

  private final SplittableRandom random;
  private final ModelServer server;
  private final Demands demands;
  private final ModelStore store;
  private final Map<String, Long> counts = new TreeMap<>();
  private final int busyPercent;
  private final int changePercent;
  private final int stepsPerFault;
  private long nanos;
  private long lastMark;
  private int steps;
  private int faults;
  private boolean mayHaveLostPlace;

  private Sealing(long seed) {
    random = new SplittableRandom(seed);
    server = new ModelServer(random);
    demands = new Demands(() -> nanos);
    store = new ModelStore(server, demands);
    busyPercent = 1 << random.nextInt(7);
    changePercent = 1 << random.nextInt(7);
    stepsPerFault = 50 << random.nextInt(5);
  }

  /** Gives counts of what happened, or throws {@link Promise.Broken}. */
  public static Map<String, Long> run(long seed) {
    try {
      return new Sealing(seed).run();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private Map<String, Long> run() throws InterruptedException {
    while (!isOver()) {
      try {
        follow();
      } catch (SQLException fault) {
        LOG.info("step {}: {}", steps, fault.getMessage());
        count(fault.getMessage());
        // The server may grow past the old place before home is back.
        for (int i = random.nextInt(100); i > 0; i--) {
          work();
        }
      }
    }
    counts.put("seals", store.seals);
    counts.put("early seals", store.earlySeals);
    counts.put("late seals", store.lateSeals);
    counts.put("tables judged", store.servedTables);
    counts.put("catalog reads", store.catalogReads);
    count("runs");
    return counts;
  }

  private boolean isOver() {
    return isCalm() && store.durable.tables().size() == ModelServer.TABLES;
  }

  private boolean isCalm() {
    return steps > TROUBLED_STEPS;
  }

  private void follow() throws SQLException, InterruptedException {
    store.connect();
    ResumePoint place = store.place();
    if (place.anchor() == null) {
      server.makeSlot();
    } else if (!place.isWithinReach(server.slot(), server.position())) {
      startOver("new histories, by the slot");
      return;
    }
    Sealer sealer = new Sealer(new Connection(place.anchor()), store, demands, this::offsetBeyond);
    if (!sealer.rejoin()) {
      startOver("new histories, by the anchor");
      return;
    }
    count(place.anchor() == null ? "first connections" : "resumptions");
    while (!isOver()) {
      sealer.sealOnce();
      mayHaveLostPlace &= !store.durable.place().equals(store.place());
    }
  }

  private long offsetBeyond(long position, long closedTs) {
    long offset = store.place().walOffset();
    return position + offset > closedTs ? offset : offset + Origin.LEAP;
  }

  private void startOver(String how) {
    LOG.info("step {}: {}", steps, how);
    Promise.SERVICE_RETURNS.require(mayHaveLostPlace, () -> "every table is copied for no reason");
    count(how);
    store.startOver();
  }

  /** Time passes. */
  private void turn() throws SQLException {
    for (int i = random.nextInt(1, 5); i > 0; i--) {
      steps++;
      Promise.SERVICE_RETURNS.require(steps < MAX_STEPS, () -> "the tables are not served again");
      nanos +=
          random.nextLong(
              steps % STEPS_PER_STALL == 0 ? 2 * Scheduler.SECONDS : 10 * Scheduler.MILLIS);
      work();
      if (random.nextInt(3) == 0) {
        store.persistOne();
      }
      if (random.nextInt(10) == 0) {
        askForProof();
      }
      demands.expire();
      if (!isCalm() && random.nextInt(stepsPerFault) == 0) {
        throw new SQLException(strike());
      }
    }
  }

  private void work() {
    if (random.nextInt(100) < busyPercent) {
      Kind kind =
          !isCalm() && random.nextInt(100) < changePercent
              ? UNUSUAL.get(random.nextInt(UNUSUAL.size()))
              : Kind.WRITE;
      // An imitation may even guess the next heartbeat's mark.
      var _ =
          server.begin(
              kind, random.nextInt(ModelServer.TABLES), kind == Kind.MESSAGE ? lastMark + 1 : 0);
    }
    if (random.nextBoolean()) {
      server.advanceAny();
    }
  }

  private String strike() {
    faults++;
    return switch (random.nextInt(6)) {
      case 0 -> {
        store.crash();
        yield "home crashes";
      }
      case 1 -> {
        server.crash();
        yield "server crashes";
      }
      case 2 -> {
        mayHaveLostPlace = true;
        server.goBack(random.nextInt(1, 12));
        yield "server goes back in time";
      }
      case 3 -> {
        mayHaveLostPlace = true;
        if (random.nextBoolean()) {
          server.dropSlot();
        } else {
          server.makeSlot();
        }
        yield "slot is lost or made again";
      }
      default -> "connection breaks";
    };
  }

  private void askForProof() {
    List<Transaction> confirmed =
        server.wal.stream().filter(each -> each.changes(each.table) && each.isVisible()).toList();
    demands.add(
        random.nextBoolean(),
        Reply.of(
            _ -> {
              count("proofs");
              for (Transaction change : confirmed) {
                Promise.STALENESS_BOUND.require(
                    store.showsDurably(change) || !server.wal.contains(change),
                    () ->
                        "a proof misses "
                            + change.id
                            + ", which was confirmed before it was asked for");
              }
            },
            _ -> count("proofs refused")));
  }

  private void count(@Nullable String what) {
    counts.merge(Objects.requireNonNull(what), 1L, Long::sum);
  }

  /** A heartbeat, and what its connection saw at some time after committing it. */
  private static final class Sent {
    final Transaction transaction;
    final Beat beat;
    @Nullable Snapshot snapshot;

    Sent(Transaction transaction, Beat beat) {
      this.transaction = transaction;
      this.beat = beat;
    }
  }

  private final class Connection implements SealSource {
    private final int era = faults;
    private final ArrayDeque<Sent> sent = new ArrayDeque<>();
    private long position;
    private @Nullable Snapshot snapshot;

    /** The changes of the catalog that the stream has told of, and no look has shown. */
    private final List<Integer> unglanced = new ArrayList<>();

    /** The last hash that was known and found to be outdated. */
    private @Nullable String outdated = store.fingerprint().hash();

    Connection(@Nullable Anchor anchor) {
      position =
          Math.max(
              anchor == null ? 0 : anchor.position(),
              Objects.requireNonNull(server.slot()).confirmedPosition());
    }

    @Override
    public @Nullable Beat nextBeat(Demands asked) throws SQLException {
      pass();
      if (sent.isEmpty()) {
        send();
      }
      while (sent.getFirst().snapshot == null) {
        pass();
        server.advance(sent.getFirst().transaction);
      }
      Sent oldest = sent.remove();
      snapshot = oldest.snapshot;
      return random.nextInt(30) == 0 ? null : oldest.beat;
    }

    /** Heartbeats come and go whatever the sealer is doing. */
    private void pass() throws SQLException {
      turn();
      if (sent.size() < MAX_HEARTBEATS && random.nextInt(4) == 0) {
        send();
      }
      for (Sent each : sent) {
        if (each.snapshot == null && each.transaction.isVisible()) {
          each.snapshot = server.snapshot();
        }
      }
    }

    private void send() {
      Transaction heartbeat = server.beginHeartbeat(++lastMark);
      Heartbeat name = new Heartbeat((int) heartbeat.xid, heartbeat.mark);
      sent.add(new Sent(heartbeat, new Beat(name, server.position() + 1, demands.take(), nanos)));
    }

    @Override
    public @Nullable StreamedCommit poll() throws SQLException {
      if (random.nextInt(3) == 0) {
        pass();
        return null;
      }
      List<Integer> writers = new ArrayList<>();
      for (Transaction next : server.wal) {
        if (next.start >= position && (next.kind == Kind.MIGRATION || next.kind == Kind.GRANT)) {
          writers.add((int) next.xid);
        }
        if (next.start >= position && (next.kind == Kind.WRITE || next.kind == Kind.MESSAGE)) {
          position = next.end;
          unglanced.addAll(writers);
          return new StreamedCommit(
              next.anchor(), next.end, next.mark, List.of(), Set.of(), 0, writers);
        }
      }
      return null;
    }

    @Override
    public void pause(int millis) throws SQLException {
      pass();
    }

    @Override
    public Fingerprint.Sighting look(Fingerprint known) throws SQLException {
      Snapshot seen = snapshot == null || !unglanced.isEmpty() ? server.snapshot() : snapshot;
      snapshot = null;
      boolean isDue = !unglanced.isEmpty() || known.hash().equals(outdated);
      unglanced.removeIf(seen::sees);
      if (random.nextBoolean()) {
        pass();
      }
      // A sweep hashes the catalog unasked. The hash is later than the snapshot.
      String hash = isDue || random.nextInt(50) == 0 ? server.catalog().toString() : known.hash();
      outdated = hash.equals(known.hash()) ? null : known.hash();
      return new Fingerprint.Sighting(seen, hash);
    }

    @Override
    public void confirm(Anchor anchor) {
      if (era == faults) {
        server.confirm(anchor.position());
      }
    }

    @Override
    public long nanos() {
      return nanos;
    }
  }
}
