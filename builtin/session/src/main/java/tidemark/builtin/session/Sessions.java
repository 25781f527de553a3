package tidemark.builtin.session;

import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import tidemark.origin.Backend;
import tidemark.session.base.ClientSession;
import tidemark.session.queries.Tallies;
import tidemark.session.requests.LoopShare;
import tidemark.session.state.State;

/** Opens the built-in database's sessions of one event loop, and holds what they share. */
public final class Sessions extends LoopShare {
  final LongSupplier nanoTime;
  final LongSupplier wallMicros;
  final Schemas schemas;
  private final RandomGenerator random;
  private final long nodeId;
  private long nextTransaction;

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
    super(backend, Tallies.alone());
    this.schemas = schemas;
    this.random = random;
    this.nodeId = random.nextLong();
    this.nextTransaction = random.nextLong();
    this.nanoTime = nanoTime;
    this.wallMicros = wallMicros;
  }

  /** For another event loop, with the same plans. */
  public Sessions beside(Backend otherBackend) {
    return new Sessions(otherBackend, nanoTime, wallMicros, random, schemas);
  }

  /** Has its statements counted for a node. Call it before any session opens. */
  public void countIn(Tallies ofLoop) {
    tallies = ofLoop;
  }

  /**
   * Opens a session, or throws if one of its start-up options is no good.
   *
   * @param isModeKnown whether the node is sure by now that its database is the built-in one
   * @param wake called when what the session waits for has come. It must not call the session
   *     before it returns, since the backend is then in the middle of its own work.
   */
  public ClientSession<?> open(
      Identity identity,
      Map<String, String> options,
      BooleanSupplier isModeKnown,
      Runnable wake,
      LoopSharing sharing) {
    State initial = Parameters.start(identity, options, nanoTime);
    return new BuiltInSession(this, identity, initial, isModeKnown, wake, sharing);
  }

  @Override
  public long nowNanos() {
    return nanoTime.getAsLong();
  }

  /**
   * As unlikely to repeat as a random id, and far cheaper to make. The counter alone would repeat
   * in a node that is resumed from a snapshot of its memory.
   */
  UUID newTransactionId() {
    return new UUID(nodeId + nowNanos(), nextTransaction++);
  }
}
