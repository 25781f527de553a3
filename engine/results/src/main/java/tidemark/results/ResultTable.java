package tidemark.results;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.log.ProvenResult;

/**
 * One of a {@link ResultStore}'s hash tables: linear probing, at most half full, and of one size
 * for life. Changes take turns. A look-up takes no lock: it may miss a result that is just being
 * moved, and it compares the key of any that it finds.
 */
final class ResultTable {
  private static final int MIN_SLOTS = 4;
  private static final int TURN_BITS = 2;
  private static final int MAX_TURNS = (1 << TURN_BITS) - 1;

  /**
   * Odd, so that the hand meets every slot, and large, so that it thins the table evenly. Emptying
   * neighbouring slots would leave the rest crowded.
   */
  private static final int STRIDE = 0x9E3779B9;

  private static final VarHandle TAGS = MethodHandles.arrayElementVarHandle(int[].class);
  private static final VarHandle RESULTS =
      MethodHandles.arrayElementVarHandle(ProvenResult[].class);

  /**
   * What changes write, kept apart so that they leave the table's own cache line to the readers.
   */
  static final class Tally {
    int size;
    int hand;
  }

  /** Each slot's hash, with the turns that it has left in place of the lowest bits. */
  private final int[] tags;

  private final @Nullable ProvenResult[] results;

  /** Also the lock for changes, which passes to the table that takes this one's place. */
  final Tally tally;

  ResultTable(Tally tally) {
    this(tally, MIN_SLOTS);
  }

  private ResultTable(Tally tally, int slots) {
    this.tally = tally;
    this.tags = new int[slots];
    this.results = new ProvenResult[slots];
  }

  @Nullable ProvenResult peek(ResultKey key) {
    return results[slotOf(key)];
  }

  /** Loads the start of a hash's probe into the CPU's cache. The value means nothing. */
  int touch(int hash) {
    return tags[home(hash)] + (results[home(hash)] == null ? 0 : 1);
  }

  /** The result that is most likely to be the one with this hash. It is not loaded. */
  @Nullable ProvenResult guess(int hash) {
    for (int slot = home(hash); ; slot = wrap(slot + 1)) {
      ProvenResult result = at(slot);
      if (result == null || isTagged(tags[slot], hash)) {
        return result;
      }
    }
  }

  /** Finds a result without a lock, and earns it a turn. */
  @Nullable ProvenResult use(ResultKey key) {
    int hash = key.hashCode();
    for (int slot = home(hash); ; slot = wrap(slot + 1)) {
      ProvenResult result = at(slot);
      int tag = tags[slot];
      if (result == null) {
        return null;
      }
      if (isTagged(tag, hash) && key.isAnsweredBy(result)) {
        if ((tag & MAX_TURNS) < MAX_TURNS) {
          var _ = TAGS.compareAndSet(tags, slot, tag, tag + 1);
        }
        return result;
      }
    }
  }

  private @Nullable ProvenResult at(int slot) {
    return (ProvenResult) RESULTS.getAcquire(results, slot);
  }

  private static boolean isTagged(int tag, int hash) {
    return (tag ^ hash) >>> TURN_BITS == 0;
  }

  /** Gives the result that it replaces, whose turns it inherits. */
  @Nullable ProvenResult put(ResultKey key, ProvenResult result) {
    int slot = slotOf(key);
    ProvenResult replaced = results[slot];
    if (replaced == null) {
      tags[slot] = (key.hashCode() & ~MAX_TURNS) | 1;
      tally.size++;
    }
    RESULTS.setRelease(results, slot, result);
    return replaced;
  }

  @Nullable ProvenResult remove(ResultKey key) {
    int slot = slotOf(key);
    return results[slot] == null ? null : removeAt(slot);
  }

  /** Takes no lock, and so may miss some. */
  List<ProvenResult> endedBefore(long ts, int most) {
    List<ProvenResult> ended = new ArrayList<>();
    for (int slot = 0; slot < tags.length && ended.size() < most; slot++) {
      ProvenResult result = at(slot);
      if (result != null && result.throughTs() < ts) {
        ended.add(result);
      }
    }
    return ended;
  }

  /** Null if another has taken its place. */
  @Nullable ProvenResult removeExactly(ProvenResult result) {
    int slot = slotOf(new ResultKey(result.query(), result.call()));
    return result.equals(results[slot]) ? removeAt(slot) : null;
  }

  /** Moves the clock's hand, and tells whether it now points at a result. */
  boolean advanceHand() {
    tally.hand = wrap(tally.hand + STRIDE);
    return results[tally.hand] != null;
  }

  /** Spares the result at the hand, for one of its turns, if it has that many. */
  boolean spareAtHand(int turnsNeeded) {
    int tag = tags[tally.hand];
    boolean spared = (tag & MAX_TURNS) >= turnsNeeded;
    tags[tally.hand] = tag - (spared ? 1 : 0);
    return spared;
  }

  ProvenResult removeAtHand() {
    return removeAt(tally.hand);
  }

  /** The key's slot, or the empty one where it would go. */
  private int slotOf(ResultKey key) {
    int hash = key.hashCode();
    for (int slot = home(hash); ; slot = wrap(slot + 1)) {
      ProvenResult result = results[slot];
      if (result == null || (isTagged(tags[slot], hash) && key.isAnsweredBy(result))) {
        return slot;
      }
    }
  }

  /** Closes the gap with later entries whose probes would otherwise stop at it. */
  private ProvenResult removeAt(int slot) {
    ProvenResult removed = Objects.requireNonNull(results[slot]);
    int gap = slot;
    for (int next = wrap(gap + 1); results[next] != null; next = wrap(next + 1)) {
      if (wrap(next - home(tags[next])) >= wrap(next - gap)) {
        tags[gap] = tags[next];
        RESULTS.setRelease(results, gap, results[next]);
        gap = next;
      }
    }
    results[gap] = null;
    tally.size--;
    return removed;
  }

  /** This table, or a copy of a better size if it has grown too full or too empty. */
  ResultTable fitted() {
    if (tally.size > tags.length / 2) {
      return copy(tags.length * 2);
    }
    return tally.size < tags.length / 8 && tags.length > MIN_SLOTS ? copy(tags.length / 2) : this;
  }

  private ResultTable copy(int slots) {
    ResultTable copy = new ResultTable(tally, slots);
    for (int old = 0; old < tags.length; old++) {
      if (results[old] != null) {
        int slot = copy.home(tags[old]);
        while (copy.results[slot] != null) {
          slot = copy.wrap(slot + 1);
        }
        copy.tags[slot] = tags[old];
        copy.results[slot] = results[old];
      }
    }
    return copy;
  }

  private int home(int hash) {
    return wrap(hash >>> TURN_BITS);
  }

  private int wrap(int slot) {
    return slot & (tags.length - 1);
  }
}
