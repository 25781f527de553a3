package tidemark.check.run;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.check.history.Event.Fault;
import tidemark.check.history.Event.Node;
import tidemark.check.history.Recorder;
import tidemark.check.run.FaultKind.Action;

/**
 * Breaks and mends a {@code dev} cluster. It deals the kinds of fault like a shuffled pack, so that
 * each comes up once before any comes again. The seed fixes their order and lengths.
 */
public final class Nemesis {
  /** Below and above the staleness bound, and above the time that a statement may take. */
  public static final List<Integer> LENGTHS_MILLIS = List.of(1000, 3000, 3000, 6000);

  /** After a site has given its writes up, and before home has given the site up. */
  public static final List<Integer> DOUBTFUL_MILLIS = List.of(5000);

  private static final Duration CALM = Duration.ofMillis(1500);
  private static final int PARTITIONS = 64;

  private final DevControl dev;
  private final Load load;
  private final Recorder recorder;
  private final PrintWriter out;
  private final List<Integer> lengthsMillis;

  public Nemesis(
      DevControl dev, Load load, Recorder recorder, PrintWriter out, List<Integer> lengthsMillis) {
    this.dev = dev;
    this.load = load;
    this.recorder = recorder;
    this.out = out;
    this.lengthsMillis = lengthsMillis;
  }

