package tidemark.simulator.sealing;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import tidemark.core.Reply;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.seal.Demands;
import tidemark.postgres.seal.ResumePoint;
import tidemark.postgres.seal.Target;
import tidemark.postgres.stream.StreamedCommit;
import tidemark.simulator.Promise;
import tidemark.simulator.sealing.ModelServer.Kind;
import tidemark.simulator.sealing.ModelServer.Transaction;

/** The mirror's tables, which become durable some time after each seal. It judges every seal. */
final class ModelStore implements Target {
  /** A table as of one migration. */
  record Served(long migration, Set<Long> rows) {}

  record State(long closedTs, ResumePoint place, Map<Integer, Served> tables) {}

  private record InFlight(State state, LongConsumer onDurable) {}

  private static final class Copy {
    final long migration;
    final Set<Long> rows = new HashSet<>();
    boolean isWhole;

    Copy(long migration) {
      this.migration = migration;
    }
  }

  private final ModelServer server;
  private final Demands demands;
  private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>();
  private final Map<Integer, Copy> copies = new HashMap<>();
  private List<Long> catalog = List.of();
  private boolean mayBeAhead;
  private boolean isCatalogPassed;
  State durable = new State(0, new ResumePoint(0, null), Map.of());
  long seals;
  long earlySeals;
  long lateSeals;
  long servedTables;
  long catalogReads;

  ModelStore(ModelServer server, Demands demands) {
    this.server = server;
    this.demands = demands;
  }

  private State head() {
    return inFlight.isEmpty() ? durable : inFlight.getLast().state;
  }

  /** A connection begins with the tables of the last seal. */
  void connect() {
    copies.clear();
    head()
        .tables
        .forEach(
            (table, served) -> {
              Copy copy = new Copy(served.migration);
              copy.rows.addAll(served.rows);
              copy.isWhole = true;
              copies.put(table, copy);
            });
    readCatalog(false);
  }

  void persistOne() {
    InFlight oldest = inFlight.poll();
    if (oldest != null) {
      durable = oldest.state;
      oldest.onDurable.accept(durable.closedTs);
    }
  }

  void crash() {
    inFlight.clear();
  }

  void startOver() {
    State empty = new State(closedTs() + 1, new ResumePoint(place().walOffset(), null), Map.of());
    inFlight.add(new InFlight(empty, _ -> {}));
  }

  @Override
  public Fingerprint fingerprint() {
    return new Fingerprint(catalog.toString());
  }

  @Override
  public void readCatalog(boolean isLast) {
    catalog = server.catalog();
    mayBeAhead = isLast;
    isCatalogPassed = false;
    copies.entrySet().removeIf(copy -> copy.getValue().migration != catalog.get(copy.getKey()));
    catalogReads++;
  }

  @Override
  public boolean apply(StreamedCommit commit) {
    for (Transaction each : server.wal) {
      if (each.id == commit.anchor().micros()
          && each.kind == Kind.WRITE
          && copies.containsKey(each.table)) {
        copies.get(each.table).rows.add(each.id);
      }
    }
    return commit.xid() % 3 == 0;
  }

  @Override
  public long closedTs() {
    return head().closedTs;
  }

  @Override
  public ResumePoint place() {
    return head().place;
  }

  @Override
  public void seal(long ts, int commits, ResumePoint place, LongConsumer onDurable) {
    Promise.ONE_HISTORY.require(ts > closedTs(), () -> ts + " is not above " + closedTs());
    Set<Long> later =
        server.ids(each -> each.kind == Kind.MIGRATION && each.end > ts - place.walOffset());
    Promise.RESULT_MATCHES_LABEL.require(
        mayBeAhead || Collections.disjoint(catalog.subList(0, ModelServer.TABLES), later),
        () -> "the catalog at " + ts + " has a later migration");
    isCatalogPassed = !mayBeAhead;
    mayBeAhead = false;
    Map<Integer, Served> served = new HashMap<>();
    copies.forEach(
        (table, copy) -> {
          if (copy.isWhole) {
            judge(table, copy.rows, ts - place.walOffset());
            served.put(table, new Served(copy.migration, Set.copyOf(copy.rows)));
          }
        });
    inFlight.add(new InFlight(new State(ts, place, served), onDurable));
    seals++;
    servedTables += served.size();
    for (int table = 0; table < ModelServer.TABLES; table++) {
      if (!copies.containsKey(table)) {
        startCopy(table);
      }
    }
  }

  @Override
  public boolean maybeSealEarly(long ts, int commits, ResumePoint place, LongConsumer onDurable) {
    if (isCatalogPassed) {
      seal(ts, commits, place, onDurable);
      earlySeals++;
    }
    return isCatalogPassed;
  }

  @Override
  public boolean maybeSealLate(long ts, int commits, ResumePoint place, LongConsumer onDurable) {
    mayBeAhead = true;
    seal(ts, commits, place, onDurable);
    lateSeals++;
    return true;
  }

  /** As in the real one, the rows count once a later heartbeat has been sealed. */
  private void startCopy(int table) {
    Copy copy = new Copy(catalog.get(table));
    copy.rows.addAll(server.ids(each -> each.changes(table) && each.isVisible()));
    copies.put(table, copy);
    demands.add(true, Reply.of(_ -> copy.isWhole = true, _ -> copies.remove(table, copy)));
  }

  private void judge(int table, Set<Long> rows, long position) {
    Set<Long> allowed =
        server.ids(each -> each.changes(table) && each.isVisible() && each.end <= position);
    Set<Long> writes =
        server.ids(each -> each.changes(table) && each.kind == Kind.WRITE && each.end <= position);
    Set<Long> covered =
        server.ids(each -> each.changes(table) && each.isVisible() && each.confirmedAt < position);
    Promise.RESULT_MATCHES_LABEL.require(
        allowed.containsAll(rows) && rows.containsAll(writes),
        () ->
            "at %d table %d has %s, and PostgreSQL shows %s"
                .formatted(position, table, rows, allowed));
    Promise.LABEL_COVERS_TOKEN.require(
        rows.containsAll(covered),
        () ->
            "at %d table %d has %s, but tokens cover %s".formatted(position, table, rows, covered));
  }

  /** A table that is passed through owes nothing. */
  boolean showsDurably(Transaction change) {
    Served served = durable.tables.get(change.table);
    return served == null || served.rows.contains(change.id);
  }
}
