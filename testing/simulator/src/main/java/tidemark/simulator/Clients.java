package tidemark.simulator;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.simulator.model.ModelStatement.control;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import tidemark.core.Scheduler;
import tidemark.simulator.Driver.Outcome;
import tidemark.simulator.model.Application;
import tidemark.simulator.model.ModelStatement;
import tidemark.testkit.World;

/** The application's users. They arrive at random, whether or not earlier ones were answered. */
final class Clients {
  static final long MAX_STALENESS_MILLIS = 2000;

  private static final int USERS = 6;
  private static final long NEVER_ISSUED_MICROS = 30 * 86_400_000_000L;

  private final Driver.Context context;
  private final World world;
  private final Scenario scenario;
  private final Cluster cluster;
  private final Ledger ledger;
  private final Application application;
  private final RandomGenerator random;
  private final long[] tokens = new long[USERS];
  private final Map<Endpoint, ArrayDeque<Driver>> pools = new HashMap<>();
  private boolean stopped;

  Clients(Driver.Context context, Scenario scenario, Cluster cluster, Application application) {
    this.context = context;
    this.scenario = scenario;
    this.cluster = cluster;
    this.application = application;
    world = context.world();
    ledger = context.ledger();
    random = world.newRandom();
  }

  void start() {
    repeat(scenario.readsPerSecond(), this::read);
    repeat(scenario.writesPerSecond(), this::write);
    repeat(1, this::rush);
  }

  void stop() {
    stopped = true;
  }

  private void repeat(int perSecond, IntConsumer action) {
    world.after(
        (long) (random.nextExponential() * Scheduler.SECONDS / perSecond),
        () -> {
          if (!stopped) {
            action.accept(random.nextInt(USERS));
            repeat(perSecond, action);
          }
        });
  }

  /** Requests that arrive in one instant are merged, batched and run side by side. */
  private void rush(int user) {
    Endpoint endpoint = cluster.anyEndpoint(random);
    ModelStatement query = application.query();
    boolean writes = random.nextBoolean();
    for (int i = random.nextInt(4, 10); i > 0; i--) {
      if (writes) {
        new Visit(user, endpoint).transact(someSteps());
      } else {
        long token = tokens[random.nextInt(USERS)];
        new Visit(user, cluster.anyEndpoint(random), token, MAX_STALENESS_MILLIS).readOne(query);
      }
    }
  }

  private void read(int user) {
    Endpoint endpoint = cluster.anyEndpoint(random);
    if (random.nextInt(12) == 0) {
      Visit visit = new Visit(user, endpoint);
      visit.beginWithReads(true, transaction -> visit.commitReads(transaction));
      return;
    }
    long token =
        switch (random.nextInt(4)) {
          case 0, 1 -> 0;
          case 2 -> tokens[user];
          default ->
              random.nextInt(50) == 0
                  ? ledger.closedTs() + NEVER_ISSUED_MICROS
                  : Arrays.stream(tokens).max().orElseThrow();
        };
    long stalenessMillis =
        switch (random.nextInt(20)) {
          case 0 -> 0;
          case 1, 2 -> random.nextLong(MAX_STALENESS_MILLIS);
          default -> MAX_STALENESS_MILLIS;
        };
    new Visit(user, endpoint, token, stalenessMillis).readSome();
  }

  private void write(int user) {
    Visit visit = new Visit(user, cluster.anyEndpoint(random));
    int kind = random.nextInt(11);
    Transaction bare = kind < 3 ? ledger.beginBare() : null;
    if (bare != null) {
      ModelStatement statement =
          random.nextDouble() < scenario.definitionShare()
              ? application.definition(ledger.newest())
              : someWrite();
      visit.driver.add(List.of(statement), bare, true).send(visit::readBack);
    } else if (kind < 8) {
      boolean rebuilds = random.nextDouble(4) < scenario.definitionShare();
      visit.transact(rebuilds ? application.rebuild() : someSteps());
    } else if (kind < 10) {
      visit.beginWithReads(
          random.nextBoolean(), transaction -> visit.finish(transaction, someSteps()));
    } else {
      visit.pipeWrites();
    }
  }

  private ModelStatement someWrite() {
    return random.nextInt(8) == 0 ? application.copy(ledger.newest()) : application.mutation();
  }

  private List<ModelStatement> someSteps() {
    List<ModelStatement> steps = new ArrayList<>(List.of(someWrite()));
    while (random.nextInt(3) == 0) {
      steps.add(random.nextBoolean() ? application.mutation() : application.query());
    }
    return steps;
  }

