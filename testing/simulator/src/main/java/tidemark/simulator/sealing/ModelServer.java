package tidemark.simulator.sealing;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.stream.Anchor;

/**
 * What matters of PostgreSQL to a seal. A transaction gets its id, enters the WAL and becomes
 * visible in three separate steps, so the three orders differ. A table is the set of transactions
 * that have changed it.
 */
final class ModelServer {
  static final int TABLES = 3;
  private static final int MAX_UNFINISHED = 6;
  private static final long FIRST_POSITION = 1_000;

  enum Kind {
    WRITE,
    /** Changes a table's rows under an exclusive lock, and is not streamed. */
    MIGRATION,
    /** Changes only the catalog, and is not streamed. */
    GRANT,
    /** A heartbeat, or another role's imitation of one. */
    MESSAGE
  }

  static final class Transaction {
    /** Never used again, whatever the server forgets. It also serves as the commit's time. */
    final long id;

    final long xid;
    final Kind kind;
    final int table;
    final long mark;
    long start;
    long end;

    /** Where the WAL stood when it became visible, which its client takes for a token; or 0. */
    long confirmedAt;

    Transaction(long id, long xid, Kind kind, int table, long mark) {
      this.id = id;
      this.xid = xid;
      this.kind = kind;
      this.table = table;
      this.mark = mark;
    }

    boolean changes(int which) {
      return table == which && (kind == Kind.WRITE || kind == Kind.MIGRATION);
    }

    boolean isVisible() {
      return confirmedAt != 0;
    }

    Anchor anchor() {
      return new Anchor(start, (int) xid, id);
    }
  }

  final List<Transaction> wal = new ArrayList<>();
  private final List<Transaction> unfinished = new ArrayList<>();
  private final RandomGenerator random;
  private final long firstXid;
  private long lastId;
  private long nextXid;
  private long lastFinishedXid;
  private @Nullable Long slotPosition;

  ModelServer(RandomGenerator random) {
    this.random = random;
    // Streamed ids have 32 bits, and these soon wrap.
    firstXid = (random.nextLong(1, 4) << 31) - random.nextInt(300);
    nextXid = firstXid;
    lastFinishedXid = firstXid - 1;
  }

  long position() {
    return wal.isEmpty() ? FIRST_POSITION : wal.getLast().end;
  }

  /** Null if it would have to wait for a lock. */
  @Nullable Transaction begin(Kind kind, int table, long mark) {
    boolean waits =
        (kind == Kind.WRITE || kind == Kind.MIGRATION)
            && unfinished.stream()
                .anyMatch(
                    other ->
                        other.changes(table)
                            && (kind == Kind.MIGRATION || other.kind == Kind.MIGRATION));
    return waits || unfinished.size() >= MAX_UNFINISHED ? null : enter(kind, table, mark);
  }

  private Transaction enter(Kind kind, int table, long mark) {
    unfinished.add(new Transaction(++lastId, nextXid++, kind, table, mark));
    return unfinished.getLast();
  }

  Transaction beginHeartbeat(long mark) {
    return enter(Kind.MESSAGE, 0, mark);
  }

  void advanceAny() {
    if (!unfinished.isEmpty()) {
      advance(unfinished.get(random.nextInt(unfinished.size())));
    }
  }

  /** Commits it, or if that has been done makes it visible. */
  void advance(Transaction transaction) {
    if (transaction.end == 0) {
      transaction.start = position();
      // Few sizes, so that a server that has gone back often uses a position again.
      transaction.end = transaction.start + 8L * random.nextInt(1, 3);
      wal.add(transaction);
    } else if (unfinished.remove(transaction)) {
      transaction.confirmedAt = position();
      lastFinishedXid = Math.max(lastFinishedXid, transaction.xid);
    }
  }

  Snapshot snapshot() {
    return new Snapshot(
        lastFinishedXid + 1,
        unfinished.stream()
            .map(each -> each.xid)
            .filter(xid -> xid < lastFinishedXid)
            .collect(Collectors.toSet()));
  }

  Set<Long> ids(Predicate<Transaction> test) {
    return wal.stream().filter(test).map(each -> each.id).collect(Collectors.toSet());
  }

  /** Each table's last visible migration, and then the last visible grant. */
  List<Long> catalog() {
    long[] last = new long[TABLES + 1];
    for (Transaction each : wal) {
      if (each.isVisible() && (each.kind == Kind.MIGRATION || each.kind == Kind.GRANT)) {
        int at = each.kind == Kind.GRANT ? TABLES : each.table;
        last[at] = each.kind == Kind.GRANT ? last[at] + each.id : each.id;
      }
    }
    return IntStream.rangeClosed(0, TABLES).mapToObj(at -> last[at]).toList();
  }

  Slot.@Nullable State slot() {
    return slotPosition == null ? null : new Slot.State(true, slotPosition, 0, "");
  }

  /** Making a slot waits for the open transactions. */
  void makeSlot() {
    while (!unfinished.isEmpty()) {
      advanceAny();
    }
    slotPosition = position();
  }

  void dropSlot() {
    slotPosition = null;
  }

  void confirm(long position) {
    slotPosition = slotPosition == null ? null : Math.max(slotPosition, position);
  }

  /** The slot may be saved late, and so go back. */
  void crash() {
    List.copyOf(unfinished).stream().filter(each -> each.end != 0).forEach(this::advance);
    unfinished.clear();
    lastFinishedXid = nextXid - 1;
    if (slotPosition != null) {
      slotPosition = Math.max(FIRST_POSITION, slotPosition - random.nextInt(100));
    }
  }

  /** A restore, or a failover to a standby that lagged. The slot goes back with the rest. */
  void goBack(int commits) {
    crash();
    wal.subList(Math.max(0, wal.size() - commits), wal.size()).clear();
    wal.forEach(each -> each.confirmedAt = Math.min(each.confirmedAt, position()));
    nextXid = wal.stream().mapToLong(each -> each.xid + 1).max().orElse(firstXid);
    lastFinishedXid = nextXid - 1;
    slotPosition = slotPosition == null ? null : Math.min(slotPosition, position());
  }
}
