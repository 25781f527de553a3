package tidemark.transport.wire;

import java.security.SecureRandom;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.net.Peer;

/**
 * Keeps two home nodes from sharing one name, as when a replaced machine comes back. The process
 * that a node is hearing from keeps the name. The other is told so, and stands aside for as long as
 * it is told so again. Any thread may use it. See journal/finding-home-nodes.md.
 */
public final class Namesakes {
  private static final Logger LOG = LoggerFactory.getLogger(Namesakes.class);

  /** Home nodes speak to each other twenty times a second. */
  private static final long HELD_NANOS = 1_500 * Scheduler.MILLIS;

  private static final long ASIDE_NANOS = 2 * Scheduler.SECONDS;
  private static final long SHOWN_NANOS = 5 * Scheduler.SECONDS;

  /**
   * One process of a node.
   *
   * @param address the one that it gives for itself
   */
  public record Run(long id, String address) {
    public Envelope inEnvelope(int tag) {
      return new Envelope(tag, new ByteWriter().int64(id).string(address).toBytes());
    }

    public static Run read(Envelope envelope) {
      if (envelope.body().length > Hello.MAX_BYTES) {
        throw ByteReader.malformed();
      }
      ByteReader in = new ByteReader(envelope.body());
      return new Run(in.int64(), in.string().replaceAll("\\p{Cntrl}", "?"));
    }
  }

  /** One connection's claim to a name. */
  public final class Claim {
    private final String name;
    private final Run run;
    private volatile long heardNanos = System.nanoTime() - HELD_NANOS;

    private Claim(String name, Run run) {
      this.name = name;
      this.run = run;
    }

    /** Call it whenever something has come. Gives who holds the name instead; null if nobody. */
    public @Nullable Run renew() {
      long nowNanos = System.nanoTime();
      if (isHeld(nowNanos)) {
        heardNanos = nowNanos;
        return null;
      }
      return contest(this, nowNanos);
    }

    public void end() {
      release(this);
    }

    private boolean isHeld(long nowNanos) {
      return nowNanos - heardNanos < HELD_NANOS;
    }
  }

  private record Sighting(Peer node, long untilNanos) {}

  private final Peer self;
  private final Run own;

  /** Guarded by this. */
  private final Set<Claim> claims = new HashSet<>();

  private volatile @Nullable Sighting holder;
  private volatile @Nullable Sighting refused;

  public Namesakes(Peer self) {
    this.self = self;
    own = new Run(new SecureRandom().nextLong(), self.address());
  }

  public Run own() {
    return own;
  }

  public Claim claim(String name, Run run) {
    return new Claim(name, run);
  }

  /** Another node has said who holds this node's name. */
  public void standAsideFor(Run other) {
    if (holder() == null) {
      LOG.error("Standing aside, since the node at {} has the name {}", other.address, self.name());
    }
    // Two that have each been refused by a third must not return together.
    long nanos = ASIDE_NANOS + ThreadLocalRandom.current().nextLong(Scheduler.SECONDS);
    holder =
        new Sighting(new Peer(self.name(), self.site(), other.address), System.nanoTime() + nanos);
  }

  /** The node for which this one stands aside; null if it does not. */
  public @Nullable Peer holder() {
    return ifRecent(holder);
  }

  /** One that was refused just now; null if none was. */
  public @Nullable Peer refused() {
    return ifRecent(refused);
  }

  private static @Nullable Peer ifRecent(@Nullable Sighting last) {
    return last != null && System.nanoTime() - last.untilNanos < 0 ? last.node : null;
  }

  private synchronized @Nullable Run contest(Claim claim, long nowNanos) {
    Run rival =
        claim.name.equals(self.name())
            ? own
            : claims.stream()
                .filter(other -> other.name.equals(claim.name) && other.isHeld(nowNanos))
                .map(other -> other.run)
                .findAny()
                .orElse(claim.run);
    if (rival.equals(claim.run)) {
      claim.heardNanos = nowNanos;
      claims.add(claim);
      return null;
    }
    refused =
        new Sighting(new Peer(claim.name, self.site(), claim.run.address), nowNanos + SHOWN_NANOS);
    return rival;
  }

  private synchronized void release(Claim claim) {
    claims.remove(claim);
  }
}
