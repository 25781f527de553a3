package tidemark.store.election;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tidemark.core.Scheduler;
import tidemark.net.Members;
import tidemark.net.Network;
import tidemark.net.Peer;

/**
 * The other home nodes, as this one hears them. Time is counted in ticks, so that a pause of this
 * process is not held against them.
 */
final class Peers {
  static final long TICK_NANOS = 50 * Scheduler.MILLIS;
  static final int TICKS_A_SECOND = 20;

  private static final int GONE_TICKS = 6 * TICKS_A_SECOND;
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** The last word from one of them. */
  private static final class Contact {
    Message.Standing standing;
    long heardTick;

    /** When it last showed that it hears this node too. */
    long answeredTick = NEVER;

    long answeredNanos;

    /** Once true it stays so, since two nodes learn of a new server at different moments. */
    boolean hasSameSource;

    Contact(Message.Standing standing) {
      this.standing = standing;
    }
  }

  private final Scheduler scheduler;
  private final Network network;
  private final Members members;

  /** One whose connection has broken is left out until it speaks again. */
  private final Map<String, Contact> contacts = new TreeMap<>();

  /** Those that have turned this newcomer away. Their silence does not put it in the right. */
  private final Map<String, Message.Standing> overrulers = new TreeMap<>();

  private final Patience patience = new Patience();
  private long tick;

  Peers(Scheduler scheduler, Network network, Members members) {
    this.scheduler = scheduler;
    this.network = network;
    this.members = members;
  }

  String self() {
    return network.self().name();
  }

  long tick() {
    return tick;
  }

  void onTick() {
    tick++;
    patience.onTick();
    contacts.keySet().removeIf(name -> !isMember(name));
  }

  /** As this node's own experience has it. */
  int ownPatienceTicks() {
    return patience.ticks();
  }

  /**
   * The longest that any node has lately told of. A leader never hears its own silences, and has to
   * know how long the others will wait for it.
   */
  int patienceTicks() {
    return contacts.values().stream()
        .filter(contact -> tick - contact.heardTick <= GONE_TICKS)
        .mapToInt(contact -> Math.min(contact.standing.patienceTicks(), Patience.MOST_TICKS))
        .reduce(patience.ticks(), Math::max);
  }

  boolean isMember(String name) {
    return others().anyMatch(peer -> peer.name().equals(name));
  }

  /** Gives whether the sender should hear from this node at once. */
  boolean onStanding(String name, Message.Standing standing, Source own) {
    Contact contact = contacts.get(name);
    boolean isNew = contact == null || contact.standing.run() != standing.run();
    if (contact == null || isNew) {
      contact = new Contact(standing);
      contacts.put(name, contact);
    } else {
      patience.onSilenceEnded(tick - contact.heardTick);
    }
    contact.standing = standing;
    contact.heardTick = tick;
    contact.hasSameSource |= standing.source().agreesWith(own);
    if (standing.stage() == Stage.GONE) {
      contacts.remove(name);
      return false;
    }
    if (contact.hasSameSource && standing.heard().contains(self())) {
      contact.answeredTick = tick;
      contact.answeredNanos = scheduler.nowNanos();
    }
    return isNew && contact.hasSameSource;
  }

  void onUnreachable(String name) {
    contacts.remove(name);
  }

  /** Whether its process seems to have ended, or has been silent for long. */
  boolean isGone(String name) {
    Contact contact = contacts.get(name);
    return contact == null || tick - contact.heardTick > GONE_TICKS;
  }

  List<String> heardNames() {
    return List.copyOf(where(this::isHeard).keySet());
  }

  /** Those that mirror the same database, and are in touch both ways. */
  Map<String, Message.Standing> inTouch() {
    return where(contact -> tick - contact.answeredTick <= patienceTicks());
  }

  /** Those that would mirror another database, or none, and that the record does not rule out. */
  Map<String, Message.Standing> strangers() {
    Map<String, Message.Standing> found = new TreeMap<>(overrulers);
    found.putAll(where(contact -> isHeard(contact) && isStranger(contact)));
    return found;
  }

  private static boolean isStranger(Contact contact) {
    return !contact.hasSameSource && contact.standing.source().refusal().isEmpty();
  }

  /**
   * Has a newcomer remember those that already mirror something else, until a node that agrees with
   * it is in touch or the record rules them out.
   */
  void noteOverrulers(Source own) {
    overrulers.putAll(
        where(
            contact ->
                isHeard(contact)
                    && contact.standing.stage().hasLeader()
                    && contact.standing.source().isSurelyNot(own)));
    overrulers.keySet().removeAll(where(contact -> !isStranger(contact)).keySet());
    if (!inTouch().isEmpty()) {
      overrulers.clear();
    }
  }

  /** It errs towards no, since it goes by the clock. */
  boolean hasMajority() {
    long sinceNanos = scheduler.nowNanos() - patienceTicks() * TICK_NANOS;
    return areAllKnown()
        && isMajority(
            1
                + where(each -> each.answeredTick != NEVER && each.answeredNanos >= sinceNanos)
                    .size());
  }

  boolean isMajority(long nodes) {
    return 2 * nodes > count() + 1;
  }

  /** False for a node that has found no other yet, though there may be some. */
  boolean areAllKnown() {
    return count() > 0 || members.isAlone();
  }

  long count() {
    return others().count();
  }

  void send(String name, Message message) {
    send(Set.of(name), message);
  }

  void send(Set<String> names, Message message) {
    if (!names.isEmpty()) {
      send(others().filter(peer -> names.contains(peer.name())), message.encode());
    }
  }

  void sendToAll(Message message) {
    send(others(), message.encode());
  }

  private void send(Stream<Peer> peers, byte[] bytes) {
    peers.forEach(peer -> network.send(peer, Network.Service.MIRROR, Network.Lane.REQUEST, bytes));
  }

  private Stream<Peer> others() {
    return members.all().stream().filter(peer -> !peer.name().equals(self()));
  }

  private boolean isHeard(Contact contact) {
    return tick - contact.heardTick <= patienceTicks();
  }

  private Map<String, Message.Standing> where(Predicate<Contact> isWanted) {
    Map<String, Message.Standing> found = new TreeMap<>();
    contacts.forEach(
        (name, contact) -> {
          if (isWanted.test(contact)) {
            found.put(name, contact.standing);
          }
        });
    return found;
  }
}
