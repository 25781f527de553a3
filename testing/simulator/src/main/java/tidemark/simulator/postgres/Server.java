package tidemark.simulator.postgres;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.Snapshot;
import tidemark.sql.catalog.Origin;
import tidemark.testkit.SimNode;

/** One run of one server. A commit enters its WAL, and becomes visible a little later. */
final class Server {
  enum Role {
    PRIMARY,
    STANDBY,

    /** A primary whose synchronous standby has taken over. It answers, but confirms no commit. */
    DEPOSED,

    STOPPED,

    /** Its machine has lost power, so it does not even refuse. */
    SILENT
  }

  /** The server process of one connection. */
  interface Worker {
    SimNode client();

    default String name() {
      return "";
    }

    /** Whether a migration of the table would have to wait for it. */
    boolean locks(long table);

    /** What its open transaction has done. */
    default List<Edit> edits() {
      return List.of();
    }

    /** Ends it. Its client learns of that after a delay. */
    void end(long delayNanos);

    default void onNotification(int write) {}
  }

  /** The place for one cluster's slot. */
  static final class Slot {
    /** Stands for its holder's process id. */
    final int number;

    /** Null if there is no slot. */
    @Nullable Long position;

    @Nullable Worker holder;
    String holderName = "";

    Slot(int number) {
      this.number = number;
    }

    void evictHolder() {
      if (holder != null) {
        holder.end(0);
      }
    }
  }

  private record Waiter(int commits, Runnable then) {}

  final Postgres postgres;
  final long startMicros;
  final List<Commit> wal;
  final Processors processors;
  final Set<Worker> processes = new LinkedHashSet<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  Role role;

  /** 0 until a standby is promoted. */
  long timeline;

  /** The comment on the publication, which only an adoption writes here. */
  String seat = "";

  int visibleCount;

  final Map<String, Slot> slots = new TreeMap<>();

  Server(Postgres postgres, Role role, long timeline, List<Commit> wal, long startMicros) {
    this.postgres = postgres;
    this.role = role;
    this.timeline = timeline;
    this.wal = new ArrayList<>(wal);
    visibleCount = wal.size();
    this.startMicros = startMicros;
    processors = new Processors(postgres.world, postgres.shape.cores());
  }

  boolean answers() {
    return role != Role.STOPPED && role != Role.SILENT;
  }

  /** Tells this run from any other. */
  String run() {
    return BigDecimal.valueOf(startMicros, 6).toPlainString();
  }

  Commit visible() {
    return wal.get(visibleCount - 1);
  }

  Snapshot snapshot() {
    return new Snapshot(visible().xid + Commit.XID_STEP, Set.of());
  }

  long position() {
    return wal.getLast().end();
  }

  String printedPosition() {
    return Origin.formatPosition(position());
  }

  /** A migration holds its locks until it is visible. */
  boolean isMigrating() {
    return wal.getLast().contents.catalogVersion() != visible().contents.catalogVersion();
  }

  boolean isLocked(long table) {
    return processes.stream().anyMatch(process -> process.locks(table));
  }

  /**
   * Whether the locks on a row let a statement change it now. Updates may overlap, but the removal
   * of a row overlaps with no other transaction's write to it, since a probe relies on its lock.
   *
   * @param own what the statement's transaction has done
   */
  @SuppressWarnings("ReferenceEquality") // Each connection has a list of its own.
  boolean isFree(String table, int key, boolean removes, List<Edit> own) {
    return processes.stream()
        .map(Worker::edits)
        .filter(edits -> edits != own)
        .flatMap(List::stream)
        .filter(edit -> edit.table().equals(table) && edit.key() == key)
        .noneMatch(edit -> removes || edit.kind() == Edit.Kind.DELETE);
  }

  /** Whether a commit that is not yet visible has changed a row, and so still has its lock. */
  boolean isCommitting(String table, int key) {
    return !Objects.equals(
        visible().contents.table(table).rows.get(key),
        wal.getLast().contents.table(table).rows.get(key));
  }

  /** Gives a transaction to fill in and {@link #commit} in the same instant. */
  Commit begin() {
    return wal.getLast().next();
  }

  void commit(Commit commit, Runnable onVisible) {
    commit.micros = postgres.micros();
    wal.add(commit);
    afterCommitsSoFar(onVisible);
    int count = wal.size();
    postgres.world.after(postgres.commitNanos(), () -> show(count));
  }

  void afterCommitsSoFar(Runnable then) {
    if (visibleCount == wal.size()) {
      then.run();
    } else {
      waiters.add(new Waiter(wal.size(), then));
    }
  }

  private void show(int count) {
    while (role == Role.PRIMARY && visibleCount < count) {
      Commit commit = wal.get(visibleCount++);
      postgres.history.onVisible(commit, postgres.world.nowNanos());
      if (commit.notifies) {
        List.copyOf(processes).forEach(process -> process.onNotification(commit.writes.getFirst()));
      }
      while (!waiters.isEmpty() && waiters.peek().commits <= visibleCount) {
        waiters.remove().then.run();
      }
    }
  }

  Slot slot(String name) {
    int number = slots.size() + 1;
    return slots.computeIfAbsent(name, _ -> new Slot(number));
  }

  void endProcesses(long delayNanos) {
    List.copyOf(processes).forEach(process -> process.end(delayNanos));
  }
}
