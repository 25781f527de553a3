package tidemark.frontend.catalog;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;

/**
 * A compiled expression.
 *
 * @param sources the sources whose current rows it reads, a bit each
 */
record Term(SqlType type, BitSet sources, Evaluator evaluator) {
  interface Evaluator {
    @Nullable Object evaluate(Run run);
  }

  static Term of(SqlType type, List<Term> operands, Evaluator evaluator) {
    BitSet sources = new BitSet();
    operands.forEach(operand -> sources.or(operand.sources));
    return new Term(type, sources, evaluator);
  }

  static Term column(SqlType type, int source, int position) {
    BitSet sources = new BitSet();
    sources.set(source);
    return new Term(
        type,
        sources,
        run -> {
          @Nullable Object[] row = run.rows[source];
          return row == null ? null : row[position];
        });
  }

  @Nullable Object evaluate(Run run) {
    run.charge(1);
    return evaluator.evaluate(run);
  }

  static List<@Nullable Object> evaluateAll(List<Term> terms, Run run) {
    List<@Nullable Object> values = new ArrayList<>(terms.size());
    terms.forEach(term -> values.add(term.evaluate(run)));
    return values;
  }

  /** The type of the first term that has one of its own. */
  static SqlType commonType(List<Term> terms) {
    return terms.stream()
        .map(Term::type)
        .filter(type -> type != SqlType.UNKNOWN)
        .findFirst()
        .orElse(SqlType.UNKNOWN);
  }
}
