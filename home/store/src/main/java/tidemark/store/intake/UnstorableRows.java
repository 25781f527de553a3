package tidemark.store.intake;

/**
 * One table's rows have failed a seal, of which nothing was stored. It may be tried without them.
 */
public final class UnstorableRows extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int primaryIndexId;

  UnstorableRows(int primaryIndexId, RuntimeException cause) {
    super("a row cannot be stored: " + cause.getMessage(), cause);
    this.primaryIndexId = primaryIndexId;
  }

  UnstorableRows(int primaryIndexId) {
    super("more of it has changed at once than home's memory holds");
    this.primaryIndexId = primaryIndexId;
  }

  public int primaryIndexId() {
    return primaryIndexId;
  }
}
