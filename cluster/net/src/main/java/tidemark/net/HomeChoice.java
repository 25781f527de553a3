package tidemark.net;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Reign;
import tidemark.core.Scheduler;
import tidemark.net.Precedence.Kind;

/**
 * The nodes of whichever of two homes a cache uses.
 *
 * <pre>
 * starting -> the first  both have answered, or one has for a while; see {@link #mayHaveMissedMove}
 * either   -> the other  the other's primary follows this one's, which has stopped; see {@link #settle}
 * either   -> neither    both go on running, until one is adopted
 * either   -> neither    it says that other caches have left it, and the other cannot be used
 * </pre>
 *
 * Any thread may read the list and call {@link #bars}. The rest is for the network's thread. See
 * journal/a-second-home.md.
 */
public final class HomeChoice extends ChangingPeers {
  private static final Logger LOG = LoggerFactory.getLogger(HomeChoice.class);
  private static final long PERIOD_NANOS = 500 * Scheduler.MILLIS;

  /** A starting cache waits so long for a home that is farther away than the other. */
  private static final int PATIENCE_ROUNDS = 6;

  private static final int SILENT_ROUNDS = 20;

  /** A primary that its home has not reached for so long may have been fenced. */
  private static final int FENCED_ROUNDS = 4;

  /** One that still runs so long after the other's promotion has not been. */
  private static final int UNFENCED_ROUNDS = 10;

  /** A home's word that its primary has taken over, and when that first came. */
  private record Claim(Reign reign, long round) {}

  /** What is to outlast a restart about a home that is not used, whose nodes have those names. */
  public record Memory(List<String> names, Precedence rival) {}

  private static final class Home {
    final HomeNodes nodes;
    final List<String> givenNames;

    /** The latest that it has shown. */
    @Nullable Reign reign;

    @Nullable Precedence rival;
    boolean hasAnswered;

    /** By any cache, as it last said. */
    boolean isInUse;

    boolean wasUsed;

    /** Null unless one is yet to be settled. */
    @Nullable Claim claim;

    long reachedRound;
    long answeredRound;
    long primaryRound;

    Home(HomeNodes nodes) {
      this.nodes = nodes;
      givenNames = nodes.stream().map(Peer::name).toList();
    }

    boolean isOutranked() {
      return rival != null && !rival.yieldsTo(reign);
    }

    boolean isLeft() {
      return rival != null && rival.needsAdoption() && isOutranked();
    }
  }

  private final Home first;
  private final Home second;
  private Consumer<Memory> remember = _ -> {};
  private long round;
  private int roundsWaited;
  private volatile @Nullable Home used;
  private volatile boolean isContested;

  public HomeChoice(HomeNodes first, HomeNodes second) {
    this.first = new Home(first);
    this.second = new Home(second);
  }

  /** Takes up what an earlier process knew, and names who keeps it from now on. */
  public void recall(@Nullable Memory earlier, Consumer<Memory> keeper) {
    remember = keeper;
    for (Home home : List.of(first, second)) {
      if (earlier != null && !Collections.disjoint(earlier.names, home.givenNames)) {
        outrank(home, earlier.rival);
      }
    }
  }

  public void start(Scheduler scheduler, Network network) {
    network.listen(
        Network.Service.HOMES,
        (from, message) -> {
          Home before = used;
          onAnswer(from, message);
          if (!Objects.equals(before, used)) {
            // A home should know that it is in use by the time that it confirms a write.
            question(network);
          }
        });
    scheduler.repeat(PERIOD_NANOS, () -> ask(network));
    ask(network);
  }

  /** Whether a message to or from a peer must be dropped, since its home is not in use. */
  public boolean bars(Peer peer, Network.Service service) {
    Home home = homeOf(peer);
    return home != null
        && (isContested || !home.equals(used))
        && service != Network.Service.HOMES
        && service != Network.Service.MEMBERS;
  }

  /** The names that were given for a home that is not used, and does not answer. */
  public List<String> silentHome() {
    return unused(home -> round - home.answeredRound > SILENT_ROUNDS);
  }

  /** The same for one that has a primary. */
  public List<String> passedOverHome() {
    return unused(home -> home.isOutranked() && hasPrimary(home));
  }

  private List<String> unused(Predicate<Home> test) {
    return Stream.of(first, second)
        .filter(home -> !home.equals(used) && test.test(home))
        .flatMap(home -> home.givenNames.stream())
        .toList();
  }

  @Override
  List<Peer> now() {
    return Objects.requireNonNullElse(used, first).nodes.now();
  }

  private void ask(Network network) {
    round++;
    if (roundsWaited < PATIENCE_ROUNDS && (first.hasAnswered || second.hasAnswered)) {
      roundsWaited++;
    }
    if (round % SILENT_ROUNDS == 0 && first.hasAnswered && !first.isLeft() && mayHaveMissedMove()) {
      LOG.warn(
          "Waiting for the home of {}, which may have taken over. If it has not, start this cache without second-home",
          second.givenNames);
    }
    question(network);
  }

  private void question(Network network) {
    for (Home home : List.of(first, second)) {
      byte[] question = HomeStanding.question(home.rival, home.equals(used));
      home.nodes.forEach(
          peer -> network.send(peer, Network.Service.HOMES, Network.Lane.PERIODIC, question));
    }
  }

