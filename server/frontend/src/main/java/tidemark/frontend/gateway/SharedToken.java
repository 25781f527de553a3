package tidemark.frontend.gateway;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;

/**
 * Covers one role's latest writes through this node. An application that knows nothing of tokens
 * writes on one connection of its pool and reads on another, before the log can have come. It is
 * kept by table, so that reads of other tables need not wait. Thread-safe.
 */
public final class SharedToken {
  /** By then the bound on staleness covers the write, which PostgreSQL may even have lost. */
  private static final long USEFUL_NANOS = 3 * Scheduler.SECONDS;

  /** Tables that share a slot only wait for each other. */
  private static final int TABLE_SLOTS = 1_024;

  private static final int EVERY_TABLE = TABLE_SLOTS;
  private static final int ANY_TABLE = TABLE_SLOTS + 1;

  private record Written(long token, long atNanos) {}

  private final AtomicReferenceArray<@Nullable Written> slots =
      new AtomicReferenceArray<>(ANY_TABLE + 1);

  /**
   * Notes a write.
   *
   * @param tables the ids of their primary indexes; null if it may have changed anything
   */
  public void raise(@Nullable Collection<Integer> tables, long token, long nowNanos) {
    if (tables == null) {
      raise(EVERY_TABLE, token, nowNanos);
    } else {
      tables.forEach(table -> raise(table & (TABLE_SLOTS - 1), token, nowNanos));
    }
    raise(ANY_TABLE, token, nowNanos);
  }

  private void raise(int slot, long token, long nowNanos) {
    slots.updateAndGet(slot, old -> new Written(Math.max(token, valueOf(old, nowNanos)), nowNanos));
  }

  /** What every statement has to reflect; 0 if nothing. */
  public long forAll(long nowNanos) {
    return valueOf(slots.get(EVERY_TABLE), nowNanos);
  }

  /**
   * What a read of these tables has to reflect besides. Null stands for tables that are unknown.
   */
  public long forTables(@Nullable List<Integer> tables, long nowNanos) {
    long any = valueOf(slots.get(ANY_TABLE), nowNanos);
    if (any == 0 || tables == null) {
      return any;
    }
    long token = 0;
    for (int table : tables) {
      token = Math.max(token, valueOf(slots.get(table & (TABLE_SLOTS - 1)), nowNanos));
    }
    return token;
  }

  private static long valueOf(@Nullable Written written, long nowNanos) {
    return written != null && nowNanos - written.atNanos < USEFUL_NANOS ? written.token : 0;
  }
}
