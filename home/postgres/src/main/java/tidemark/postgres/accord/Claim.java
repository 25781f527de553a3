package tidemark.postgres.accord;

/**
 * The offset that a home node proposes, or uses, for one run of a server.
 *
 * @param server when that run started, in seconds since 1970 with six decimals
 */
public record Claim(String server, long offset) {

  public static final Claim NONE = new Claim("", 0);

  /** 0 for another server. */
  public long offsetOn(String other) {
    return server.equals(other) ? offset : 0;
  }
}
