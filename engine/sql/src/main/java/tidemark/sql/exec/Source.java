package tidemark.sql.exec;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/** Produces rows by putting each in its slots and calling a sink. */
public interface Source {
  /** The one row of a query that has no {@code FROM}. */
  Source UNIT = (run, sink) -> sink.accept();

  /** Takes the current row. */
  interface Sink {
    /** False if no more rows are wanted. */
    boolean accept();
  }

  /** False if the sink stopped it. */
  boolean forEach(Run run, Sink sink);

  /** A source of the same rows to be run many times, which may remember them in this memory. */
  default Source forRepeatedUse(Run.Memory memory) {
    return this;
  }

  /** The same rows, in which any slot but these may be left null. */
  default Source needing(BitSet slots) {
    return this;
  }

  default Source filtered(List<Expr> conditions) {
    if (conditions.isEmpty()) {
      return this;
    }
    record Filtered(Source rows, Expr[] conditions) implements Source {
      @Override
      public boolean forEach(Run run, Sink sink) {
        return rows.forEach(run, () -> !Expr.allHold(conditions, run) || sink.accept());
      }

      @Override
      public Source forRepeatedUse(Run.Memory memory) {
        return new Filtered(rows.forRepeatedUse(memory), conditions);
      }
    }
    return new Filtered(this, conditions.toArray(Expr[]::new));
  }

  /** For each of these rows, every row of {@code right}, which may depend on it. */
  default Source join(Source right) {
    return (run, sink) -> {
      Run.Memory memory = run.memory();
      Source inner = right.forRepeatedUse(memory);
      boolean finished = forEach(run, () -> inner.forEach(run, sink));
      memory.release();
      return finished;
    };
  }

  /** These rows or, if there are none, one in which all of the relation's columns are null. */
  default Source orNulls(Relation relation) {
    record OrNulls(Source rows, Relation relation) implements Source {
      @Override
      public boolean forEach(Run run, Sink sink) {
        boolean[] matched = {false};
        Sink noting =
            () -> {
              matched[0] = true;
              return sink.accept();
            };
        boolean finished = rows.forEach(run, noting);
        if (matched[0]) {
          return finished;
        }
        Arrays.fill(run.slots, relation.firstSlot(), relation.cursorSlot(), null);
        return sink.accept();
      }

      @Override
      public Source forRepeatedUse(Run.Memory memory) {
        return new OrNulls(rows.forRepeatedUse(memory), relation);
      }
    }
    return new OrNulls(this, relation);
  }

  /** The integers of {@code generate_series}, from its start, stop and step. */
  static Source series(List<Expr> bounds, int slot) {
    return (run, sink) -> {
      if (!(bounds.get(0).eval(run) instanceof Long start
          && bounds.get(1).eval(run) instanceof Long stop
          && bounds.get(2).eval(run) instanceof Long step)) {
        return true;
      }
      if (step == 0) {
        throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
      }
      for (long value = start; step > 0 ? value <= stop : value >= stop; value += step) {
        run.visitRow();
        run.slots[slot] = value;
        if (!sink.accept()) {
          return false;
        }
        boolean overflows = (value + step < value) == (step > 0);
        if (overflows) {
          break;
        }
      }
      return true;
    };
  }
}
