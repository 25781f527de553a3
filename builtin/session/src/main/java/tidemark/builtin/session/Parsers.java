package tidemark.builtin.session;

/** Where long texts are parsed and planned, so that they hold up no event loop. */
public interface Parsers {
  /** A text of this size can take a few milliseconds to parse. */
  int LEAST_BYTES = 16 << 10;

  /** For a port that has no other clients to hold up. */
  Parsers INLINE = (_, work) -> work.run();

  void execute(int textBytes, Runnable work);
}
