package tidemark.check.run;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tidemark.check.history.Event.Node;
import tidemark.check.history.Event.Watermark;
import tidemark.check.history.Event.Write;
import tidemark.check.history.Recorder;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;
import tidemark.check.model.Warehouse;

/**
 * The clients of one run: it makes the tables, keeps every node busy, and audits them at the end.
 */
public final class Load implements AutoCloseable {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
  private static final Duration WATCH_PAUSE = Duration.ofMillis(200);
  private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(60);
  private static final int SIGNERS = 3;

  private final Login login;
  private final Recorder recorder;
  private final double speed;
  private final boolean hasRereaders;
  private final boolean isWide;
  private final SplittableRandom wideRandom;
  private final Semaphore rewrites = new Semaphore(Rewriter.MAX_OPEN);
  private final SplittableRandom random;
  private final Monitor monitor;
  private final Grapevine grapevine = new Grapevine();
  private final List<Endpoint> endpoints = new CopyOnWriteArrayList<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private final List<Future<?>> tasks = new CopyOnWriteArrayList<>();
  private final LongAdder migrations = new LongAdder();
  private final Queue<Sender.Letter> letters = new ConcurrentLinkedQueue<>();
  private @Nullable Witness witness;
  private volatile boolean isRunning = true;

  /** {@code speed} divides the clients' pauses. */
  public Load(
      Login login, Recorder recorder, long seed, double speed, boolean hasRereaders, boolean isWide)
      throws IOException {
    this.login = login;
    this.recorder = recorder;
    this.speed = speed;
    this.hasRereaders = hasRereaders;
    this.isWide = isWide;
    random = new SplittableRandom(seed);
    wideRandom = new SplittableRandom(~seed);
    monitor = new Monitor(login);
  }

  public void start(List<Endpoint> nodes) throws SQLException, InterruptedException {
    try (Session session = new Session(nodes.getFirst(), login, recorder, true)) {
      for (String definition : Form.SCHEMA) {
        session.execute(definition);
      }
      session.execute("SELECT count(*) FROM pg_catalog.pg_class");
      if (session.wasPassedThrough()) {
        witness = Witness.start(session);
      }
      Write stock =
          new Transaction(session, recorder, grapevine)
              .whole(
                  List.of(
                      Statement.of(Form.BUILD_SHELVES),
                      Statement.of(Form.FILL, 0, Warehouse.SHELVES - 1)));
      if (!stock.committed()) {
        throw new SQLException("the tables could not be filled: " + stock.failure());
      }
    }
    // Until then a cache may rightly show the time before the tables.
    Thread.sleep(Session.DEFAULT_STALENESS_MILLIS);
    nodes.forEach(this::use);
  }

  /** Adds a client that changes the tables' definitions. Call it after {@link #start}. */
  public void migrate(long seed) {
    if (witness == null) {
      throw new IllegalArgumentException("--migrate needs a cluster in front of PostgreSQL");
    }
    run(endpoints.getFirst(), true, 2500, new Migrator(new SplittableRandom(seed), migrations));
  }

  /** Gives each cache a {@link Sender} and a {@link Listener}. Call it after {@link #start}. */
  public void listen(long seed) throws SQLException {
    if (witness == null) {
      throw new IllegalArgumentException("--listen needs a cluster in front of PostgreSQL");
    }
    define(Sender.SCHEMA);
    SplittableRandom own = new SplittableRandom(seed);
    for (Endpoint node : endpoints) {
      if (node.node().cache()) {
        run(node, false, 100, new Sender(node, monitor, recorder, own.split(), letters));
        run(node, false, 100, new Listener(recorder, letters));
      }
    }
  }

  /**
   * Gives each cache a {@link Pooler}, and says whether each has got through a first round. Call it
   * after {@link #start}.
   */
  public boolean addPools() throws SQLException, InterruptedException {
    if (witness == null) {
      throw new IllegalArgumentException("--pool needs a cluster in front of PostgreSQL");
    }
    define(Pooler.SCHEMA);
    boolean haveBegun = true;
    for (Endpoint node : endpoints) {
      if (node.node().cache()) {
        long ids = (long) endpoints.indexOf(node) << Integer.SIZE;
        Pooler pooler =
            new Pooler(nodesOf(Node.DATABASE), nodesOf(node.node().site()), login, recorder, ids);
        haveBegun &= patiently(() -> actsOnce(node, pooler));
        run(node, false, 20, pooler);
      }
    }
    return haveBegun;
  }

  private List<Endpoint> nodesOf(String site) {
    return endpoints.stream().filter(each -> each.node().site().equals(site)).toList();
  }