  private List<ModelStatement> someQueries() {
    List<ModelStatement> queries = new ArrayList<>();
    do {
      queries.add(random.nextInt(20) == 0 ? application.catalogQuery() : application.query());
    } while (random.nextInt(6) == 0);
    return queries;
  }

  /** One user's turn with a connection from a node's pool. */
  private final class Visit {
    final Driver driver;
    private final int user;
    private final ArrayDeque<Driver> pool;

    Visit(int user, Endpoint endpoint) {
      this(user, endpoint, tokens[user], MAX_STALENESS_MILLIS);
    }

    Visit(int user, Endpoint endpoint, long token, long stalenessMillis) {
      this.user = user;
      pool = pools.computeIfAbsent(endpoint, _ -> new ArrayDeque<>());
      driver = pool.isEmpty() ? new Driver(context, endpoint, true) : pool.pop();
      driver.begin(token, stalenessMillis);
    }

    void readOne(ModelStatement query) {
      driver.read(List.of(query)).send(this::leave);
    }

    void readSome() {
      do {
        driver.read(someQueries());
      } while (random.nextInt(4) == 0);
      driver.send(this::leave);
    }

    /** Several transactions and reads, none of which waits for the answer to the one before. */
    void pipeWrites() {
      for (int i = random.nextInt(2, 5); i > 0; i--) {
        Transaction transaction = ledger.begin();
        driver.add(
            List.of(application.mutation(), Application.receipt(transaction.id)),
            transaction,
            true);
        if (random.nextBoolean()) {
          driver.read(someQueries());
        }
      }
      driver.send(this::leave);
    }

    void beginWithReads(boolean pinned, Consumer<Transaction> then) {
      Transaction transaction = ledger.begin();
      transaction.pinned = pinned;
      String begin = pinned ? "BEGIN ISOLATION LEVEL REPEATABLE READ" : "BEGIN";
      readOn(transaction, List.of(control(begin), application.query()), then);
    }

    private void readOn(
        Transaction transaction, List<ModelStatement> next, Consumer<Transaction> then) {
      driver.add(next, transaction, false);
      if (random.nextInt(5) < 2) {
        sendAndThink(1, () -> then.accept(transaction));
      } else {
        sendAndThink(200 * MILLIS, () -> readOn(transaction, List.of(application.query()), then));
      }
    }

    void commitReads(Transaction transaction) {
      driver.add(List.of(control("COMMIT")), transaction, true).send(this::leave);
    }

    void transact(List<ModelStatement> steps) {
      Transaction transaction = ledger.begin();
      if (random.nextBoolean()) {
        steps.add(Application.receipt(transaction.id));
        driver.add(steps, transaction, true).send(this::readBack);
      } else {
        steps.addFirst(control("BEGIN"));
        finish(transaction, steps);
      }
    }

    /** Sends the rest of an explicit transaction, in one request or several. */
    void finish(Transaction transaction, List<ModelStatement> steps) {
      boolean commits = random.nextInt(12) != 0;
      steps.add(Application.receipt(transaction.id));
      steps.add(control(commits ? "COMMIT" : "ROLLBACK"));
      sendParts(transaction, steps, commits);
    }

    private void sendParts(Transaction transaction, List<ModelStatement> left, boolean commits) {
      if (left.size() == 1 || random.nextInt(3) != 0) {
        driver.add(left, transaction, commits).send(this::readBack);
      } else {
        int size = random.nextInt(1, left.size());
        driver.add(left.subList(0, size), transaction, false);
        sendAndThink(
            100 * MILLIS, () -> sendParts(transaction, left.subList(size, left.size()), commits));
      }
    }

    private void sendAndThink(long maxNanos, Runnable then) {
      driver.send(
          outcome -> {
            if (outcome.error() == null) {
              world.after(random.nextLong(maxNanos), then);
            } else {
              leave(outcome);
            }
          });
    }

    void readBack(Outcome outcome) {
      long token = driver.token();
      leave(outcome);
      if (outcome.error() == null) {
        Endpoint next = random.nextBoolean() ? driver.endpoint : cluster.anyEndpoint(random);
        new Visit(user, next, token, MAX_STALENESS_MILLIS).readOne(application.query());
      }
    }

    /** Users throw away a token that a restore has lost. */
    private void leave(Outcome outcome) {
      long token = driver.token();
      if (outcome.error() != null && outcome.error().sqlState().equals("22023")) {
        Arrays.setAll(tokens, each -> tokens[each] == token ? 0 : tokens[each]);
      } else if (token <= ledger.closedTs()) {
        tokens[user] = Math.max(tokens[user], token);
      }
      driver.tidy(() -> pool.push(driver));
    }
  }
}
