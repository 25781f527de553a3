package tidemark.e2e.postgres;

import java.io.IOException;
import java.sql.SQLException;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;

/**
 * Holds back a site's log or its proofs, so that a test makes a stale read and does not race for
 * one. Statements still go home. Closing the gate releases everything.
 *
 * <p>The site keeps its promises behind a gate. So it answers stale for only 2 s after the first
 * commit that it lacks, or after its last proof, and then asks home. A test should connect, prepare
 * and {@link Fronted#awaitCached} before that commit, and read straight after it. A site that has
 * the log again may still give an older result within those 2 s, unless the read has a token.
 *
 * <p>A gate holds the whole site, so tests that share a cluster must take turns.
 */
final class Gate implements AutoCloseable {
  private final Fronted fronted;
  private final DevCluster cluster;
  private final String site;

  Gate(Fronted fronted, String site) {
    this.fronted = fronted;
    this.cluster = fronted.cluster();
    this.site = site;
  }

  /**
   * Returns once the site has every commit so far, and will get no later one. No read so far counts
   * as having missed those.
   */
  Gate holdLog() throws IOException, InterruptedException, SQLException {
    fronted.awaitProof(site);
    cluster.awaitLog(site, fronted.position());
    cluster.fault("stall", site);
    return this;
  }

  /** As {@link #holdLog}, but the early changes go on, if the site has lately written. */
  Gate holdSeals() throws IOException, InterruptedException, SQLException {
    fronted.awaitProof(site);
    cluster.awaitLog(site, fronted.position());
    cluster.fault("stall-seals", site);
    return this;
  }

  void awaitEarlyChanges(long token) throws InterruptedException {
    Eventually.expect(
        "the early changes up to " + token,
        () -> cluster.metric(Fronted.FAR, "tidemark_early_watermark") >= (double) token);
  }

  /**
   * A token for every commit so far, which covers no later one. Commits that share a seal reach a
   * site together, so a test calls this between two that it wants to release apart.
   */
  long seal() throws InterruptedException, SQLException {
    long token = fronted.position();
    cluster.awaitLog("home", token);
    return token;
  }

  /** Returns once the site has the log up to the token. The rest stays held. */
  void releaseLogTo(long token) throws IOException, InterruptedException {
    cluster.fault("release-to", site, Long.toString(token));
    cluster.awaitLog(site, token);
  }

  /** Returns once the site has every commit so far, with a token for them. */
  long releaseLog() throws IOException, InterruptedException, SQLException {
    cluster.fault("release", site);
    long token = fronted.position();
    cluster.awaitLog(site, token);
    return token;
  }

  /** Home answers no probe from now on. An answer that is already on its way still arrives. */
  Gate holdProofs() throws IOException {
    cluster.fault("stall-proofs", site);
    return this;
  }

  /** Home answers the next probe. {@link Fronted#awaitCached} waits for the effect. */
  void releaseProofs() throws IOException {
    cluster.fault("release-proofs", site);
  }

  @Override
  public void close() throws IOException, InterruptedException, SQLException {
    releaseProofs();
    releaseLog();
  }
}
