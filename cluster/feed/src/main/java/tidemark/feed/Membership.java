package tidemark.feed;

import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ByteReader;
import tidemark.core.Scheduler;
import tidemark.feed.FeedMessage.Answer;
import tidemark.feed.FeedMessage.Appointment;
import tidemark.feed.FeedMessage.Contest;
import tidemark.feed.FeedMessage.Discover;
import tidemark.feed.FeedMessage.Heartbeat;
import tidemark.feed.FeedMessage.Leave;
import tidemark.feed.FeedMessage.Progress;
import tidemark.feed.FeedMessage.Proof;
import tidemark.feed.FeedMessage.Redirect;
import tidemark.feed.FeedMessage.Status;
import tidemark.feed.FeedMessage.View;
import tidemark.net.Peer;
import tidemark.origin.LogMark;
import tidemark.protocol.HomeRoute;
import tidemark.protocol.ProbeClock;
import tidemark.protocol.UncheckedMarks;

/**
 * A cache's place in its site. It is in one of three states:
 *
 * <ul>
 *   <li>Seeking: it asks home for a relay, and follows the one named or becomes it.
 *   <li>Following: it sends the relay heartbeats. If the relay is silent, or brings no proofs while
 *       home answers this node, it waits a time that grows with its place in the view, and then
 *       takes the duty, unless another has announced that it did.
 *   <li>Relaying: until a rival with a better claim replies to a {@link Contest}, or it retires.
 * </ul>
 *
 * <p>None of this bears on what a cache may serve, so there is no election: two relays only cost a
 * second stream. Silence is counted in this node's own ticks, of which a pause is just one, so a
 * node that was stopped or starved of processor time does not blame the others.
 */
