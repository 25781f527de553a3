package tidemark.frontend.session;

import java.security.SecureRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import tidemark.frontend.queries.Tallies;
import tidemark.origin.Backend;

/** Opens the sessions of one event loop, and holds what they share. */
public final class Sessions {
  final Backend backend;
  final LongSupplier nanoTime;
  final LongSupplier wallMicros;
  final Schemas schemas;
  private final long nodeId;
  private long nextTransaction;
  Tallies tallies = Tallies.alone();

  public Sessions(Backend backend, LongSupplier nanoTime) {
    this(
        backend,
        nanoTime,
        () -> TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()),
        new SecureRandom());
  }

  public Sessions(
      Backend backend, LongSupplier nanoTime, LongSupplier wallMicros, RandomGenerator random) {
    this(backend, nanoTime, wallMicros, random, new Schemas());
  }

  private Sessions(
      Backend backend,
      LongSupplier nanoTime,
      LongSupplier wallMicros,
      RandomGenerator random,
      Schemas schemas) {
    this.schemas = schemas;
    this.nodeId = random.nextLong();
    this.nextTransaction = random.nextLong();
    this.backend = backend;
    this.nanoTime = nanoTime;
    this.wallMicros = wallMicros;
  }

  /** For another event loop, with the same plans. */
  public Sessions beside(Backend otherBackend) {
    return new Sessions(otherBackend, nanoTime, wallMicros, new SecureRandom(), schemas);
  }

  /** Has its statements counted for a node. Call it before any session opens. */
  public void countIn(Tallies ofLoop) {
    tallies = ofLoop;
  }

  /**
   * Opens a session.
   *
   * @param wake called when what the session waits for has come. It must not call the session
   *     before it returns, since the backend is then in the middle of its own work.
   */
  public Session open(Identity identity, Runnable wake) {
    return open(identity, wake, Courtesy.none(wake));
  }

  /** The same for a session that shares its thread with others. */
  public Session open(Identity identity, Runnable wake, Courtesy courtesy) {
    return new Session(this, identity, wake, courtesy);
  }

  public long nowNanos() {
    return nanoTime.getAsLong();
  }

  /** As unlikely to repeat as a random id, and far cheaper to make. */
  UUID newTransactionId() {
    return new UUID(nodeId, nextTransaction++);
  }
}
