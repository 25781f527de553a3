package tidemark.sql.exec;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.Arithmetic;
import tidemark.core.Comparisons;
import tidemark.core.Interval;
import tidemark.core.SqlType;
import tidemark.sql.Errors;

/** One aggregate of a query, which leaves its value for each group in a slot. */
public record Aggregate(Kind kind, boolean distinct, Expr argument, Expr.Slot result) {
  public enum Kind {
    COUNT,
    SUM,
    AVG,
    MIN,
    MAX,
    /** Its argument is a {@link Collected}. */
    COLLECT;

    public static @Nullable Kind named(String function) {
      return switch (function) {
        case "count" -> COUNT;
        case "sum" -> SUM;
        case "avg" -> AVG;
        case "min" -> MIN;
        case "max" -> MAX;
        default -> null;
      };
    }

    public SqlType resultType(SqlType argument) {
      return switch (this) {
        case COUNT -> SqlType.BIGINT;
        case SUM, AVG -> {
          if (argument == SqlType.DOUBLE || argument == SqlType.INTERVAL) {
            yield argument;
          }
          boolean small = argument == SqlType.SMALLINT || argument == SqlType.INTEGER;
          yield this == SUM && small ? SqlType.BIGINT : SqlType.NUMERIC;
        }
        case COLLECT -> argument;
        case MIN, MAX -> argument.isText() ? SqlType.TEXT : argument;
      };
    }
  }

  /** The slot that it adds up, if it is a plain sum or average of an exact column; else -1. */
  public int summedSlot() {
    boolean adds = (kind == Kind.SUM || kind == Kind.AVG) && !distinct;
    return adds
            && argument instanceof Expr.Slot(int slot, SqlType type)
            && (type == SqlType.NUMERIC || type.isInteger())
        ? slot
        : -1;
  }

  static Accumulator[] start(List<Aggregate> aggregates) {
    Accumulator[] accumulators = new Accumulator[aggregates.size()];
    for (int i = 0; i < accumulators.length; i++) {
      accumulators[i] = new Accumulator(aggregates.get(i));
    }
    return accumulators;
  }

  /** The aggregate of the rows of one group so far. */
  static final class Accumulator {
    private final Aggregate aggregate;
    private final @Nullable Set<Object> seen;
    private long count;

    /** The part of a sum that an overflow or another scale has not moved to {@link #value}. */
    private long digits;

    private int scale;

    /** The sum of squared deviations of the doubles that are averaged. */
    private double spread;

    private @Nullable Object value;
    private Addend.@Nullable Terms terms;

    private @Nullable List<Collected.Input> inputs;

    Accumulator(Aggregate aggregate) {
      this.aggregate = aggregate;
      this.seen = aggregate.distinct ? new HashSet<>() : null;
    }

    void add(Run run, Run.Memory memory) {
      if (aggregate.argument instanceof StoredNumber stored && stored.addIfSmall(run, this)) {
        count++;
        return;
      }
      Object next = aggregate.argument.eval(run);
      if (next == null) {
        return;
      }
      if (seen != null) {
        if (!seen.add(Comparisons.normalize(next))) {
          return;
        }
        memory.hold(2 * Run.Memory.sizeOfValue(next));
      }
      count++;
      switch (aggregate.kind) {
        case COUNT -> {}
        case COLLECT -> collect((Collected.Input) next, memory);
        case SUM, AVG -> addToSum(next);
        case MIN -> keepIf(value == null || Comparisons.compare(next, value) <= 0, next, memory);
        case MAX -> keepIf(value == null || Comparisons.compare(next, value) >= 0, next, memory);
      }
    }

    /** Puts the result in its slot, and starts afresh. */
    void finish(Run run) {
      run.slots[aggregate.result.index()] = result(run);
      count = 0;
      digits = 0;
      scale = 0;
      spread = 0;
      value = null;
      terms = null;
      inputs = null;
      if (seen != null) {
        seen.clear();
      }
    }

    void addDigits(long more, int theirScale) {
      long sum = digits + more;
      if (theirScale != scale || ((digits ^ sum) & (more ^ sum)) < 0) {
        value = count == 0 ? null : numericSum();
        sum = more;
      }
      digits = sum;
      scale = theirScale;
    }

    private void keepIf(boolean isBest, Object next, Run.Memory memory) {
      if (isBest) {
        memory.hold(LargeValues.weigh(next) - LargeValues.weigh(value));
        value = next;
      }
    }

    private void collect(Collected.Input input, Run.Memory memory) {
      memory.hold(input.bytes());
      if (inputs == null) {
        inputs = new ArrayList<>();
      }
      inputs.add(input);
    }

    private void addToSum(Object next) {
      if (aggregate.argument instanceof Addend) {
        terms = terms == null ? new Addend.Terms() : terms;
        terms.add((Double) next);
      }
      if (next instanceof Long integer) {
        addDigits(integer, 0);
      } else if (next instanceof Interval span) {
        value = value instanceof Interval sum ? sum.plus(span) : span.requireFinite();
      } else if (next instanceof Double real && aggregate.kind == Kind.AVG) {
        addToMean(real);
      } else {
        value = value == null ? next : Arithmetic.add(aggregate.result.type(), value, next);
      }
    }

    /** PostgreSQL starts from +0, and fails if the variance that it keeps alongside overflows. */
    private void addToMean(double next) {
      double before = value instanceof Double sum ? sum : 0;
      double after = (Double) Arithmetic.add(SqlType.DOUBLE, before, next);
      if (count > 1) {
        double deviation = next * (double) count - after;
        spread += deviation * deviation / ((double) count * (double) (count - 1));
      }
      if (Double.isInfinite(spread) && Double.isFinite(after)) {
        throw Errors.of("22003", "value out of range: overflow");
      }
      value = after;
    }

    @Nullable Object result(Run run) {
      if (inputs != null) {
        return ((Collected) aggregate.argument).finish(inputs, run);
      }
      if (aggregate.kind == Kind.COUNT) {
        return count;
      }
      if (count == 0 || aggregate.kind == Kind.MIN || aggregate.kind == Kind.MAX) {
        return value;
      }
      if (value instanceof Interval sum) {
        return aggregate.kind == Kind.AVG ? sum.scaled(part -> part / (double) count) : sum;
      }
      if (value instanceof Double sum) {
        return aggregate.kind == Kind.AVG ? sum / (double) count : sum;
      }
      if (aggregate.kind == Kind.AVG) {
        return Arithmetic.average(numericSum(), count);
      }
      if (aggregate.result.type() == SqlType.BIGINT) {
        return digits;
      }
      return numericSum();
    }

    private BigDecimal numericSum() {
      BigDecimal rest = BigDecimal.valueOf(digits, scale);
      return value instanceof BigDecimal moved ? moved.add(rest) : rest;
    }
  }
}
