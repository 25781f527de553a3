package tidemark.frontend.uplink;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.origin.PendingWrites;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Table;
import tidemark.sql.imprint.Backlog;
import tidemark.sql.imprint.Imprint;

/**
 * Covers one role's latest writes. An application that knows nothing of tokens writes on one
 * connection of its pool and reads on another, before the log can have come. The writes are kept by
 * table and with their imprints, so that only the reads that they can affect have to wait. Tables
 * go by their bare names, since one may enter the site's catalog just after it was written to.
 * Thread-safe.
 */
public final class SharedToken {
  /** By then the bound on staleness covers the write, which PostgreSQL may even have lost. */
  private static final long USEFUL_NANOS = 3 * Scheduler.SECONDS;

  /** Tables that share a slot only wait for each other. */
  private static final int TABLE_SLOTS = 1_024;

  private static final int EVERY_TABLE = TABLE_SLOTS;
  private static final int ANY_TABLE = TABLE_SLOTS + 1;

  /**
   * @param wholeTs covers the writes that are not listed
   */
  private record Slot(long wholeTs, @Nullable Backlog listed, long atNanos) {
    static final Slot EMPTY = new Slot(0, null, 0);

    Slot with(long ts, Imprint write, long nowNanos) {
      Backlog more = listed == null ? new Backlog(ts, write) : listed.with(ts, write);
      return new Slot(Math.max(wholeTs, more.forgottenTs()), more, nowNanos);
    }
  }

  /** The site's other nodes. */
  interface Neighbours {
    /**
     * Gives false if there are none. Otherwise another thread runs {@code onHeard} once they have
     * noted it, or have had their time to.
     */
    boolean tell(Committed write, Runnable onHeard);
  }

  private final AtomicReferenceArray<@Nullable Slot> slots =
      new AtomicReferenceArray<>(ANY_TABLE + 1);
  private final Neighbours neighbours;
  private final LongUnaryOperator siteFloor;

  SharedToken(Neighbours neighbours, LongUnaryOperator siteFloor) {
    this.siteFloor = siteFloor;
    this.neighbours = neighbours;
  }

  /** Notes a write that was made through this node, and {@linkplain Neighbours#tell tells}. */
  public boolean share(Committed write, long nowNanos, Runnable onHeard) {
    note(write, nowNanos);
    return neighbours.tell(write, onHeard);
  }

  void note(Committed write, long nowNanos) {
    if (write.wholeTables() == null) {
      raise(EVERY_TABLE, write.token(), nowNanos);
    } else {
      write.wholeTables().forEach(name -> raise(slotOf(name), write.token(), nowNanos));
    }
    for (Imprint imprint : write.imprints()) {
      slots.updateAndGet(
          slotOf(imprint.table().name()),
          old -> useful(old, nowNanos).with(write.token(), imprint, nowNanos));
    }
    raise(ANY_TABLE, write.token(), nowNanos);
  }

  private void raise(int slot, long token, long nowNanos) {
    slots.updateAndGet(
        slot,
        old -> {
          Slot kept = useful(old, nowNanos);
          return new Slot(Math.max(token, kept.wholeTs), kept.listed, nowNanos);
        });
  }

  /** What every statement has to reflect; 0 if nothing. */
  public long forAll(long nowNanos) {
    return Math.max(
        siteFloor.applyAsLong(nowNanos), useful(slots.get(EVERY_TABLE), nowNanos).wholeTs);
  }

  /** What covers every write; 0 if there has been none lately. */
  long forAny(long nowNanos) {
    return useful(slots.get(ANY_TABLE), nowNanos).wholeTs;
  }

  /**
   * What a read has to reflect besides {@link #forAll}.
   *
   * @param tables the ids of their primary indexes in the catalog; null if they are not known
   * @param isInLog whether the node's log has reached a timestamp
   */
  public PendingWrites forTables(
      @Nullable List<Integer> tables, Catalog catalog, LongPredicate isInLog, long nowNanos) {
    long anyTs = forAny(nowNanos);
    if (anyTs == 0) {
      return PendingWrites.NONE;
    }
    if (tables == null || isInLog.test(anyTs)) {
      return new PendingWrites(anyTs, List.of());
    }
    long coveredTs = 0;
    List<Backlog> pending = new ArrayList<>(0);
    for (int id : tables) {
      Table table = catalog.tableOfIndex(id);
      Slot slot = useful(slots.get(table == null ? ANY_TABLE : slotOf(table.name())), nowNanos);
      coveredTs = Math.max(coveredTs, slot.wholeTs);
      Backlog listed = slot.listed;
      if (listed != null && listed.highestTs() > coveredTs) {
        if (isInLog.test(listed.highestTs())) {
          coveredTs = listed.highestTs();
        } else {
          pending.add(listed);
        }
      }
    }
    return new PendingWrites(coveredTs, pending);
  }

  /** The same for a bare name as for the catalog's, which may have a schema and quotes. */
  private static int slotOf(String name) {
    int hash = 0;
    for (int i = name.lastIndexOf('.') + 1; i < name.length(); i++) {
      hash = name.charAt(i) == '"' ? hash : 31 * hash + name.charAt(i);
    }
    return (hash ^ hash >>> 10) & (TABLE_SLOTS - 1);
  }

  private static Slot useful(@Nullable Slot slot, long nowNanos) {
    return slot != null && nowNanos - slot.atNanos < USEFUL_NANOS ? slot : Slot.EMPTY;
  }
}
