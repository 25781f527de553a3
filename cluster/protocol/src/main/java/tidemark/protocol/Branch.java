package tidemark.protocol;

import java.util.UUID;
import tidemark.origin.Epochs;

/**
 * The one log from which all that a cache holds has come. It belongs to the cache's thread.
 *
 * <p>Between nodes, every timestamp travels with an epoch. Within a cache it has the branch's name
 * as its history instead, which stays the same from one leader to the next. What cannot be shown to
 * lie on the branch keeps its epoch's id, and so counts as another history's.
 */
public final class Branch {
  /** How many epochs a message names, so that it can be the first news of a new leader. */
  public static final int TOLD_EPOCHS = 3;

  private final UUID name;
  private volatile Epochs epochs;

  /** The highest timestamp that has been let in. Results and rows may be ahead of the log. */
  private long highestTs;

  /** The name must be no epoch's id, and no other branch's in this process. */
  public Branch(UUID name, Epochs epochs, long ts) {
    this.name = name;
    this.epochs = epochs;
    highestTs = ts;
  }

  /** That of a node which holds nothing. It lets nothing in. */
  public static Branch none() {
    return new Branch(Floor.NO_HISTORY, Epochs.NONE, 0);
  }

  public UUID name() {
    return name;
  }

  /** Any thread may ask. */
  public Epochs epochs() {
    return epochs;
  }

  /** Goes on into the epochs of another node, if its log has all that has been let in here. */
  public void learn(Epochs told) {
    if (told.has(epochs.current(), highestTs)) {
      epochs = epochs.continuedBy(told);
    }
  }

  /** Whether a point lies on the branch. If so, no log without it will do from now on. */
  public boolean admits(UUID epoch, long ts) {
    boolean isOnBranch = epochs.has(epoch, ts);
    if (isOnBranch) {
      highestTs = Math.max(highestTs, ts);
    }
    return isOnBranch;
  }

  /** The same for a timestamp of a node that has told its epochs. */
  public boolean admits(Epochs told, long ts) {
    learn(told);
    return admits(told.current(), ts);
  }

  /** The history, within this cache, of rows that have come with an epoch. */
  public UUID historyOf(UUID epoch, long ts) {
    return admits(epoch, ts) ? name : epoch;
  }

  /** The same for a bound, which brings nothing that is kept. */
  public UUID historyOfBound(UUID epoch, long ts) {
    return epochs.has(epoch, ts) ? name : epoch;
  }

  /** What another node is told in place of a history. */
  public UUID epochOf(UUID history) {
    return history.equals(name) ? epochs.current() : history;
  }
}
