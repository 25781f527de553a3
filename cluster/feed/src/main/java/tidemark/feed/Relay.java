package tidemark.feed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.feed.FeedMessage.Answer;
import tidemark.feed.FeedMessage.Contest;
import tidemark.feed.FeedMessage.Heartbeat;
import tidemark.feed.FeedMessage.Piece;
import tidemark.feed.FeedMessage.Probe;
import tidemark.feed.FeedMessage.Progress;
import tidemark.feed.FeedMessage.Proof;
import tidemark.feed.FeedMessage.Redirect;
import tidemark.feed.FeedMessage.Status;
import tidemark.feed.FeedMessage.View;
import tidemark.net.Peer;
import tidemark.net.SiteRelay;
import tidemark.origin.LogMark;
import tidemark.protocol.HomeRoute;

/**
 * One term of relay duty: it keeps the site's member list, and merges the members' heartbeats into
 * probes of home. Its own node is a member like any other.
 */
final class Relay {
  private static final Logger LOG = LoggerFactory.getLogger(Relay.class);

  /** After this many ticks without an answer, every replica is probed. */
  private static final int LEADER_SILENT_TICKS = 4;

  /** A member that has been sent nothing for this long gets a status even without a proof. */
  private static final int STATUS_TICKS = 3;

  /** A pause counts as one tick, so this errs long. */
  private static final long PROOF_TICKS = Freshness.LIFE_NANOS / Membership.TICK_NANOS;

  private static final int MAX_PROBES_UNANSWERED = 100;
  private static final int MAX_MEMBERS = 4096;

  /** What a relay needs from its node. */
  interface Host {
    HomeRoute route();

    Progress progress();

    /** Home's id for the history that the node has joined. */
    UUID history();

    LogMark newestMark();

    /** A heartbeat of the relay's own, as of now. */
    Heartbeat heartbeat();

    void onProof(Proof proof);

    void onView(View view);
  }

  private static final class Member {
    Peer peer;
    long heardTick;
    long toldTick;

    /** False for one that is only inherited from the last relay, or has left for another. */
    boolean following;

    Member(Peer peer, long tick) {
      this.peer = peer;
      heardTick = tick;
    }
  }

  /** A probe, and the heartbeats that were received before it was sent. */
  private record SentProbe(long sequence, long sentNanos, Map<String, Heartbeat> heartbeats) {}

  private final Scheduler scheduler;
  private final Outbox outbox;
  private final Host host;
  private final SilenceLimit patience;
  private final long term;
  private final Map<String, Member> members = new LinkedHashMap<>();
  private final ArrayDeque<SentProbe> unanswered = new ArrayDeque<>();
  private Map<String, Heartbeat> unsent = new LinkedHashMap<>();

  /** When each cache sent its last heartbeat, for as long as a proof for that may be good. */
  private final Map<Peer, Long> heartbeatTicks = new LinkedHashMap<>();

  private volatile List<Peer> proofHolders = List.of();
  private volatile long soleThroughTs;
  private long tick;
  private long answeredTick;
  private boolean leaderKnown;
  private long roundTripNanos;
  private long viewVersion;
  private byte[] encodedView = new byte[0];
  private boolean viewChanged = true;

  Relay(
      Scheduler scheduler,
      Outbox outbox,
      Host host,
      SilenceLimit patience,
      long term,
      List<Peer> inherited) {
    this.scheduler = scheduler;
    this.outbox = outbox;
    this.host = host;
    this.patience = patience;
    this.term = term;
    roundTripNanos = host.route().roundTripNanos();
    for (Peer peer : inherited) {
      if (!outbox.isSelf(peer)) {
        members.put(peer.name(), new Member(peer, 0));
      }
    }
  }

  void tick() {
    tick++;
    if (heartbeatTicks.values().removeIf(heardTick -> tick - heardTick > PROOF_TICKS)) {
      proofHolders = List.copyOf(heartbeatTicks.keySet());
    }
    for (Member member : List.copyOf(members.values())) {
      if (tick - member.heardTick > patience.ticks()) {
        drop(member.peer, member.following ? "it is silent" : "it does not follow this relay");
      }
    }
    if (viewChanged) {
      publishView();
    } else if (tick % Membership.HEARTBEAT_TICKS == 0) {
      members.values().stream().filter(member -> !member.following).forEach(this::sendView);
    }
    probe();
  }

  void onHeartbeat(Peer from, Heartbeat heartbeat) {
    Member member = members.get(from.name());
    if (member == null) {
      if (members.size() == MAX_MEMBERS) {
        return;
      }
      LOG.info("{} joins the site", from.name());
      member = new Member(from, tick);
      members.put(from.name(), member);
      viewChanged = true;
    }
    viewChanged |= !member.peer.equals(from);
    member.peer = from;
    member.heardTick = tick;
    member.following = true;
    if (heartbeatTicks.put(from, tick) == null) {
      proofHolders = List.copyOf(heartbeatTicks.keySet());
    }
    unsent.put(from.name(), heartbeat);
    if (!viewChanged && (heartbeat.viewTerm() != term || heartbeat.viewVersion() != viewVersion)) {
      sendView(member);
    }
    if (tick - member.toldTick >= STATUS_TICKS) {
      tell(member, new Status(host.progress(), null));
    }
  }

  void onLeave(Peer from) {
    Member member = members.get(from.name());
    if (member != null) {
      member.following = false;
    }
  }

  void onUnreachable(Peer peer) {
    drop(peer, "its connection broke");
    leaderKnown &= !peer.name().equals(host.route().leader().name());
  }

