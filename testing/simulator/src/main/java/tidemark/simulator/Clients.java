package tidemark.simulator;

import static tidemark.core.Scheduler.MILLIS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.origin.Write;
import tidemark.simulator.model.Application;
import tidemark.simulator.model.ModelStatement;
import tidemark.testkit.World;

/** The application's users. They arrive at random, whether or not earlier ones were answered. */
final class Clients {
  private static final int USERS = 6;
  private static final long NEVER_ISSUED_MICROS = 30 * 86_400_000_000L;

  private final World world;
  private final Scenario scenario;
  private final Cluster cluster;
  private final Ledger ledger;
  private final Calls calls;
  private final Application application;
  private final RandomGenerator random;
  private final long[] tokens = new long[USERS];
  private boolean stopped;

  Clients(
      World world,
      Scenario scenario,
      Cluster cluster,
      Ledger ledger,
      Calls calls,
      Application application) {
    this.world = world;
    this.scenario = scenario;
    this.cluster = cluster;
    this.ledger = ledger;
    this.calls = calls;
    this.application = application;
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
        transact(user, endpoint, List.of());
      } else {
        long token = tokens[random.nextInt(USERS)];
        read(user, cluster.anyEndpoint(random), query, token, Read.MAX_STALENESS_NANOS, 0, _ -> {});
      }
    }
  }

  private void read(int user) {
    Endpoint endpoint = cluster.anyEndpoint(random);
    if (random.nextInt(12) == 0) {
      readTogether(user, endpoint, new ArrayList<>(), true, _ -> {});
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
    long stalenessNanos =
        switch (random.nextInt(20)) {
          case 0 -> 0;
          case 1, 2 -> random.nextLong(Read.MAX_STALENESS_NANOS);
          default -> Read.MAX_STALENESS_NANOS;
        };
    read(user, endpoint, application.query(), token, stalenessNanos, 0, _ -> {});
  }

  private void read(
      int user,
      Endpoint endpoint,
      ModelStatement query,
      long token,
      long stalenessNanos,
      long pinnedTs,
      Consumer<ReadResult> then) {
    calls.read(
        endpoint,
        query,
        new Read(query.call(), token, stalenessNanos, pinnedTs),
        Reply.of(
            result -> {
              raise(user, result.label());
              then.accept(result);
            },
            error -> onError(token, error)));
  }

  /** The reads with which a transaction begins, at one snapshot if it is pinned. */
  private void readTogether(
      int user,
      Endpoint endpoint,
      List<Transaction.EarlierRead> done,
      boolean pinned,
      Consumer<List<Transaction.EarlierRead>> then) {
    ModelStatement query = application.query();
    long token = done.isEmpty() ? tokens[user] : done.getLast().label();
    long pinnedTs = pinned && !done.isEmpty() ? token : 0;
    read(
        user,
        endpoint,
        query,
        token,
        Read.MAX_STALENESS_NANOS,
        pinnedTs,
        result -> {
          done.add(new Transaction.EarlierRead(query, result.label(), result.rows().decode()));
          if (random.nextInt(5) < 2) {
            then.accept(done);
          } else {
            world.after(
                random.nextLong(200 * MILLIS),
                () -> readTogether(user, endpoint, done, pinned, then));
          }
        });
  }

  private void write(int user) {
    Endpoint endpoint = cluster.anyEndpoint(random);
    int kind = random.nextInt(10);
    Transaction bare = kind < 3 ? ledger.beginBare() : null;
    if (bare != null) {
      bare.steps.add(
          random.nextDouble() < scenario.definitionShare()
              ? application.definition(ledger.at(ledger.closedTs()))
              : application.mutation());
      send(user, endpoint, bare, tokens[user], List.of(1), Write.Ending.COMMIT);
    } else if (kind < 8) {
      transact(user, endpoint, List.of());
    } else {
      readTogether(
          user,
          endpoint,
          new ArrayList<>(),
          random.nextBoolean(),
          reads -> transact(user, endpoint, reads));
    }
  }

  private void transact(int user, Endpoint endpoint, List<Transaction.EarlierRead> reads) {
    Transaction transaction = ledger.begin();
    transaction.earlierReads.addAll(reads);
    transaction.steps.add(application.mutation());
    while (random.nextInt(3) == 0) {
      transaction.steps.add(random.nextBoolean() ? application.mutation() : application.query());
    }
    transaction.steps.add(Application.receipt(transaction.id));
    List<Integer> partSizes = new ArrayList<>();
    int left = transaction.steps.size();
    while (left > 0 && random.nextInt(4) == 0) {
      partSizes.add(random.nextInt(1, left + 1));
      left -= partSizes.getLast();
    }
    partSizes.add(left);
    long token = reads.isEmpty() ? tokens[user] : reads.getLast().label();
    Write.Ending ending = random.nextInt(20) == 0 ? Write.Ending.ROLL_BACK : Write.Ending.COMMIT;
    send(user, endpoint, transaction, token, partSizes, ending);
  }

  private void send(
      int user,
      Endpoint endpoint,
      Transaction transaction,
      long token,
      List<Integer> partSizes,
      Write.Ending ending) {
    calls.write(
        endpoint,
        transaction,
        token,
        partSizes,
        ending,
        Reply.of(
            label -> {
              raise(user, label);
              Endpoint next = random.nextBoolean() ? endpoint : cluster.anyEndpoint(random);
              read(user, next, application.query(), label, Read.MAX_STALENESS_NANOS, 0, _ -> {});
            },
            error -> onError(token, error)));
  }

  private void raise(int user, long label) {
    tokens[user] = Math.max(tokens[user], label);
  }

  /** Users throw away a token that a restore has lost. */
  private void onError(long token, SqlException error) {
    if (error.state().equals(SqlState.INVALID_PARAMETER_VALUE)) {
      Arrays.setAll(tokens, user -> tokens[user] == token ? 0 : tokens[user]);
    }
  }
}