final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  static final long TICK_NANOS = 50 * Scheduler.MILLIS;
  static final int HEARTBEAT_TICKS = 2;
  static final int SILENT_TICKS = SilenceLimit.USUAL_TICKS;

  /** A member whose relay has been silent for this long follows any that announces itself. */
  private static final int DOUBT_TICKS = 6;

  /** The first connection between two starting processes can be slow. */
  private static final int FIRST_CONTACT_TICKS = 20;

  private static final int DISCOVER_TICKS = 4;

  /** When home comes back, the relay gets this long to hear from it too. */
  private static final int RELAY_HEAD_START_TICKS = 4;

  /** What membership needs from its node, besides what a relay does. */
  interface Host {
    HomeRoute route();

    Progress progress();

    UUID history();

    UncheckedMarks marks();

    /** See {@link ProbeClock}. */
    long probeClockNanos();

    /** Says whether the proof was new. */
    boolean onProof(Proof proof);

    void onRelayChanged();

    void onMembers(List<Peer> members);
  }

  private final Scheduler scheduler;
  private final Outbox outbox;
  private final Host host;
  private final RandomGenerator random;
  private final long incarnation;
  private final SilenceLimit patience = new SilenceLimit();
  private volatile @Nullable Peer followed;
  private volatile @Nullable Relay duty;
  private String suspect = "";
  private View view;
  private int place;
  private List<Peer> members;
  private List<Peer> children = List.of();
  private boolean hasRetired;
  private long tick;
  private int silentTicks;
  private int unprovedTicks;
  private int ticksSinceHomeAnswered = -1;
  private long appointedTick;

  /** It has answered twice in a row. One that is catching up answers only a lucky few. */
  private boolean isHomeSteady;

  Membership(
      Scheduler scheduler, Outbox outbox, Host host, RandomGenerator random, long incarnation) {
    this.scheduler = scheduler;
    this.outbox = outbox;
    this.host = host;
    this.random = random;
    this.incarnation = incarnation;
    members = List.of(outbox.self());
    view = new View(0, 0, members);
  }

  boolean isRelay() {
    return duty != null;
  }

  /** The relay that this node follows; null if it is the relay, or has none yet. */
  @Nullable Peer followed() {
    return followed;
  }

  /** In order of name. */
  List<Peer> members() {
    return members;
  }

  /** Null unless this node is the relay. Any thread may ask. */
  @Nullable Relay duty() {
    return duty;
  }

  /** Those to which this node passes the log. */
  List<Peer> children() {
    return children;
  }

  /**
   * Passes the duty on, because this node is about to stop. Home streams to it for a while yet, and
   * it still hands that on, so the site is not without the log while the successor asks for its
   * own.
   *
   * @return whether there was a duty, and somebody to take it
   */
  boolean retire() {
    if (duty == null || view.members().size() < 2) {
      return false;
    }
    duty.handOver(view.members().get(1));
    duty = null;
    hasRetired = true;
    return true;
  }

  void tick() {
    if (hasRetired) {
      return;
    }
    patience.tick();
    if (duty != null) {
      duty.tick();
    } else if (followed != null) {
      tickFollowing(followed);
    } else if (tick % DISCOVER_TICKS == 0) {
      discover();
    }
    tick++;
  }

  void onMessage(Peer from, FeedMessage message) {
    if (hasRetired) {
      return;
    }
    if (!(message instanceof Answer || message instanceof Appointment)) {
      patience.onHeard(from.name());
    }
    switch (message) {
      case Appointment appointment -> onAppointment(appointment.relay());
      case View announced -> onView(from, announced);
      case Status status -> onStatus(from, status);
      case Redirect redirect -> {
        if (follows(from) && outbox.isSelf(redirect.relay())) {
          takeDuty(from.name() + " is stopping");
        } else if (follows(from)) {
          follow(redirect.relay(), from.name() + " gave way to it");
        }
      }
      case Answer _, Heartbeat _, Leave _, Contest _ -> {
        if (duty != null) {
          onRelayMessage(duty, from, message);
        }
      }
      default -> throw ByteReader.malformed();
    }
  }

  void onUnreachable(Peer peer) {
    if (duty != null) {
      duty.onUnreachable(peer);
    } else if (follows(peer)) {
      silentTicks = Math.max(silentTicks, patience.ticks());
    }
  }

  private void onRelayMessage(Relay relay, Peer from, FeedMessage message) {
    if (message instanceof Answer answer) {
      relay.onAnswer(from, answer);
    } else if (message instanceof Heartbeat heartbeat) {
      relay.onHeartbeat(from, heartbeat);
    } else if (message instanceof Leave) {
      relay.onLeave(from);
    } else if (message instanceof Contest contest && relay.onContest(from, contest)) {
      relay.handOver(from);
      follow(from, "its claim is better than this node's");
    }
  }

  private void tickFollowing(Peer relay) {
    silentTicks++;
    unprovedTicks++;
    if (silentTicks > patience.ticks() + turnTicks()) {
      onRelaySilent(relay);
      return;
    }
    if (ticksSinceHomeAnswered >= 0) {
      int overdueTicks = ++ticksSinceHomeAnswered - RELAY_HEAD_START_TICKS - turnTicks();
      if (overdueTicks > 0 && isHomeSteady) {
        takeDuty(relay.name() + " brings no proofs, though home answers");
        return;
      } else if (overdueTicks > SILENT_TICKS) {
        ticksSinceHomeAnswered = -1;
      }
    }
    if (tick % HEARTBEAT_TICKS == 0) {
      outbox.sendLive(relay, heartbeat());
    }
    // Those further back ask less often, so that a failover does not end in a flood.
    long starvedTicks = unprovedTicks - patience.ticks() - DISCOVER_TICKS * (place - 1L);
    long periodTicks =
        (long) DISCOVER_TICKS * (ticksSinceHomeAnswered < 0 ? Math.max(1, place) : 1);
    if (starvedTicks >= 0 && starvedTicks % periodTicks == 0) {
      discover();
    }
  }

  /** Grows with the logarithm of the place, so that a row of dead members is soon passed over. */
  private int turnTicks() {
    return place <= 1 ? 0 : 2 * (Integer.SIZE - Integer.numberOfLeadingZeros(place - 1));
  }

  private void onRelaySilent(Peer relay) {
    if (view.version() == 0 && suspect.isEmpty()) {
      // A whole site that starts at once asks again, so that it gets one relay and not 150.
      suspect = relay.name();
      followed = null;
      discover();
    } else {
      takeDuty(relay.name() + " is silent");
    }
  }

  private void discover() {
    Discover discover = new Discover(followed == null ? suspect : "");
    host.route().replicas().forEach(replica -> outbox.sendLive(replica, discover));
  }

  private void onAppointment(Peer relay) {
    if (followed != null) {
      if (unprovedTicks >= SILENT_TICKS) {
        isHomeSteady = ticksSinceHomeAnswered >= 0 && tick - appointedTick <= DISCOVER_TICKS + 1;
        appointedTick = tick;
        ticksSinceHomeAnswered = Math.max(0, ticksSinceHomeAnswered);
      }
    } else if (duty == null && outbox.isSelf(relay)) {
      takeDuty("the site has none");
    } else if (duty == null && !relay.name().equals(suspect)) {
      follow(relay, "home named it");
      silentTicks = -FIRST_CONTACT_TICKS;
      unprovedTicks = -FIRST_CONTACT_TICKS;
    }
  }

  private void onStatus(Peer from, Status status) {
    // Any node of the site may bring a proof. Home holds each site to those that it gave that site.
    boolean proved =
        status.proof() != null
            && from.site().equals(outbox.self().site())
            && host.onProof(status.proof());
    if (follows(from)) {
      silentTicks = 0;
      if (proved) {
        unprovedTicks = 0;
        ticksSinceHomeAnswered = -1;
      }
    }
  }

  private void onView(Peer from, View announced) {
    if (duty != null) {
      duty.challenge(from);
      return;
    }
    if (!follows(from)) {
      if (followed != null && silentTicks < DOUBT_TICKS && unprovedTicks < SILENT_TICKS) {
        return;
      }
      follow(from, "it has taken the duty");
    }
    silentTicks = 0;
    if (announced.term() != view.term() || announced.version() > view.version()) {
      install(announced);
    }
  }

  private void follow(Peer relay, String cause) {
    LOG.info("Following relay {}: {}", relay.name(), cause);
    leave();
    duty = null;
    followed = relay;
    silentTicks = 0;
    unprovedTicks = 0;
    ticksSinceHomeAnswered = -1;
    outbox.sendLive(relay, heartbeat());
    host.onRelayChanged();
  }

  private void takeDuty(String cause) {
    LOG.info("Taking relay duty: {}", cause);
    Peer predecessor = followed;
    List<Peer> inherited = view.members().stream().filter(peer -> !follows(peer)).toList();
    leave();
    followed = null;
    Relay relay =
        new Relay(scheduler, outbox, new RelayHost(), patience, random.nextLong(), inherited);
    duty = relay;
    host.onRelayChanged();
    relay.tick();
    if (predecessor != null) {
      relay.challenge(predecessor);
    }
  }

  private void leave() {
    if (followed != null) {
      outbox.sendReliably(followed, new Leave());
    }
  }

  private boolean follows(Peer peer) {
    return followed != null && followed.name().equals(peer.name());
  }

  private Heartbeat heartbeat() {
    return new Heartbeat(
        incarnation, host.probeClockNanos(), view.term(), view.version(), host.marks().toProbe());
  }

  private void install(View next) {
    List<Peer> peers = next.members();
    int found = peers.stream().map(Peer::name).toList().indexOf(outbox.self().name());
    if (found < 0) {
      return;
    }
    view = next;
    place = found;
    children = FanOut.children(peers, peers.get(place));
    List<Peer> sorted = peers.stream().sorted(Comparator.comparing(Peer::name)).toList();
    if (!sorted.equals(members)) {
      members = sorted;
      host.onMembers(sorted);
    }
  }

  private final class RelayHost implements Relay.Host {
    @Override
    public HomeRoute route() {
      return host.route();
    }

    @Override
    public Progress progress() {
      return host.progress();
    }

    @Override
    public UUID history() {
      return host.history();
    }

    @Override
    public LogMark newestMark() {
      return host.marks().newest();
    }

    @Override
    public Heartbeat heartbeat() {
      return Membership.this.heartbeat();
    }

    @Override
    public void onProof(Proof proof) {
      host.onProof(proof);
    }

    @Override
    public void onView(View next) {
      install(next);
    }
  }
}
