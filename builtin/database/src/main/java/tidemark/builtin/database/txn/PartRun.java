package tidemark.builtin.database.txn;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.Database;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome.StepResult;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.RowCursor;
import tidemark.sql.RowSource;
import tidemark.sql.Scanned;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Workspace;
import tidemark.sql.plan.Definition;
import tidemark.sql.plan.Mutation;
import tidemark.sql.plan.Plan;
import tidemark.sql.plan.Query;
import tidemark.store.rows.Layer;
import tidemark.store.rows.LayeredRows;
import tidemark.store.rows.StoreErrors;
import tidemark.store.rows.Vacancies;
import tidemark.store.rows.View;
import tidemark.store.rows.Watcher;
import tidemark.store.state.Queries;
import tidemark.store.state.Sequences;

/** One run of one part of a transaction, over one snapshot. */
public final class PartRun implements Workspace {
  /** A read made at a cache, with the ranges that it reads now. */
  public record Earlier(Reading reading, long label) {}

  /** Watches a run. Any method may throw {@link Interrupted} or an error to stop it. */
  public interface Observer extends Watcher {

    void onRead(Reading reading);

    /** Null if statements are to run on this thread alone. */
    default BulkRewrite.@Nullable Host host() {
      return null;
    }
  }

  /** Stops a run without giving it an outcome. */
  public static final class Interrupted extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Interrupted() {
      super(null, null, false, false);
    }
  }

  private static final int RANGES_PER_READING = 1_024;
  private static final long MAX_RESULT_BYTES = 64 << 20;

  /** Results up to this size are made in the sequencer, and need no budget. */
  public static final long SMALL_RESULT_BYTES = 64 << 10;

  private final Request request;
  private final Transaction transaction;
  private final Observer observer;
  private final Sequences sequences;
  private final View view;
  private final List<Layer> layers;
  private final LayeredRows rows;
  private final List<Earlier> earlier = new ArrayList<>();
  private final List<StepResult> results = new ArrayList<>();
  private @Nullable SqlException error;
  private @Nullable Call replayable;
  private int lastTableId = -1;
  private long resultBytes;

  /** During a load, where to read each range. */
  private @Nullable Function<KeyRange, RowSource> sources;

  /** The layers are the view's, and any newer ones above them. */
  public PartRun(
      Request request,
      Transaction transaction,
      View view,
      List<Layer> layers,
      Sequences sequences,
      Observer observer) {
    this.request = request;
    this.transaction = transaction;
    this.view = view;
    this.sequences = sequences;
    this.observer = observer;
    this.layers = layers;
    List<Layer> stack = new ArrayList<>(layers.size() + 1);
    stack.add(transaction.changes().rows());
    stack.addAll(layers);
    this.rows = new LayeredRows(stack, observer);
  }

  /** Runs the part to its end or its first error. False if it was interrupted. */
  public boolean run() {
    request.rewind();
    try (rows) {
      request.write.earlierReads().forEach(this::reread);

      for (Write.Step step : request.write.steps()) {
        StepResult result = run(step);
        resultBytes += result.rows().bytes().length;
        if (resultBytes > MAX_RESULT_BYTES) {
          throw StoreErrors.tooLarge("the size of the results", MAX_RESULT_BYTES);
        }
        if (resultBytes > SMALL_RESULT_BYTES) {
          observer.onResultBytes(resultBytes);
        }
        results.add(result);
      }
    } catch (Interrupted e) {
      return false;
    } catch (RuntimeException | StackOverflowError e) {
      error = SqlException.of(e);
      // The storage closed under the statement, which is no answer to it.
      return !error.state().equals(Database.UNAVAILABLE);
    }
    return true;
  }

  public List<Earlier> earlier() {
    return earlier;
  }

  public List<StepResult> results() {
    return results;
  }

  public @Nullable SqlException error() {
    return error;
  }

  /**
   * Finds the ranges of an earlier read by running it now, not at its label. If nothing in them has
   * changed since the label, this run would have given the same rows then. But chance, or another
   * plan's way of breaking ties, may have given the client other rows, from other ranges.
   */
  private void reread(Write.EarlierRead read) {
    List<Scanned> scanned = new ArrayList<>();
    Query query;
    try {
      query = Queries.asQuery(transaction.plan(read.call().shape()));
      if (!read.gave(query.execute(read.call(), rows, scanned), query.isVolatile())) {
        scanned = query.allRangesOf(read.call());
      }
    } catch (SqlException e) {
      throw e.state().equals(Database.UNAVAILABLE) ? e : StoreErrors.staleRead();
    }
    if (query.readsTables()) {
      Reading reading = new Reading(query, read.call(), scanned);
      earlier.add(new Earlier(reading, read.label()));
      report(reading);
    }
  }

  private StepResult run(Write.Step step) {
    Call call = step.call();
    Plan plan = transaction.plan(call.shape());
    List<Scanned> scanned = new ArrayList<>();
    if (!step.moreArguments().isEmpty()) {
      if (plan instanceof Mutation mutation && plan.columns().isEmpty()) {
        return repeat(mutation, step);
      }
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "only a statement that returns no rows can be repeated");
    }
    StepResult result =
        switch (plan) {
          case Query query -> {
            ResultRows selected = query.execute(call, this, scanned);
            yield new StepResult(selected.count(), plan.columns(), selected);
          }
          case Mutation mutation -> once(mutation, call, scanned);
          case Definition definition -> {
            define(definition, call, scanned);
            yield rowless(0);
          }
        };
    report(new Reading(plan instanceof Definition ? null : plan, call, scanned));
    return result;
  }

  private StepResult once(Mutation mutation, Call call, List<Scanned> scanned) {
    BulkRewrite.Host host = observer.host();
    BulkRewrite rewrite = host == null ? null : BulkRewrite.of(request.write, transaction.plans());
    if (host != null && rewrite != null) {
      scanned.addAll(rewrite.scanned());
      try {
        return rowless(rewrite.run(view, transaction.changes(), host));
      } catch (SqlException e) {
        throw e.inArgumentRow(0);
      }
    }
    replayable = call;
    Mutation.Effect effect = mutate(mutation, call, 0, scanned);
    return new StepResult(effect.rowCount(), mutation.columns(), effect.returned());
  }

  private StepResult repeat(Mutation mutation, Write.Step step) {
    replayable = null;
    Call first = step.call();
    List<Scanned> scanned = new ArrayList<>();
    try (LayeredRows snapshot = new LayeredRows(layers);
        LayeredRows written = new LayeredRows(List.of(transaction.changes().rows()), observer)) {
      // The real clock, even in a simulation: it decides only how a row is found to be absent.
      Vacancies vacancies = new Vacancies(snapshot, System::nanoTime);
      sources = range -> vacancies.isVacant(range) ? written : rows;
      long count = mutate(mutation, first, 0, scanned).rowCount();
      int argumentRow = 1;
      for (byte[] arguments : step.moreArguments()) {
        if (scanned.size() >= RANGES_PER_READING) {
          report(new Reading(null, first, scanned));
          scanned = new ArrayList<>();
        }
        Call call = new Call(first.shape(), arguments, first.timeZone(), first.nowMicros());
        count += mutate(mutation, call, argumentRow++, scanned).rowCount();
      }
      report(new Reading(null, first, scanned));
      return rowless(count);
    } finally {
      sources = null;
    }
  }

  private Mutation.Effect mutate(
      Mutation mutation, Call call, int argumentRow, List<Scanned> scanned) {
    try {
      return mutation.execute(call, this, scanned);
    } catch (SqlException e) {
      throw e.inArgumentRow(argumentRow);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void define(Definition definition, Call call, List<Scanned> scanned) {
    RowSource recorded =
        (range, descending) -> {
          scanned.add(new Scanned(0, range));
          return rows.scan(range, descending);
        };
    Catalog before = transaction.catalog();
    Catalog after = definition.apply(call, before, recorded);
    if (after == before) {
      return;
    }
    transaction.define(after);
    for (Table table : after.tables()) {
      for (Index index : table.indexes()) {
        if (before.index(index.id()) == null && before.index(table.primaryKey().id()) != null) {
          IndexBuilder.build(table, index, recorded, transaction.changes().rows());
        }
      }
    }
  }

  private void report(Reading reading) {
    reading.scanned().forEach(scanned -> use(scanned.range().indexId()));
    observer.onRead(reading);
  }

  private void use(int indexId) {
    if (indexId != lastTableId) {
      lastTableId = indexId;
      transaction.use(indexId);
    }
  }

  private static StepResult rowless(long count) {
    return new StepResult(count, List.of(), new ResultRows(0, new byte[0]));
  }

  @Override
  public RowCursor scan(KeyRange range, boolean descending) {
    return sourceOf(range).scan(range, descending);
  }

  @Override
  public RowCursor lookUp(KeyRange range) {
    return sourceOf(range).lookUp(range);
  }

  private RowSource sourceOf(KeyRange range) {
    return sources == null ? rows : sources.apply(range);
  }

  @Override
  public void checkpoint() {
    rows.checkpoint();
  }

  @Override
  public void pulse() {
    rows.pulse();
  }

  @Override
  public void onWorkingBytes(long bytes) {
    observer.onWorkingBytes(bytes);
  }

  @Override
  public void onResultBytes(long bytes) {
    observer.onResultBytes(resultBytes + bytes);
  }

  @Override
  public void change(Table table, byte @Nullable [] oldRow, byte @Nullable [] newRow) {
    use(table.primaryKey().id());
    transaction.changes().change(table, oldRow, newRow, replayable);
    observer.onRow();
  }

  @Override
  public long nextValue(int sequenceId) {
    if (transaction.newSequences().containsKey(sequenceId)) {
      return transaction.newSequences().merge(sequenceId, 1L, Long::sum);
    }
    return request.draw(sequenceId, () -> sequences.next(sequenceId, view));
  }

  @Override
  public void setLastValue(int sequenceId, long value) {
    if (transaction.newSequences().containsKey(sequenceId)) {
      transaction.newSequences().put(sequenceId, value);
    } else if (request.notesNewSetting(sequenceId, value)) {
      sequences.set(sequenceId, value, view);
    }
  }
}