  private void onAnswer(Peer from, byte[] message) {
    Home home = homeOf(from);
    if (home == null) {
      return;
    }
    HomeStanding.Answer answer = HomeStanding.Answer.decode(message);
    home.hasAnswered = true;
    home.isInUse = answer.isInUse();
    home.wasUsed = answer.wasUsed();
    home.answeredRound = round;
    home.reachedRound = answer.isReached() ? round : home.reachedRound;
    Reign shown = answer.reign();
    if (shown != null) {
      home.primaryRound = round;
      home.reign = home.reign != null && home.reign.follows(shown) ? home.reign : shown;
    }
    Precedence told = answer.rival();
    if (told != null && (told.needsAdoption() || !home.equals(used))) {
      outrank(home, told);
    } else if (told != null && shown != null && told.reign().adoption() > shown.adoption()) {
      // A cache that started after the other home's adoption does not know that it has moved.
      outrank(home, new Precedence(told.reign(), Kind.MOVED));
    }
    if (shown != null && answer.hasTakenOver() && !home.isLeft()) {
      // Other caches may have written there, whatever the other home has come to since.
      claim(home, shown);
    }
    if ((first.hasAnswered && second.hasAnswered)
        || (roundsWaited == PATIENCE_ROUNDS && !mayHaveMissedMove())) {
      choose();
    }
  }

  /**
   * A first home that has been left cannot know it, and nor can a cache that was down meanwhile.
   */
  private boolean mayHaveMissedMove() {
    return used == null && !second.hasAnswered && !first.isInUse;
  }

  private void choose() {
    if (!settleClaims()) {
      return;
    }
    Home home = used;
    if (home == null) {
      home = first.isOutranked() && !second.isOutranked() ? second : first;
    }
    Home other = other(home);
    if (home.isLeft()) {
      use(other.isLeft() || other.reign == null ? null : other);
      return;
    }
    if (home.reign != null) {
      outrank(other, new Precedence(home.reign, Kind.AHEAD));
    }
    if (other.reign == null || !hasPrimary(other) || other.isOutranked()) {
      use(home);
    } else if (other.rival != null) {
      claim(other, other.reign);
      if (settleClaims()) {
        use(other);
      }
    } else {
      // Nobody knows of another primary, so this one will do if it has ever been promoted.
      use(other.reign.follows(new Reign(other.reign.system(), 1)) ? other : home);
    }
  }

  private void claim(Home heir, Reign reign) {
    heir.claim = new Claim(reign, heir.claim == null ? round : heir.claim.round);
  }

  /** Whether none is left. Until then neither home is used. */
  private boolean settleClaims() {
    for (Home heir : List.of(first, second)) {
      if (heir.claim != null && settle(heir, heir.claim)) {
        heir.claim = null;
      }
    }
    boolean isSettled = first.claim == null && second.claim == null;
    // It is cleared only once the home in use has changed.
    isContested |= !isSettled;
    return isSettled;
  }

  /**
   * A promotion beside a primary that goes on running is a trial, or the fence has failed. Either
   * home may then be the one whose writes are lost, so both are left until an operator adopts one.
   */
  private boolean settle(Home heir, Claim claim) {
    Home old = other(heir);
    Reign running = old.reign;
    if (old.isLeft()
        || heir.wasUsed
        || round - old.reachedRound > FENCED_ROUNDS
        || (running != null && running.adoption() != claim.reign.adoption())) {
      outrank(old, new Precedence(claim.reign, Kind.MOVED));
      return true;
    }
    if (running == null || old.reachedRound - claim.round < UNFENCED_ROUNDS) {
      return false;
    }
    LOG.warn(
        "The homes of {} and {} both have a primary. Run `tidemark postgres adopt` on the one to keep",
        old.givenNames,
        heir.givenNames);
    outrank(heir, new Precedence(running, Kind.TIED));
    return true;
  }

  /** A tie binds both homes, though only one may have heard of it or still remember it. */
  private void outrank(Home home, Precedence rival) {
    for (Home bound : rival.kind() == Kind.TIED ? List.of(first, second) : List.of(home)) {
      bound.rival = rival.over(bound.rival);
    }
  }

  private void use(@Nullable Home home) {
    if (!Objects.equals(home, used)) {
      LOG.warn("The home in use is now that of {}", home == null ? "no node" : home.givenNames);
    }
    if (home != null) {
      home.rival = null;
    }
    Home unused = home == null ? lastLeft() : other(home);
    if (unused.rival != null) {
      remember.accept(new Memory(unused.givenNames, unused.rival));
    }
    used = home;
    isContested = false;
  }

  /** Of two homes of which at least one has been left. */
  private Home lastLeft() {
    if (!first.isLeft() || !second.isLeft()) {
      return first.isLeft() ? first : second;
    }
    Reign afterFirst = Objects.requireNonNull(first.rival).reign();
    return Objects.requireNonNull(second.rival).reign().follows(afterFirst) ? second : first;
  }

  private boolean hasPrimary(Home home) {
    return home.reign != null && round - home.primaryRound <= SILENT_ROUNDS;
  }

  private Home other(Home home) {
    return home.equals(first) ? second : first;
  }

  private @Nullable Home homeOf(Peer peer) {
    if (first.nodes.has(peer.name()) && !second.givenNames.contains(peer.name())) {
      return first;
    }
    return second.nodes.has(peer.name()) ? second : null;
  }
}
