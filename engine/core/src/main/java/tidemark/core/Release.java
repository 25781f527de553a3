package tidemark.core;

/** What all nodes of a cluster must have in common. */
public final class Release {
  /** Of all that nodes say to each other, on any port. Those of two versions refuse each other. */
  public static final int PROTOCOL_VERSION = 9;

  private Release() {}
}
