package tidemark.postgres.catalog;

/**
 * Says when dead entries of an index may have been erased between two counts, and so hide new ones.
 *
 * <p>That takes a move of the horizon. A process works the horizon out again only once its
 * snapshots have another xmin (procarray.c), so the erasing can come long after the move.
 */
public final class Erasures {
  private String horizon = "";

  /** Of the first count that saw this horizon. */
  private long firstXmin;

  private boolean areDue;

  /** Takes a count that has followed a scan of its own, and says whether any came before it. */
  public boolean noteCount(String horizonNow, long xmin, boolean hasStrays) {
    boolean hasMoved = !horizonNow.equals(horizon);
    boolean mayHaveCome = hasMoved || areDue;
    horizon = horizonNow;
    firstXmin = hasMoved ? xmin : firstXmin;
    areDue = hasStrays && xmin <= firstXmin;
    return mayHaveCome;
  }

  /** Whether the next count may lack some of the last, though the horizon stays. */
  boolean areDue() {
    return areDue;
  }

  /** Whether a count under this horizon and xmin would be a better one to compare with. */
  public boolean callForCount(String horizonNow, long xmin) {
    return !horizonNow.equals(horizon) || (areDue && xmin > firstXmin);
  }
}
