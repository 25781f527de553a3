package tidemark.store.election;

/**
 * How long another home node may be silent before it counts as gone. That follows the silences from
 * which the others have lately come back. So calm nodes replace a frozen leader quickly, and busy
 * ones do not take each other for dead. See journal/changing-the-leader.md.
 */
final class Patience {
  private static final int LEAST_TICKS = 6;
  static final int MOST_TICKS = 5 * Peers.TICKS_A_SECOND;

  /** Nodes that have only just met have yet to show that they are calm. */
  private static final int FIRST_TICKS = 12;

  private static final int MARGIN = 3;

  /** Load brings many silences. A lone one may be an outage, so it counts for no more than this. */
  private static final int MOST_GROWTH = 2;

  /** The most lasts for some minutes, since the work that held up one leader awaits the next. */
  private static final double LOST_EACH_TICK = 0.025;

  private double ticks = FIRST_TICKS;

  void onTick() {
    ticks = Math.max(LEAST_TICKS, ticks - LOST_EACH_TICK);
  }

  /** A node has spoken again after so long. */
  void onSilenceEnded(long silentTicks) {
    double most = Math.min(MOST_GROWTH * ticks, MOST_TICKS);
    ticks = Math.clamp((double) (MARGIN * silentTicks), ticks, most);
  }

  int ticks() {
    return (int) Math.round(ticks);
  }
}
