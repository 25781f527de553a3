package tidemark.store.intake;

/**
 * Copied rows with their writes. Those cost more to work out than the rows did to read, so any
 * thread may do it, and with no lock held. The delta must not change afterwards.
 */
public final class CopiedRows {
  final Delta delta;
  final byte[] writes;

  public CopiedRows(Delta delta) {
    this(delta, IntakeWrites.ofCopied(delta, /* isPrimaryOnly= */ false));
  }

  CopiedRows(Delta delta, byte[] writes) {
    this.delta = delta;
    this.writes = writes;
  }

  /** Their entries in the other indexes must follow, from a {@link RowSorter}. */
  public static CopiedRows inPrimaryIndex(Delta delta) {
    return new CopiedRows(delta, IntakeWrites.ofCopied(delta, /* isPrimaryOnly= */ true));
  }
}
