package tidemark.bench.pages;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.cluster.Node;
import tidemark.bench.data.Database;
import tidemark.bench.pages.Figures.Event;
import tidemark.bench.pages.Figures.Kind;
import tidemark.bench.pages.Page.WrongAnswerException;
import tidemark.bench.pg.Login;
import tidemark.bench.workload.Popularity;

/**
 * Sends pages to one site as a Poisson process, and times each from when it was due. After an edit,
 * its user views the article at once, through an application server that is drawn afresh.
 */
public final class PageRun implements AutoCloseable {
  private static final Duration MAX_WAIT_FOR_DATA = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final double VIEW_SKEW = 0.99;
  private static final double EDIT_SKEW = 0.7;

  public record Settings(
      Lending lending, int poolSize, int articles, double pageRate, double editPercent) {}

  private interface Visit {
    void make() throws SQLException, InterruptedException, WrongAnswerException;
  }

  private final Node home;
  private final Login login;
  private final Settings settings;
  private final Magazine magazine;
  private final SplittableRandom random = new SplittableRandom();
  private final List<Pool> pools = new ArrayList<>();
  private final List<Page.Server> servers = new ArrayList<>();

  public PageRun(Cluster cluster, String site, Login login, Settings settings) throws SQLException {
    this.home = cluster.database();
    this.login = login;
    this.settings = settings;
    magazine = new Magazine(settings.articles(), System.currentTimeMillis());
    boolean takesWrites = new Database(home.sqlAddress(), login, 1).labelsAnswers();
    for (Node node : cluster.entrances(site)) {
      Pool reads = newPool(node);
      servers.add(new Page.Server(reads, takesWrites ? reads : newPool(home), settings.lending()));
    }
  }

  private Pool newPool(Node node) {
    pools.add(new Pool(node.sqlAddress(), login, settings.poolSize()));
    return pools.getLast();
  }

  /** Loads the data and connects first. */
  public Figures play(Duration warmUp, Duration timed)
      throws SQLException, InterruptedException, ExecutionException {
    try (Connection connection = login.connect(home.sqlAddress())) {
      magazine.load(connection);
    }
    fillPools();
    for (Page.Server server : servers) {
      awaitData(server);
    }
    var untimed = new Figures();
    var figures = new Figures();
    long seed = random.nextLong();
    var viewed = new Popularity(magazine.size(), VIEW_SKEW, 1, seed, random);
    var edited = new Popularity(magazine.size(), EDIT_SKEW, 1, seed, random);
    long startNanos = System.nanoTime();
    try (ExecutorService users = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long nanos = 0; nanos < warmUp.plus(timed).toNanos(); nanos += drawGapNanos()) {
        long dueNanos = startNanos + nanos;
        while (dueNanos - System.nanoTime() > 0) {
          LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        Figures into = nanos < warmUp.toNanos() ? untimed : figures;
        Page.Server server = drawServer();
        Page.Server next = drawServer();
        boolean isEdit = random.nextDouble(100) < settings.editPercent();
        int id = (isEdit ? edited : viewed).next(nanos / 1e9);
        Visit visit =
            isEdit && magazine.history(id).tryToEdit()
                ? () -> editAndView(server, next, id, dueNanos, into)
                : () -> view(server, id, Kind.VIEW, dueNanos, into);
        users.execute(() -> attempt(visit, into));
      }
    }
    figures.adoptWrongAnswers(untimed);
    return figures;
  }

  private long drawGapNanos() {
    return (long) (random.nextExponential() * 1e9 / settings.pageRate());
  }

  private Page.Server drawServer() {
    return servers.get(random.nextInt(servers.size()));
  }

  /** A login may take a round trip, so they are made side by side. */
  private void fillPools() throws InterruptedException, ExecutionException {
    List<Callable<Pool>> logins = new ArrayList<>();
    for (Pool pool : pools) {
      for (int i = 0; i < settings.poolSize(); i++) {
        logins.add(
            () -> {
              pool.grow();
              return pool;
            });
      }
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Pool> outcome : threads.invokeAll(logins)) {
        outcome.get();
      }
    }
  }

  private void awaitData(Page.Server server) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try (var page = new Page(server, magazine, new Figures(), System::nanoTime)) {
        page.checkAuthor(magazine.lastAuthor());
        return;
      } catch (SQLException | WrongAnswerException e) {
        if (System.nanoTime() - startNanos > MAX_WAIT_FOR_DATA.toNanos()) {
          throw new IllegalStateException("the data did not reach the site: " + e.getMessage(), e);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private static void attempt(Visit visit, Figures figures) {
    try {
      visit.make();
    } catch (SQLException e) {
      figures.addFailure(Objects.requireNonNullElse(e.getSQLState(), "unknown"));
    } catch (WrongAnswerException e) {
      figures.addWrongAnswer(String.valueOf(e.getMessage()));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private int view(Page.Server server, int id, Kind kind, long dueNanos, Figures figures)
      throws SQLException, InterruptedException, WrongAnswerException {
    try (var page = new Page(server, magazine, figures, System::nanoTime)) {
      int version = page.view(id);
      figures.time(kind, System.nanoTime() - dueNanos);
      return version;
    }
  }

  private void editAndView(
      Page.Server server, Page.Server next, int id, long dueNanos, Figures figures)
      throws SQLException, InterruptedException, WrongAnswerException {
    OptionalInt saved;
    try (var page = new Page(server, magazine, figures, System::nanoTime)) {
      saved = page.edit(id);
    } finally {
      magazine.history(id).endEdit();
    }
    if (saved.isEmpty()) {
      return;
    }
    long savedNanos = System.nanoTime();
    figures.time(Kind.EDIT, savedNanos - dueNanos);
    boolean isSameNode = next.equals(server);
    Kind kind = isSameNode ? Kind.VIEW_ON_OWN_NODE : Kind.VIEW_ON_OTHER_NODE;
    if (view(next, id, kind, savedNanos, figures) < saved.getAsInt()) {
      figures.add(isSameNode ? Event.MISS_ON_OWN_NODE : Event.MISS_ON_OTHER_NODE);
    }
  }

  @Override
  public void close() throws SQLException {
    for (Pool pool : pools) {
      pool.close();
    }
  }
}