  /** An answer also serves the heartbeats of earlier probes, whose own answers may be lost. */
  void onAnswer(Peer leader, Answer answer) {
    if (answer.term() != term) {
      return;
    }
    Map<String, Heartbeat> served = new LinkedHashMap<>();
    while (!unanswered.isEmpty() && unanswered.getFirst().sequence <= answer.sequence()) {
      SentProbe probe = unanswered.removeFirst();
      served.putAll(probe.heartbeats);
      if (probe.sequence == answer.sequence()) {
        noteRoundTrip(scheduler.nowNanos() - probe.sentNanos);
      }
    }
    if (served.isEmpty()) {
      return;
    }
    answeredTick = tick;
    leaderKnown = true;
    List<Peer> rivals = answer.rivals().stream().filter(rival -> !isFollower(rival)).toList();
    Progress progress = host.progress();
    served.forEach(
        (name, heartbeat) -> {
          Proof proof =
              new Proof(
                  heartbeat.incarnation(),
                  heartbeat.sentNanos(),
                  answer.epochs(),
                  answer.closedTs(),
                  answer.keptAfterTs(),
                  answer.homeWallMicros(),
                  leader.name(),
                  roundTripNanos);
          Member member = members.get(name);
          if (member != null) {
            tell(member, new Status(progress, proof));
          } else if (name.equals(outbox.self().name())) {
            host.onProof(proof);
          }
        });
    rivals.forEach(this::challenge);
  }

  /** Takes a piece of the log. Proofs of this node's earlier terms have to run out first. */
  void onPiece(Piece piece) {
    if (piece.requestId() == FeedMessage.PUSHED) {
      soleThroughTs = piece.isToSoleRelay() && tick > PROOF_TICKS ? piece.frame().closedTs() : 0;
    }
  }

  /** See {@link SiteRelay#proofHolders}. Any thread may ask. */
  List<Peer> proofHolders() {
    return proofHolders;
  }

  /** See {@link SiteRelay#knowsAllProofsBelow}. Any thread may ask. */
  boolean knowsAllProofsBelow(long ts) {
    return ts <= soleThroughTs;
  }

  private boolean isFollower(Peer peer) {
    Member member = members.get(peer.name());
    return member != null && member.following;
  }

  void challenge(Peer rival) {
    outbox.sendReliably(rival, new Contest(hearsHome(), followers(), false));
  }

  /** Says whether this relay must give way: to one that hears home, then to the larger group. */
  boolean onContest(Peer rival, Contest contest) {
    int order = Boolean.compare(contest.hearsHome(), hearsHome());
    order = order != 0 ? order : Integer.compare(contest.followers(), followers());
    order = order != 0 ? order : outbox.self().name().compareTo(rival.name());
    boolean beaten = order > 0;
    if (contest.isReply()) {
      return beaten;
    }
    outbox.sendReliably(rival, new Contest(hearsHome(), followers(), true));
    if (beaten) {
      challenge(rival);
    }
    return false;
  }

  void handOver(Peer successor) {
    members.values().forEach(member -> outbox.sendReliably(member.peer, new Redirect(successor)));
  }

  private boolean hearsHome() {
    return tick - answeredTick <= Membership.SILENT_TICKS;
  }

  private int followers() {
    return (int) members.values().stream().filter(member -> member.following).count();
  }

  private void probe() {
    unsent.put(outbox.self().name(), host.heartbeat());
    if (unanswered.size() == MAX_PROBES_UNANSWERED) {
      unanswered.removeFirst();
    }
    unanswered.addLast(new SentProbe(tick, scheduler.nowNanos(), unsent));
    unsent = new LinkedHashMap<>();
    Progress progress = host.progress();
    Probe probe =
        new Probe(
            term,
            tick,
            followers(),
            host.history(),
            progress.epoch(),
            progress.positionTs(),
            marksToProbe());
    HomeRoute route = host.route();
    leaderKnown &= tick - answeredTick <= LEADER_SILENT_TICKS;
    for (Peer replica : leaderKnown ? List.of(route.leader()) : route.replicas()) {
      outbox.sendLive(replica, probe);
    }
  }

  /** Those of every heartbeat that the answer will serve. A node's latest has all that count. */
  private List<LogMark> marksToProbe() {
    Map<String, Heartbeat> latest = new LinkedHashMap<>();
    unanswered.forEach(probe -> latest.putAll(probe.heartbeats));
    return Stream.concat(
            Stream.of(host.newestMark()),
            latest.values().stream().flatMap(heartbeat -> heartbeat.marks().stream()))
        .distinct()
        .toList();
  }

  /** One answer that sat out a failover or a pause must not pass for the distance. */
  private void noteRoundTrip(long sampleNanos) {
    roundTripNanos =
        roundTripNanos == 0
            ? sampleNanos
            : (7 * roundTripNanos + Math.min(sampleNanos, 2 * roundTripNanos)) / 8;
  }

  private void drop(Peer peer, String cause) {
    if (members.remove(peer.name()) != null) {
      LOG.info("{} is dropped from the site: {}", peer.name(), cause);
      viewChanged = true;
    }
  }

  private void publishView() {
    List<Peer> peers = new ArrayList<>(List.of(outbox.self()));
    members.values().forEach(member -> peers.add(member.peer));
    View view = new View(term, ++viewVersion, peers);
    viewChanged = false;
    encodedView = FeedCodec.encode(view);
    members.values().forEach(this::sendView);
    host.onView(view);
  }

  private void sendView(Member member) {
    outbox.sendReliably(member.peer, encodedView);
  }

  private void tell(Member member, Status status) {
    member.toldTick = tick;
    outbox.sendLive(member.peer, status);
  }
}
