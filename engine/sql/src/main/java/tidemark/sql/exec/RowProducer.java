package tidemark.sql.exec;

import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/** Produces rows by putting each in its slots and calling a sink. */
public interface RowProducer {
  /** The one row of a query that has no {@code FROM}. */
  RowProducer UNIT = (run, sink) -> sink.accept();

  /** Takes the current row. */
  interface Sink {
    /** False if no more rows are wanted. */
    boolean accept();
  }

  /** False if the sink stopped it. */
  boolean forEach(Run run, Sink sink);

  /** A source of the same rows to be run many times, which may remember them in this memory. */
  default RowProducer forRepeatedUse(Run.Memory memory) {
    return this;
  }

  /** These rows, with some values of each put in consecutive slots. */
  default RowProducer computing(List<Expr> values, int firstSlot) {
    Expr[] computed = values.toArray(Expr[]::new);
    return (run, sink) ->
        forEach(
            run,
            () -> {
              for (int i = 0; i < computed.length; i++) {
                run.slots[firstSlot + i] = computed[i].eval(run);
              }
              return sink.accept();
            });
  }

  /** The rows of each source in turn. */
  static RowProducer concatenated(List<RowProducer> sources) {
    return (run, sink) -> {
      for (RowProducer source : sources) {
        run.visitRow();
        if (!source.forEach(run, sink)) {
          return false;
        }
      }
      return true;
    };
  }

  /** The rows of the first source whose gate does not hold. The last has no gate. */
  static RowProducer gated(List<Expr> gates, List<RowProducer> sources) {
    return (run, sink) -> {
      int chosen = 0;
      while (chosen < gates.size() && gates.get(chosen).holds(run)) {
        chosen++;
      }
      return sources.get(chosen).forEach(run, sink);
    };
  }

  /** The first of these rows. */
  default RowProducer first() {
    return (run, sink) -> {
      boolean[] wantsMore = {true};
      forEach(
          run,
          () -> {
            wantsMore[0] = sink.accept();
            return false;
          });
      return wantsMore[0];
    };
  }

  /** These rows, counted from 1 in a slot. */
  default RowProducer numbered(int slot) {
    return (run, sink) -> {
      long[] count = {0};
      return forEach(
          run,
          () -> {
            run.slots[slot] = ++count[0];
            return sink.accept();
          });
    };
  }

  /**
   * A row for each element of a list or stream. With several columns, an element is a list of their
   * values.
   */
  static RowProducer elements(Expr list, int firstSlot, int width) {
    return (run, sink) -> {
      Iterator<?> elements =
          switch (list.eval(run)) {
            case List<?> all -> all.iterator();
            case Stream<?> lazy -> lazy.iterator();
            case null, default -> Collections.emptyIterator();
          };
      while (elements.hasNext()) {
        Object element = elements.next();
        run.visitRow();
        for (int i = 0; i < width; i++) {
          run.slots[firstSlot + i] = width == 1 ? element : ((List<?>) element).get(i);
        }
        if (!sink.accept()) {
          return false;
        }
      }
      return true;
    };
  }

  default RowProducer filtered(List<Expr> conditions) {
    if (conditions.isEmpty()) {
      return this;
    }
    record Filtered(RowProducer rows, Expr[] conditions) implements RowProducer {
      @Override
      public boolean forEach(Run run, Sink sink) {
        return rows.forEach(run, () -> !Expr.allHold(conditions, run) || sink.accept());
      }

      @Override
      public RowProducer forRepeatedUse(Run.Memory memory) {
        return new Filtered(rows.forRepeatedUse(memory), conditions);
      }
    }
    return new Filtered(this, conditions.toArray(Expr[]::new));
  }

  /** For each of these rows, every row of {@code right}, which may depend on it. */
  default RowProducer join(RowProducer right) {
    return (run, sink) -> {
      Run.Memory memory = run.memory();
      RowProducer inner = right.forRepeatedUse(memory);
      boolean finished = forEach(run, () -> inner.forEach(run, sink));
      memory.release();
      return finished;
    };
  }

  /** These rows or, if there are none, one in which all of the relations' columns are null. */
  default RowProducer orNulls(List<Relation> relations) {
    record OrNulls(RowProducer rows, List<Relation> relations) implements RowProducer {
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
        for (int i = 0; i < relations.size(); i++) {
          Arrays.fill(run.slots, relations.get(i).firstSlot(), relations.get(i).cursorSlot(), null);
        }
        return sink.accept();
      }

      @Override
      public RowProducer forRepeatedUse(Run.Memory memory) {
        return new OrNulls(rows.forRepeatedUse(memory), relations);
      }
    }
    return new OrNulls(this, relations);
  }

  /** The integers of {@code generate_series}, from its start, stop and step. */
  static RowProducer series(List<Expr> bounds, int slot) {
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
