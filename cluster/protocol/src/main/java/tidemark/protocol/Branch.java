package tidemark.protocol;

import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import tidemark.origin.Epochs;
import tidemark.origin.Lineage;
import tidemark.origin.LogMark;

/**
 * The one log from which all that a cache holds has come. It belongs to the cache's thread.
 *
 * <p>Between nodes, every timestamp travels with an epoch. Within a cache it has the branch's name
 * as its history instead, which stays the same from one leader to the next. What cannot be shown to
 * lie on the branch keeps its epoch's id, and so counts as another history's.
 */
public final class Branch implements Lineage {
  /** How many epochs a message names, so that it can be the first news of a new leader. */
  public static final int TOLD_EPOCHS = 3;

  /** The history of what has the branch's epoch, but clashes with its {@link Chain}. */
  private static final UUID OTHER_LOG = new UUID(-1, -1);

  private final UUID name;
  private final UncheckedMarks unchecked;
  private final Chain chain = new Chain();
  private volatile Epochs epochs;

  /** The highest timestamp that has been let in. Results and rows may be ahead of the log. */
  private long highestTs;

  /** The name must be no epoch's id, and no other branch's in this process. */
  public Branch(UUID name, Epochs epochs, long ts, LongSupplier probeClock) {
    this.name = name;
    this.epochs = epochs.reaching(LogMark.NONE);
    highestTs = ts;
    unchecked = new UncheckedMarks(probeClock);
    learn(epochs);
  }

  /** That of a node which holds nothing. It lets nothing in. */
  public static Branch none() {
    return new Branch(Floor.NO_HISTORY, Epochs.NONE, 0, () -> 0);
  }

  public UUID name() {
    return name;
  }

  /** Any thread may ask. */
  @Override
  public Epochs epochs() {
    return epochs;
  }

  public UncheckedMarks unchecked() {
    return unchecked;
  }

  @Override
  public List<LogMark> marks() {
    return unchecked.all();
  }

  @Override
  public void check(List<LogMark> marks, Consumer<Boolean> verdict) {
    unchecked.ask(marks, verdict);
  }

  /** Goes on into the epochs of another node, if its log has all that has been let in here. */
  public void learn(Epochs told) {
    if (told.has(epochs.current(), highestTs)) {
      epochs = epochs.continuedBy(told).reaching(unchecked.newest());
    }
    LogMark mark = told.mark();
    if (mark.ts() > unchecked.newest().ts() && admits(mark.epoch(), mark.ts())) {
      unchecked.onNewest(mark);
      epochs = epochs.reaching(mark);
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

  /** The same for a piece of the log, which may be of another log in the same epoch. */
  public boolean admits(Epochs told, long closedTs, List<Chain.Link> links) {
    return admits(told, closedTs) && takeIn(links);
  }

  /** The history, within this cache, of rows that have come with an epoch and their links. */
  public UUID historyOf(UUID epoch, long ts, List<Chain.Link> links) {
    if (!admits(epoch, ts)) {
      return epoch;
    }
    return takeIn(links) ? name : OTHER_LOG;
  }

  /** Only home can say which of two logs is its own, so a clash is put to it. */
  private boolean takeIn(List<Chain.Link> links) {
    for (Chain.Link link : links) {
      Chain.Link known = chain.clashWith(link);
      if (known != null) {
        unchecked.doubt(new LogMark(epochs.idAt(known.ts()), known.ts(), known.checksum()));
        return false;
      }
    }
    links.forEach(chain::add);
    return true;
  }

  /** Those that go with a piece of the log which it passes on. */
  public List<Chain.Link> linksOf(long afterTs, long closedTs) {
    return chain.linksOf(afterTs, closedTs);
  }

  /** Those that go with rows which it passes on. Another history's keep those that they had. */
  List<Chain.Link> linksAt(UUID history, LongStream timestamps, List<Chain.Link> theirOwn) {
    return history.equals(name) ? chain.linksAt(timestamps) : theirOwn;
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
