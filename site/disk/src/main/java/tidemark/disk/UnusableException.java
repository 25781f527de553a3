package tidemark.disk;

/** What is on the disk must be discarded, though the disk itself works. */
final class UnusableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnusableException(String reason) {
    super(reason);
  }
}
