package tidemark.results;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.log.ProvenResult;

/** One of a {@link ResultStore}'s hash tables: linear probing, at most half full. */
final class ResultTable {
  private static final int MIN_SLOTS = 4;
  private static final int TURN_BITS = 2;
  private static final int MAX_TURNS = (1 << TURN_BITS) - 1;

  /**
   * Odd, so that the hand meets every slot, and large, so that it thins the table evenly. Emptying
   * neighbouring slots would leave the rest crowded.
   */
  private static final int STRIDE = 0x9E3779B9;

  /** Each slot's hash, with the turns that it has left in place of the lowest bits. */
  private int[] tags = new int[MIN_SLOTS];

  private @Nullable ProvenResult[] results = new ProvenResult[MIN_SLOTS];
  private int size;
  private int hand;

  int size() {
    return size;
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
    int slot = home(hash);
    while (results[slot] != null && !isTagged(slot, hash)) {
      slot = wrap(slot + 1);
    }
    return results[slot];
  }

  private boolean isTagged(int slot, int hash) {
    return (tags[slot] ^ hash) >>> TURN_BITS == 0;
  }

  /** Like {@link #peek}, and earns the result a turn. */
  @Nullable ProvenResult use(ResultKey key) {
    int slot = slotOf(key);
    if (results[slot] != null && (tags[slot] & MAX_TURNS) < MAX_TURNS) {
      tags[slot]++;
    }
    return results[slot];
  }

  /** Gives the result that it replaces, whose turns it inherits. */
  @Nullable ProvenResult put(ResultKey key, ProvenResult result) {
    int slot = slotOf(key);
    ProvenResult replaced = results[slot];
    results[slot] = result;
    if (replaced == null) {
      tags[slot] = (key.hashCode() & ~MAX_TURNS) | 1;
      if (++size > tags.length / 2) {
        resize(tags.length * 2);
      }
    }
    return replaced;
  }

  @Nullable ProvenResult remove(ResultKey key) {
    int slot = slotOf(key);
    return results[slot] == null ? null : removeAt(slot);
  }

  /** Moves the clock's hand, and tells whether it now points at a result. */
  boolean advanceHand() {
    hand = wrap(hand + STRIDE);
    return results[hand] != null;
  }

  /** Spares the result at the hand, for one of its turns, if it has that many. */
  boolean spareAtHand(int turnsNeeded) {
    boolean spared = (tags[hand] & MAX_TURNS) >= turnsNeeded;
    tags[hand] -= spared ? 1 : 0;
    return spared;
  }

  ProvenResult removeAtHand() {
    return removeAt(hand);
  }

  /** The key's slot, or the empty one where it would go. */
  private int slotOf(ResultKey key) {
    int hash = key.hashCode();
    for (int slot = home(hash); ; slot = wrap(slot + 1)) {
      ProvenResult result = results[slot];
      if (result == null || (isTagged(slot, hash) && key.isAnsweredBy(result))) {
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
        results[gap] = results[next];
        gap = next;
      }
    }
    results[gap] = null;
    if (--size < tags.length / 8 && tags.length > MIN_SLOTS) {
      resize(tags.length / 2);
    }
    return removed;
  }

  private void resize(int slots) {
    int[] oldTags = tags;
    @Nullable ProvenResult[] oldResults = results;
    tags = new int[slots];
    results = new ProvenResult[slots];
    for (int old = 0; old < oldTags.length; old++) {
      if (oldResults[old] != null) {
        int slot = home(oldTags[old]);
        while (results[slot] != null) {
          slot = wrap(slot + 1);
        }
        tags[slot] = oldTags[old];
        results[slot] = oldResults[old];
      }
    }
  }

  private int home(int hash) {
    return wrap(hash >>> TURN_BITS);
  }

  private int wrap(int slot) {
    return slot & (tags.length - 1);
  }
}
