package tidemark.store.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Keys;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.Database;
import tidemark.origin.TimestampRanges;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;

/**
 * The recorded outcomes of recent writes. Every replica keeps them, so that a new leader can answer
 * a repeat at once.
 *
 * <p>Writes are filed by the second in which they were issued, and a whole second is dropped once
 * none of its writes may run any more. Both that and expiry go by commit timestamps, which never
 * fall, so no clock can make a forgotten write run again. The tables point into the batches' own
 * bytes, which leaves the collector nothing to trace.
 */
public final class Outcomes {
  /** How far in the future a write may claim to have been issued. */
  public static final long EARLY_MICROS = Database.WRITE_LIFETIME_MICROS;

  /** How long after its commit a write might still be run, were its outcome forgotten. */
  static final long NEEDED_MICROS = EARLY_MICROS + Database.WRITE_LIFETIME_MICROS + 1;

  private static final int SECOND_MICROS = 1_000_000;
  private static final int GRACE_MICROS = 5 * SECOND_MICROS;

  private static final int ID_BYTES = 3 * Long.BYTES;

  private final Map<Long, Second> seconds = new HashMap<>();
  private long bytes;

  /** Adds an outcome to those of a batch. A null one leaves only the fact that there was one. */
  public static void append(
      ByteWriter out, Write write, long issuedTs, @Nullable WriteOutcome outcome) {
    ByteWriter encoded = new ByteWriter(32);
    if (outcome != null) {
      outcome.writeTo(encoded);
    }
    out.uuid(write.transaction()).int64(write.part()).int64(issuedTs);
    out.varLong(encoded.size()).raw(encoded.array(), 0, encoded.size());
  }

  public void addAll(byte[] batch, long closedTs) {
    for (ByteReader in = new ByteReader(batch); in.remaining() > 0; ) {
      int start = in.skip(ID_BYTES);
      long issuedTs = in.int64();
      in.skip(in.varInt());
      Second second = seconds.computeIfAbsent(issuedTs / SECOND_MICROS, _ -> new Second());
      second.add(batch, start);
      second.bytes += in.position() - start;
      bytes += in.position() - start;
      long expiryTs = issuedTs + SECOND_MICROS + Database.WRITE_LIFETIME_MICROS;
      second.keepUntilTs =
          Math.max(second.keepUntilTs, Math.max(expiryTs, closedTs) + GRACE_MICROS);
    }
  }

  /** Null if none is recorded. Throws 08007 if it was too large to record. */
  public @Nullable WriteOutcome find(Write write, long issuedTs) {
    Second second = seconds.get(issuedTs / SECOND_MICROS);
    if (second == null) {
      return null;
    }
    ByteReader in =
        second.find(new ByteWriter(ID_BYTES).uuid(write.transaction()).int64(write.part()).array());
    if (in == null) {
      return null;
    }
    in.int64();
    if (in.varInt() == 0) {
      throw new SqlException(
          SqlState.OUTCOME_UNKNOWN, "the write has run, but its result was too large to keep");
    }
    return WriteOutcome.readFrom(in);
  }

  public void expire(long closedTs) {
    for (Iterator<Second> all = seconds.values().iterator(); all.hasNext(); ) {
      Second second = all.next();
      // The leap of a restore takes no time.
      if (TimestampRanges.timeOf(second.keepUntilTs) < TimestampRanges.timeOf(closedTs)) {
        bytes -= second.bytes;
        all.remove();
      }
    }
  }

  public long bytes() {
    return bytes;
  }

  /** An open-addressed table of pairs: an id's hash, and which batch has it where. */
  private static final class Second {
    private final List<byte[]> batches = new ArrayList<>();
    private long[] slots = new long[64];
    private int size;
    long bytes;
    long keepUntilTs;

    @SuppressWarnings({"ReferenceEquality", "ArrayEquals"})
    void add(byte[] batch, int start) {
      if (batches.isEmpty() || batches.getLast() != batch) {
        batches.add(batch);
      }
      if (++size > slots.length / 3) {
        long[] old = slots;
        slots = new long[old.length * 2];
        for (int i = 0; i < old.length; i += 2) {
          if (old[i + 1] != 0) {
            insert(old[i], old[i + 1]);
          }
        }
      }
      insert(Keys.hash(batch, start, ID_BYTES), (long) batches.size() << 32 | start);
    }

    private void insert(long hash, long place) {
      int slot = firstSlot(hash);
      while (slots[slot + 1] != 0) {
        slot = (slot + 2) % slots.length;
      }
      slots[slot] = hash;
      slots[slot + 1] = place;
    }

    /** A reader that stands just after the id. */
    @Nullable ByteReader find(byte[] id) {
      long hash = Keys.hash(id, 0, ID_BYTES);
      for (int slot = firstSlot(hash); slots[slot + 1] != 0; slot = (slot + 2) % slots.length) {
        if (slots[slot] == hash) {
          byte[] batch = batches.get((int) (slots[slot + 1] >>> 32) - 1);
          int end = (int) slots[slot + 1] + ID_BYTES;
          if (Arrays.equals(batch, end - ID_BYTES, end, id, 0, ID_BYTES)) {
            return new ByteReader(batch, end, batch.length - end);
          }
        }
      }
      return null;
    }

    private int firstSlot(long hash) {
      return (int) hash & (slots.length - 2);
    }
  }
}
