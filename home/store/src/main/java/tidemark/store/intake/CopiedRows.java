package tidemark.store.intake;

/**
 * Copied rows with their writes. Those cost more to work out than the rows did to read, so any
 * thread may do it, and with no lock held. The delta must not change afterwards.
 */
public final class CopiedRows {
  final Delta delta;
  final byte[] writes;

  public CopiedRows(Delta delta) {
    this.delta = delta;
    writes = IntakeWrites.ofCopied(delta);
  }
}
