package tidemark.check.run;

import java.util.Locale;

/** What the nemesis can do to a {@code dev} cluster: an action and the nodes that it hits. */
public enum FaultKind {
  KILL_CACHE(Action.KILL, Target.CACHE),
  WIPE_CACHE(Action.WIPE, Target.CACHE),
  DAMAGE_DISK(Action.DAMAGE, Target.CACHE),
  SWAP_DISK(Action.SWAP, Target.CACHE),
  TEAR_DISK(Action.TEAR, Target.CACHE),
  FILL_DISK(Action.FILL_DISK, Target.CACHE),
  SLOW_DISK(Action.SLOW_DISK, Target.CACHE),
  STOP_CACHE(Action.STOP, Target.CACHE),
  PAUSE_CACHE(Action.PAUSE, Target.CACHE),
  CUT_CACHE(Action.CUT_NODE, Target.CACHE),
  KILL_RELAY(Action.KILL, Target.RELAY),
  PAUSE_RELAY(Action.PAUSE, Target.RELAY),
  CUT_RELAY(Action.CUT_NODE, Target.RELAY),
  KILL_SITE(Action.KILL, Target.SITE),
  ADD_CACHE(Action.ADD, Target.SITE),
  CUT_SITE(Action.CUT_SITE, Target.SITE),
  SLOW_PARTITION(Action.SLOW, Target.SITE),
  LAG_PARTITION(Action.LAG, Target.SITE),
  STALL_LOG(Action.STALL, Target.SITE),
  KILL_LEADER(Action.KILL, Target.LEADER),
  STOP_LEADER(Action.STOP, Target.LEADER),
  PAUSE_LEADER(Action.PAUSE, Target.LEADER),
  CUT_LEADER(Action.CUT_NODE, Target.LEADER),
  WIPE_LEADER(Action.WIPE, Target.LEADER),
  KILL_FOLLOWER(Action.KILL, Target.FOLLOWER),
  PAUSE_FOLLOWER(Action.PAUSE, Target.FOLLOWER),
  CUT_FOLLOWER(Action.CUT_NODE, Target.FOLLOWER),
  WIPE_FOLLOWER(Action.WIPE, Target.FOLLOWER),
  KILL_DATABASE(Action.KILL, Target.REPLICAS);

  enum Action {
    KILL,
    WIPE,
    DAMAGE,
    SWAP,
    TEAR,
    FILL_DISK,
    SLOW_DISK,
    STOP,
    PAUSE,
    CUT_NODE,
    ADD,
    CUT_SITE,
    SLOW,
    LAG,
    STALL
  }

  enum Target {
    CACHE,
    RELAY,
    SITE,
    LEADER,
    FOLLOWER,
    REPLICAS
  }

  /** Faults of different lanes may be in force together. */
  enum Lane {
    CACHES,
    LINKS,
    DATABASE
  }

  final Action action;
  final Target target;

  FaultKind(Action action, Target target) {
    this.action = action;
    this.target = target;
  }

  Lane lane() {
    return switch (action) {
      case CUT_SITE, SLOW, LAG, STALL -> Lane.LINKS;
      default ->
          switch (target) {
            case CACHE, RELAY, SITE -> Lane.CACHES;
            case LEADER, FOLLOWER, REPLICAS -> Lane.DATABASE;
          };
    };
  }

  /** A lone replica has no follower, and wiping it would lose the data by design. */
  boolean needsReplicas() {
    return target == Target.FOLLOWER || this == WIPE_LEADER;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
