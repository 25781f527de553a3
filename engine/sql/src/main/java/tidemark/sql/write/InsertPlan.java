package tidemark.sql.write;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.Call;
import tidemark.sql.Errors;
import tidemark.sql.ResultColumn;
import tidemark.sql.RowRewrite;
import tidemark.sql.RowSource;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.bind.Binder;
import tidemark.sql.bind.Compilation;
import tidemark.sql.bind.Outputs;
import tidemark.sql.bind.Scope;
import tidemark.sql.catalog.Index;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.PendingRows;
import tidemark.sql.exec.Program;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.RowProducer;
import tidemark.sql.exec.Run;
import tidemark.sql.exec.Workspace;
import tidemark.sql.plan.Mutation;
import tidemark.sql.syntax.Command;

/** A planned {@code INSERT}. */
public final class InsertPlan implements Mutation {
  private final TargetTable target;

  /** For each row of {@code VALUES}, or once for a query, the value of every column. */
  private final List<Expr[]> rows = new ArrayList<>();

  private final RowProducer source;
  private final boolean readsTables;

  /** The positions of the unique indexes in which a duplicate is a conflict, or else an error. */
  private final int[] arbiters;

  private final int[] enforced;
  private final @Nullable Upsert upsert;
  private final Outputs returning;
  private final Program program;
  private final int expressions;

  /** {@code DO UPDATE}, over the existing row and the one that was {@code excluded}. */
  private record Upsert(Relation excluded, Expr[] values, Expr[] conditions) {}

  public InsertPlan(Compilation compilation, Command.Insert insert) {
    target = new TargetTable(compilation, insert.table(), insert.alias());
    InsertedValues inserted = new InsertedValues(compilation, target, insert);
    source = insert.query() == null ? RowProducer.UNIT : inserted.bindQuery(insert.query(), rows);
    inserted.bindRows(insert.rows(), rows);
    readsTables = !compilation.scans().isEmpty();
    Command.OnConflict onConflict = insert.onConflict();
    List<Index> indexes = target.table.indexes();
    int[] unique =
        IntStream.range(0, indexes.size()).filter(i -> indexes.get(i).unique()).toArray();
    IntPredicate arbitrates = i -> onConflict != null && arbitrates(onConflict, indexes.get(i));
    arbiters = Arrays.stream(unique).filter(arbitrates).toArray();
    enforced = Arrays.stream(unique).filter(arbitrates.negate()).toArray();
    if (onConflict != null && arbiters.length == 0) {
      throw onConflict.constraint() != null
          ? Errors.of("42704", "constraint \"%s\" does not exist", onConflict.constraint())
          : new SqlException(
              "42P10", "there is no unique constraint matching the ON CONFLICT specification");
    }
    upsert =
        onConflict == null || onConflict.assignments().isEmpty()
            ? null
            : bindUpsert(compilation, onConflict);
    returning = target.bindReturning(compilation, insert.returning());
    program = compilation.finish();
    expressions = compilation.expressionCount();
  }

  @Override
  public int expressions() {
    return expressions;
  }

  @Override
  public List<SqlType> parameterTypes() {
    return program.parameterTypes();
  }

  @Override
  public List<ResultColumn> columns() {
    return returning.columns();
  }

  @Override
  public Effect execute(Call call, Workspace workspace, List<Scanned> scanned) {
    Run run = new Run(program, call, workspace, scanned);
    Effects effects = new Effects(returning, workspace);
    Set<ByteBuffer> touched = upsert == null ? Set.of() : new HashSet<>();
    if (readsTables) {
      PendingRows pending = new PendingRows();
      forEachRow(run, values -> pending.add(Rows.encode(values)));
      for (ByteReader in = pending.reader(); in.remaining() > 0; ) {
        insert(Rows.decode(in.bytes()), run, effects, touched);
      }
    } else {
      forEachRow(run, values -> insert(values, run, effects, touched));
    }
    return effects.finish();
  }

  @Override
  public ScanFilters filters(Call call) {
    return program.filters(call);
  }

  @Override
  public @Nullable RowRewrite asRewrite(Call call, RowSource watcher) {
    return null;
  }

  private void forEachRow(Run run, Consumer<@Nullable Object[]> action) {
    source.forEach(
        run,
        () -> {
          for (Expr[] row : rows) {
            action.accept(Expr.evalAll(row, run));
          }
          return true;
        });
  }

  private void insert(
      @Nullable Object[] values, Run run, Effects effects, Set<ByteBuffer> touched) {
    byte[] row = target.accept(values, run);
    for (int index : arbiters) {
      byte[] existing = target.findDuplicate(index, values, run);
      if (existing != null) {
        if (upsert != null) {
          upsert.excluded.setRow(values, run);
          update(upsert, existing, run, effects, touched);
        }
        return;
      }
    }
    for (int index : enforced) {
      if (target.findDuplicate(index, values, run) != null) {
        throw target.duplicate(index, values, run);
      }
    }
    run.workspace().change(target.table, null, row);
    effects.addRow(run);
    if (upsert != null) {
      touched.add(primaryKey(values));
    }
  }

  private void update(
      Upsert clause, byte[] existing, Run run, Effects effects, Set<ByteBuffer> touched) {
    @Nullable Object[] before = target.table.decode(existing, 0, existing.length);
    if (touched.contains(primaryKey(before))) {
      throw new SqlException(
          "21000", "ON CONFLICT DO UPDATE command cannot affect row a second time");
    }
    target.relation.setRow(before, run);
    if (Expr.allHold(clause.conditions, run)) {
      @Nullable Object[] after = Expr.evalAll(clause.values, run);
      target.replace(existing, target.accept(after, run), run);
      effects.addRow(run);
      touched.add(primaryKey(after));
    }
  }

  private ByteBuffer primaryKey(@Nullable Object[] values) {
    return ByteBuffer.wrap(target.table.key(target.table.primaryKey(), values));
  }

  private boolean arbitrates(Command.OnConflict clause, Index index) {
    if (clause.constraint() != null) {
      return index.constraint() && index.name().equals(clause.constraint());
    }
    Set<Integer> named = new HashSet<>();
    clause.columns().forEach(column -> named.add(target.position(column)));
    return named.isEmpty() || named.equals(Set.copyOf(index.columns()));
  }

  private Upsert bindUpsert(Compilation compilation, Command.OnConflict clause) {
    if (target.relation.alias().equals("excluded")) {
      throw Errors.unsupported("ON CONFLICT DO UPDATE of a table that is called excluded");
    }
    Relation excluded = compilation.relation(target.table, "excluded");
    Scope scope = Scope.of(target.relation, excluded);
    Expr[] values = target.bindAssignments(compilation, scope, clause.assignments());
    Expr[] conditions =
        new Binder(compilation, scope, "WHERE").conjuncts(clause.where()).toArray(Expr[]::new);
    for (Expr[] part : List.of(values, conditions)) {
      Arrays.stream(part).forEach(each -> TargetTable.withoutSubquery(each, "ON CONFLICT"));
    }
    return new Upsert(excluded, values, conditions);
  }
}
