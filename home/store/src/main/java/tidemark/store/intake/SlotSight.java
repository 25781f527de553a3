package tidemark.store.intake;

/**
 * What one look has shown of the upstream's slot, which only one node can read at a time.
 *
 * @param position how far its readers have confirmed it
 */
public record SlotSight(Holder holder, long position) {
  public static final SlotSight UNKNOWN = new SlotSight(Holder.UNKNOWN, 0);

  /** Who is reading it. */
  public enum Holder {
    /** Also if there is no slot. */
    NOBODY,
    THIS_NODE,
    ANOTHER,
    /** The upstream did not answer. */
    UNKNOWN
  }
}
