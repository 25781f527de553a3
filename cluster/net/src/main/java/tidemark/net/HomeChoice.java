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
import tidemark.core.HomePrimary;
import tidemark.core.Scheduler;
import tidemark.core.ServerRecord;
import tidemark.net.Precedence.Use;

/**
 * The nodes of whichever of two homes a cache uses: the one whose primary has the latest adoption.
 * If the other's standby is promoted, neither is used until the next.
 *
 * <p>Any thread may read the list and call {@link #bars}. The rest is for the network's thread. See
 * journal/a-second-home.md.
 */
public final class HomeChoice extends ChangingPeers {
  private static final Logger LOG = LoggerFactory.getLogger(HomeChoice.class);
  private static final long PERIOD_NANOS = 500 * Scheduler.MILLIS;

  /** A starting cache waits so long for a home that is farther away than the other. */
  private static final int PATIENCE_ROUNDS = 6;

  private static final int SILENT_ROUNDS = 20;

  /** What is to outlast a restart, as the home whose nodes have those names sees it. */
  public record Memory(List<String> names, Precedence precedence) {}

  private static final class Home {
    final HomeNodes nodes;
    final List<String> givenNames;
    boolean hasAnswered;
    boolean isInUse;
    long answeredRound;
    long primaryRound = -SILENT_ROUNDS;

    Home(HomeNodes nodes) {
      this.nodes = nodes;
      givenNames = nodes.stream().map(Peer::name).toList();
    }
  }

  private final Home first;
  private final Home second;
  private final KnownServers servers;
  private Consumer<Memory> remember = _ -> {};

  /** As the first home sees it. */
  private @Nullable Precedence precedence;

  private long round;
  private int roundsWaited;
  private volatile @Nullable Home used;

  public HomeChoice(HomeNodes first, HomeNodes second, KnownServers servers) {
    this.first = new Home(first);
    this.second = new Home(second);
    this.servers = servers;
  }

  /** Takes up what an earlier process knew, and names who keeps it from now on. */
  public void recall(@Nullable Memory earlier, Consumer<Memory> keeper) {
    remember = keeper;
    for (Home home : List.of(first, second)) {
      if (earlier != null && !Collections.disjoint(earlier.names, home.givenNames)) {
        learn(home, earlier.precedence);
      }
    }
  }

  public void start(Scheduler scheduler, Network network) {
    network.listen(Network.Service.HOMES, (from, message) -> onAnswer(from, message, network));
    scheduler.repeat(PERIOD_NANOS, () -> ask(network));
    ask(network);
  }

  /** Whether a message to or from a peer must be dropped, since its home is not in use. */
  public boolean bars(Peer peer, Network.Service service) {
    Home home = homeOf(peer);
    return home != null
        && !home.equals(used)
        && service != Network.Service.HOMES
        && service != Network.Service.MEMBERS;
  }

  /** The names that were given for a home that is not used, and does not answer. */
  public List<String> silentHome() {
    return unused(home -> round - home.answeredRound > SILENT_ROUNDS);
  }

  /** The same for one that has a primary. */
  public List<String> passedOverHome() {
    return unused(home -> precedence != null && round - home.primaryRound < SILENT_ROUNDS);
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
    if (round % SILENT_ROUNDS == 0 && first.hasAnswered && mayHaveMissedMove()) {
      LOG.warn(
          "Waiting for the home of {}, which may have taken over. If it has not, start this cache without second-home",
          second.givenNames);
    }
    question(network);
  }

  private void question(Network network) {
    for (Home home : List.of(first, second)) {
      byte[] question = HomeStanding.question(seenFrom(home), servers.record(), home.equals(used));
      home.nodes.forEach(
          peer -> network.send(peer, Network.Service.HOMES, Network.Lane.PERIODIC, question));
    }
  }

  private void onAnswer(Peer from, byte[] message, Network network) {
    Home home = homeOf(from);
    if (home == null) {
      return;
    }
    HomeStanding.Answer answer = HomeStanding.Answer.decode(message);
    home.hasAnswered = true;
    home.isInUse = answer.isInUse();
    home.answeredRound = round;
    Stream.ofNullable(answer.told()).forEach(told -> learn(home, told));
    HomePrimary primary = answer.primary();
    ServerRecord record = servers.record();
    if (primary != null && (record == null || record.id().equals(primary.cluster()))) {
      home.primaryRound = round;
      Precedence claim = new Precedence(primary.adoption(), Use.THIS_HOME);
      // In the home that is in use, a primary without the seat is only one node's mistake.
      if (primary.hasSeat() || claim.reversed().equals(seenFrom(home))) {
        learn(home, claim);
      }
    }
    boolean isDue = roundsWaited == PATIENCE_ROUNDS && !mayHaveMissedMove();
    if (((first.hasAnswered && second.hasAnswered) || isDue) && !Objects.equals(chosen(), used)) {
      Home next = chosen();
      LOG.warn("The home in use is now that of {}", next == null ? "no node" : next.givenNames);
      used = next;
      // A home should know that it is in use by the time that it confirms a write.
      question(network);
    }
  }

  /** A first home that has been left cannot know it, and nor can a cache that was down. */
  private boolean mayHaveMissedMove() {
    return used == null && !second.hasAnswered && !first.isInUse && first.equals(chosen());
  }

  private @Nullable Home chosen() {
    return switch (precedence == null ? Use.THIS_HOME : precedence.use()) {
      case THIS_HOME -> first;
      case OTHER_HOME -> second;
      case NEITHER -> null;
    };
  }

  private void learn(Home home, Precedence itsView) {
    precedence = (home.equals(first) ? itsView : itsView.reversed()).and(precedence);
    remember.accept(new Memory(first.givenNames, precedence));
  }

  private @Nullable Precedence seenFrom(Home home) {
    return precedence == null || home.equals(first) ? precedence : precedence.reversed();
  }

  private @Nullable Home homeOf(Peer peer) {
    if (first.nodes.has(peer.name()) && !second.givenNames.contains(peer.name())) {
      return first;
    }
    return second.nodes.has(peer.name()) ? second : null;
  }
}