  /**
   * Returns with everything mended. With {@code overlaps}, up to three faults are in force at once.
   */
  public void run(List<FaultKind> kinds, boolean overlaps, long seed, Duration duration)
      throws InterruptedException, ExecutionException {
    long endUs = recorder.nowUs() + duration.toMillis() * 1000;
    boolean hasReplicas = where(node -> !node.cache()).size() > 1;
    SplittableRandom random = new SplittableRandom(seed);
    List<Callable<@Nullable Void>> lanes = new ArrayList<>();
    for (List<FaultKind> pack :
        kinds.stream()
            .filter(kind -> hasReplicas || !kind.needsReplicas())
            .collect(
                Collectors.groupingBy(
                    kind -> overlaps ? kind.lane() : FaultKind.Lane.CACHES,
                    TreeMap::new,
                    Collectors.toCollection(ArrayList::new)))
            .values()) {
      RandomGenerator own = random.split();
      lanes.add(() -> deal(pack, own, endUs));
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<@Nullable Void> lane : threads.invokeAll(lanes)) {
        lane.get();
      }
    }
  }

  private @Nullable Void deal(List<FaultKind> pack, RandomGenerator random, long endUs)
      throws IOException, InterruptedException {
    for (int dealt = 0; recorder.nowUs() < endUs; dealt++) {
      if (dealt % pack.size() == 0) {
        Collections.shuffle(pack, random);
      }
      Thread.sleep(CALM);
      inflict(pack.get(dealt % pack.size()), new SplittableRandom(random.nextLong()));
    }
    Thread.sleep(CALM);
    return null;
  }

  private void inflict(FaultKind kind, RandomGenerator random)
      throws IOException, InterruptedException {
    int lengthMillis = lengthsMillis.get(random.nextInt(lengthsMillis.size()));
    List<Endpoint> victims = victims(kind, random);
    if (victims.isEmpty()) {
      return;
    }
    if (kind.action == Action.ADD) {
      addCache(victims.getFirst().node().site());
      return;
    }
    List<String> names = victims.stream().map(Endpoint::name).toList();
    long beganUs = recorder.nowUs();
    out.printf(
        "%6.1f s  %s %s for %d s%n",
        beganUs / 1e6, kind, String.join(" ", names), lengthMillis / 1000);
    cause(kind.action, victims, random);
    Thread.sleep(lengthMillis);
    long mendedUs = recorder.nowUs();
    mend(kind.action, victims);
    recorder.add(new Fault(kind.toString(), names, beganUs, mendedUs, recorder.nowUs()));
    for (Endpoint victim : victims) {
      // The next fault could otherwise wipe the only replica that has the data.
      if (!Load.patiently(() -> load.monitor().isReady(victim))) {
        throw new IOException("%s is not ready a minute after %s".formatted(victim.name(), kind));
      }
    }
  }

  private List<Endpoint> victims(FaultKind kind, RandomGenerator random)
      throws InterruptedException {
    List<Endpoint> replicas = where(node -> !node.cache());
    List<Endpoint> site =
        anyOf(where(Node::far), random).stream()
            .flatMap(one -> where(node -> node.site().equals(one.node().site())).stream())
            .toList();
    return switch (kind.target) {
      case CACHE -> anyOf(where(Node::cache), random);
      case RELAY -> anyOf(having(site, "tidemark_relay", 1), random);
      case SITE -> site;
      case LEADER -> anyOf(having(replicas, "tidemark_db_leader", 1), random);
      case FOLLOWER -> anyOf(having(replicas, "tidemark_db_leader", 0), random);
      case REPLICAS -> replicas;
    };
  }

  private void cause(Action action, List<Endpoint> victims, RandomGenerator random)
      throws IOException {
    String site = victims.getFirst().node().site();
    switch (action) {
      case KILL -> toEach("kill", victims);
      case STOP -> toEach("stop", victims);
      case PAUSE -> toEach("pause", victims);
      case CUT_NODE -> toEach("cut", victims);
      case WIPE -> killForFolder(victims).empty();
      case DAMAGE -> killForFolder(victims).damage(random);
      case SWAP -> killForFolder(victims).swapWithEarlierCopy();
      case TEAR -> tear(victims, random);
      case FILL_DISK -> toEach("fill-disk", victims);
      case SLOW_DISK -> toEach("slow-disk", victims);
      case CUT_SITE -> dev.fault("cut", site);
      case STALL -> dev.fault("stall", site);
      case SLOW, LAG -> {
        // Several, since one partition may hold none of the hot rows.
        for (int partition : random.ints(0, PARTITIONS).limit(4).toArray()) {
          dev.fault(action == Action.SLOW ? "slow" : "lag", site, Integer.toString(partition));
        }
      }
      case ADD -> throw new IllegalArgumentException("adding breaks nothing");
    }
  }

  /** Stopping makes a cache save its rows, and its disk then turns out to have lost some writes. */
  private void tear(List<Endpoint> victims, RandomGenerator random) throws IOException {
    DataFolder folder = new DataFolder(dev.dataDir(victims.getFirst().name()));
    Map<Path, byte[]> earlier = folder.read();
    toEach("stop", victims);
    folder.loseWritesSince(earlier, random);
  }

  private DataFolder killForFolder(List<Endpoint> victims) throws IOException {
    toEach("kill", victims);
    return new DataFolder(dev.dataDir(victims.getFirst().name()));
  }

  private void mend(Action action, List<Endpoint> victims) throws IOException {
    switch (action) {
      case KILL, WIPE, DAMAGE, SWAP, TEAR, STOP -> toEach("start", victims);
      case PAUSE -> toEach("resume", victims);
      default -> dev.fault("heal");
    }
  }

  private void addCache(String site) throws IOException {
    long beganUs = recorder.nowUs();
    out.printf("%6.1f s  %s %s%n", beganUs / 1e6, FaultKind.ADD_CACHE, site);
    dev.fault("add", site);
    for (Endpoint node : dev.endpoints()) {
      if (!load.endpoints().contains(node)) {
        load.use(node);
        recorder.add(
            new Fault(
                FaultKind.ADD_CACHE.toString(),
                List.of(node.name()),
                beganUs,
                beganUs,
                recorder.nowUs()));
      }
    }
  }

  /** All at once, since starting a node takes seconds. */
  private void toEach(String verb, List<Endpoint> victims) {
    victims.parallelStream()
        .forEach(
            victim -> {
              try {
                dev.fault(verb, victim.name());
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  private List<Endpoint> where(Predicate<Node> test) {
    return load.endpoints().stream().filter(endpoint -> test.test(endpoint.node())).toList();
  }

  private List<Endpoint> having(List<Endpoint> nodes, String series, long value)
      throws InterruptedException {
    List<Endpoint> found = new ArrayList<>();
    for (Endpoint node : nodes) {
      if (load.monitor().metric(node, series) == value) {
        found.add(node);
      }
    }
    return found;
  }

  private static List<Endpoint> anyOf(List<Endpoint> nodes, RandomGenerator random) {
    return nodes.isEmpty() ? nodes : List.of(nodes.get(random.nextInt(nodes.size())));
  }
}
