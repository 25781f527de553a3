package tidemark.frontend;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.Backend;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.results.Source;
import tidemark.sql.Call;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;
import tidemark.sql.plan.Mutation;
import tidemark.sql.plan.Plan;
import tidemark.sql.plan.Query;
import tidemark.sql.plan.Signature;
import tidemark.sql.planner.MemoryTables;

/** A database in the test's own thread, which records what it is asked and can be made to wait. */
public final class FakeBackend implements Backend {
  public final List<Read> reads = new ArrayList<>();
  public final List<Write> writes = new ArrayList<>();

  /** While it holds, requests run only when the test runs them. */
  public boolean holding;

  public final List<Runnable> held = new ArrayList<>();
  public boolean ready = true;
  public boolean conflicts;
  public long lastWaitedNanos;

  /** How many reads it has been told to expect. */
  public int announced;

  public int readsAtOnce;

  /** Whether the node is behind every token, so that each catalog has to be asked for. */
  public boolean behind;

  /** Whether no fresh catalog is to be had. */
  public boolean cutOff;

  /** How far its time is behind, until a held request for home's has run. */
  public long frozenMicros;

  public int catalogRequests;

  public Source source = Source.NODE;
  public SqlException writeFailure;

  private final Map<UUID, Tables> open = new HashMap<>();
  private final Map<String, ResultRows> cached = new HashMap<>();
  private Tables tables = new Tables();
  private Tables initial;
  private long initialTs;
  private Catalog catalog = Catalog.EMPTY;
  private Catalog frozen;
  private long frozenTs;
  private long lostAfterTs;
  private long lostThroughTs;
  private long setBacks;
  private long lastTs = 100;

  public static FakeBackend withHotels() {
    FakeBackend backend = new FakeBackend();
    backend.commit("CREATE TABLE hotels (id int PRIMARY KEY, name text)");
    backend.commit("INSERT INTO hotels VALUES (1, 'Ritz'), (2, 'Savoy'), (3, 'Adlon')");
    backend.initial = backend.tables;
    backend.initialTs = backend.lastTs;
    return backend;
  }

  /** Goes back to the three hotels. */
  public void reset() {
    install(initial);
    reads.clear();
    writes.clear();
  }

  /** Starts another line of commits with the same timestamps, as an old copy of a disk may. */
  public void setBack() {
    setBacks++;
  }

  /** Goes back to the three hotels as a restore does, which loses the timestamps since. */
  public void restore() {
    lostAfterTs = initialTs;
    lostThroughTs = lastTs;
    frozen = null;
    install(initial);
  }

  private boolean isLost(long token) {
    return token > lostAfterTs && token <= lostThroughTs;
  }

  /** A commit by some other client. */
  public void commit(String sql) {
    Tables changed = tables.copy();
    changed.run(new Call(new Shape(sql, List.of()), new byte[0], "UTC", 0));
    install(changed);
  }

  /** The node finds out that it is in front of PostgreSQL. */
  public void turnOutToBeAMirror() {
    catalog = Catalog.mirroring(new Origin("shop", 0, Definitions.NONE), 1, List.of());
  }

  /** From now on the node's own catalog stays as it is. */
  public void freezeCatalog() {
    frozen = catalog;
    frozenTs = lastTs;
  }

  public void release() {
    holding = false;
    while (!held.isEmpty()) {
      held.removeFirst().run();
    }
  }

  /** Answers one request at a time, and lets the client go on after each. */
  public void releaseAll(Runnable client) {
    while (!held.isEmpty()) {
      held.removeFirst().run();
      client.run();
    }
    holding = false;
  }

  public long lastTs() {
    return lastTs;
  }

  public int openTransactions() {
    return open.size();
  }

  /** Each part that was sent, as its number of steps and its ending. */
  public String parts() {
    return writes.stream()
        .map(write -> write.steps().size() + ":" + write.ending())
        .collect(Collectors.joining(" "));
  }

  @Override
  public Catalog catalogAt(long token) {
    if (behind) {
      return null;
    }
    if (frozen != null) {
      return token > frozenTs ? null : frozen;
    }
    return token > lastTs || isLost(token) ? null : catalog;
  }

  @Override
  public void catalog(long token, long maxStalenessNanos, long waitedNanos, Reply<Catalog> reply) {
    catalogRequests++;
    if (cutOff) {
      reply.fail(new SqlException(SqlState.READ_REFUSED, "cut off"));
    } else {
      answer(reply, token, () -> catalog);
    }
  }

  @Override
  public long nowMicros() {
    return 1_800_000_000_000_000L - frozenMicros;
  }

  @Override
  public boolean isTimeInDoubt() {
    return frozenMicros != 0;
  }

