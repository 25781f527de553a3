package tidemark.store.state;

/** A replica's data is not the leader's, though both have applied the same log. */
public final class DivergedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DivergedException(String message) {
    super(message);
  }
}
