package tidemark.builtin.database.recovery;

import tidemark.store.state.Milestone;

/** What {@link Recovery} needs from the replica that it speaks for. Any thread may call it. */
public interface OwnReplica {
  /** Above which its restore asked the new history to start. */
  long aboveTs();

  long appliedIndex();

  /** The latest that it is known to have applied, in this run or an earlier one. */
  Milestone milestone();

  /** Whether its log surely does not have that entry. It may read the disk. */
  boolean lacks(Milestone milestone);

  /** Whether it leads, and no longer listens for caches that have seen more. */
  boolean isServing();

  /** Another replica has said that it {@link #isServing}. */
  void onServing(String other);

  /** All the others have started, and none of them has caught up since. */
  void onOthersStarted();
}