  @Override
  public void awaitTime(long waitedNanos, Reply<Boolean> reply) {
    if (cutOff) {
      reply.fail(new SqlException(SqlState.READ_REFUSED, "cut off"));
      return;
    }
    held.add(
        () -> {
          frozenMicros = 0;
          reply.succeed(true);
        });
  }

  @Override
  public void read(Read read, long waitedNanos, Reply<ReadResult> reply) {
    reads.add(read);
    lastWaitedNanos = waitedNanos;
    Call call = read.call();
    String key = call.shape() + Arrays.toString(call.arguments());
    answer(
        reply,
        read.token(),
        () -> {
          ResultRows rows = cached.computeIfAbsent(key, _ -> select(call));
          long label = read.pinnedTs() == 0 ? lastTs : read.pinnedTs();
          return new ReadResult(
              rows, label, catalog.version(), source, new UUID(setBacks, lostThroughTs));
        });
  }

  private ResultRows select(Call call) {
    try {
      return tables.run(call).returned();
    } catch (SqlException error) {
      // The tables do not know their catalog's version.
      throw Signature.isMismatch(error) ? Signature.mismatch(catalog) : error;
    }
  }

  @Override
  public void expect(List<Call> calls) {
    announced += calls.size();
  }

  @Override
  public void write(Write write, long waitedNanos, Reply<WriteOutcome> reply) {
    writes.add(write);
    lastWaitedNanos = waitedNanos;
    answer(reply, 0, () -> run(write));
  }

  @Override
  public void readAtOnce(Read read, Reply<ReadResult> reply) {
    readsAtOnce++;
    if (!holding) {
      read(read, 0, reply);
    }
  }

  @Override
  public void explain(Call call, Reply<List<String>> reply) {
    reply.succeed(List.of("explained"));
  }

  @Override
  public boolean isReady() {
    return ready;
  }

  private WriteOutcome run(Write write) {
    if (writeFailure != null) {
      throw writeFailure;
    }
    Tables view = write.part() == 0 ? tables.copy() : open.remove(write.transaction());
    List<WriteOutcome.StepResult> results = new ArrayList<>();
    try {
      for (Write.Step step : write.steps()) {
        results.add(run(step, view));
      }
      if (conflicts && write.ending() == Write.Ending.COMMIT) {
        throw new SqlException(SqlState.SERIALIZATION_FAILURE, "conflict");
      }
    } catch (SqlException error) {
      WriteOutcome failure = new WriteOutcome(results, error, lastTs);
      if (write.staysOpenAfter(failure)) {
        open.put(write.transaction(), view);
      }
      return failure;
    }
    switch (write.ending()) {
      case COMMIT -> install(view);
      case STAY_OPEN -> open.put(write.transaction(), view);
      case ROLL_BACK -> {}
    }
    return new WriteOutcome(results, null, lastTs);
  }

  private static WriteOutcome.StepResult run(Write.Step step, Tables view) {
    Call call = step.call();
    List<ResultColumn> columns = view.plan(call.shape()).columns();
    int argumentRow = 0;
    try {
      Mutation.Effect first = view.run(call);
      long count = first.rowCount();
      for (byte[] arguments : step.moreArguments()) {
        argumentRow++;
        count += view.run(new Call(call.shape(), arguments, call.timeZone(), 0)).rowCount();
      }
      return new WriteOutcome.StepResult(count, columns, first.returned());
    } catch (SqlException error) {
      throw error.inArgumentRow(argumentRow);
    }
  }

  private void install(Tables changed) {
    lastTs++;
    if (!Arrays.equals(changed.catalog().encode(), tables.catalog().encode())) {
      catalog = changed.catalog().withVersion(lastTs);
    }
    tables = changed;
    cached.clear();
  }

  private <T> void answer(Reply<T> reply, long token, Supplier<T> work) {
    Runnable request =
        () -> {
          T value;
          try {
            if (token > lastTs || isLost(token)) {
              throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "no such token");
            }
            value = work.get();
          } catch (SqlException error) {
            reply.fail(error);
            return;
          }
          reply.succeed(value);
        };
    if (holding) {
      held.add(request);
    } else {
      request.run();
    }
  }

  /** Tables that can be copied, by running their changes again. */
  private static final class Tables {
    private final MemoryTables rows = new MemoryTables();
    private final List<Call> changes = new ArrayList<>();

    Tables copy() {
      Tables copy = new Tables();
      changes.forEach(copy::run);
      return copy;
    }

    Catalog catalog() {
      return rows.catalog();
    }

    Plan plan(Shape shape) {
      return rows.plan(shape);
    }

    Mutation.Effect run(Call call) {
      Plan plan = plan(call.shape());
      if (!(plan instanceof Query)) {
        changes.add(call);
      }
      if (plan instanceof Mutation mutation) {
        return mutation.execute(call, rows, new ArrayList<>());
      }
      ResultRows result = rows.execute(call);
      return new Mutation.Effect(result.count(), result);
    }
  }
}