  private boolean actsOnce(Endpoint node, Client client) throws InterruptedException {
    try (Session session = new Session(node, login, recorder, false)) {
      client.act(session);
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  private void define(List<String> schema) throws SQLException {
    try (Session session = new Session(endpoints.getFirst(), login, recorder, true)) {
      for (String definition : schema) {
        session.execute(definition);
      }
    }
  }

  public int letters() {
    return letters.size();
  }

  public long migrations() {
    return migrations.sum();
  }

  /** Gives a node its clients. */
  void use(Endpoint node) {
    endpoints.add(node);
    recorder.add(node.node());
    boolean isCache = node.node().cache();
    for (boolean usesLiterals : List.of(false, true)) {
      run(node, usesLiterals, isCache ? 5 : 50, new Reader(random.split(), grapevine, true));
      run(node, usesLiterals, 60, new Writer(random.split(), grapevine, recorder));
    }
    if (isWide) {
      run(node, false, isCache ? 10 : 100, new Searcher(wideRandom.split(), grapevine));
      run(node, false, 100, new Rewriter(wideRandom.split(), grapevine, recorder, rewrites));
    }
    if (isCache) {
      run(node, false, 3, new Reader(random.split(), grapevine, false));
      if (hasRereaders) {
        // Not drawn from the run's generator, so that the other clients' draws stay as they are.
        run(node, false, 3, new Rereader(recorder));
      }
      tasks.add(threads.submit(() -> watchWatermark(node)));
    } else {
      run(node, true, 40, new Auditor(grapevine, recorder));
      if (witness != null) {
        // All the others may queue behind the locks of a cut-off client, as PostgreSQL has them.
        sign(node);
      }
    }
  }

  /** Gives each cache enough clients that only sign for every home node to get one. */
  public void addSigners() {
    for (Endpoint node : endpoints) {
      for (int i = 0; node.node().cache() && i < SIGNERS; i++) {
        sign(node);
      }
    }
  }

  /** Adds a client whose writes wait for no lock. */
  private void sign(Endpoint node) {
    run(node, false, 60, session -> new Transaction(session, recorder, grapevine).whole(List.of()));
  }

  /** Stops the clients, and reads all the data through every node. */
  public void finish() throws InterruptedException, ExecutionException, SQLException {
    isRunning = false;
    for (Future<?> task : tasks) {
      task.get();
    }
    // Receipts come last, so that they account for every write that any read has seen.
    for (Form form : List.of(Form.EVERYTHING, Form.ALL_RECEIPTS)) {
      List<Callable<Boolean>> audits =
          endpoints.stream()
              .<Callable<Boolean>>map(node -> () -> patiently(() -> readsStrongly(node, form)))
              .toList();
      for (Future<Boolean> audit : threads.invokeAll(audits)) {
        audit.get();
      }
    }
    if (witness != null) {
      try (Session session = new Session(endpoints.getFirst(), login, recorder, true)) {
        witness.testify(session, recorder);
      }
    }
  }

  /** How many results the caches have patched, each since its last start. */
  public long patches() throws InterruptedException {
    long sum = 0;
    for (Endpoint node : endpoints) {
      sum += monitor.metric(node, "tidemark_patches_total");
    }
    return sum;
  }

  List<Endpoint> endpoints() {
    return endpoints;
  }

  Monitor monitor() {
    return monitor;
  }

  interface Condition {
    boolean holds() throws InterruptedException;
  }

  /** Waits for as long as any recovery may take, and says whether the condition came to hold. */
  static boolean patiently(Condition condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + RECOVERY_LIMIT.toNanos();
    while (!condition.holds()) {
      if (System.nanoTime() > deadlineNanos) {
        return false;
      }
      Thread.sleep(RETRY_PAUSE);
    }
    return true;
  }

  private boolean readsStrongly(Endpoint node, Form form) {
    try (Session session = new Session(node, login, recorder, false)) {
      session.setStaleness(0);
      return session.read(Statement.of(form), null).answered();
    } catch (SQLException _) {
      return false;
    }
  }

  private void run(Endpoint node, boolean usesLiterals, int pauseMillis, Client client) {
    Duration pause = Duration.ofNanos((long) (pauseMillis * 1e6 / speed));
    tasks.add(threads.submit(() -> serve(node, usesLiterals, pause, client)));
  }

  private @Nullable Void serve(Endpoint node, boolean usesLiterals, Duration pause, Client client)
      throws InterruptedException {
    long token = 0;
    Doubts doubts = new Doubts();
    while (isRunning) {
      try (Session session = new Session(node, login, recorder, usesLiterals)) {
        session.doubts = doubts;
        session.replaceToken(token);
        while (isRunning && session.isOpen()) {
          client.act(session);
          token = session.token();
          Thread.sleep(session.hasFailed() ? pause.plus(RETRY_PAUSE) : pause);
        }
      } catch (SQLException _) {
        Thread.sleep(RETRY_PAUSE); // The node is down. One that stays so fails the last reads.
      }
    }
    return null;
  }

  private @Nullable Void watchWatermark(Endpoint node) throws InterruptedException {
    long lastTs = 0;
    while (isRunning) {
      long ts = monitor.metric(node, "tidemark_recovered_watermark");
      if (ts > lastTs) {
        recorder.add(new Watermark(node.name(), recorder.nowUs(), ts));
        lastTs = ts;
      }
      Thread.sleep(WATCH_PAUSE);
    }
    return null;
  }

  @Override
  public void close() {
    isRunning = false;
    threads.shutdownNow();
    monitor.close();
  }
}
