package tidemark.frontend.catalog;

import org.jspecify.annotations.Nullable;

/** The state of one execution of a catalog query. */
final class Run {
  /** It runs on the node's only thread, so its work is bounded: a step is about one row's visit. */
  private static final long MAX_STEPS = 5_000_000;

  final SystemTables tables;
  final @Nullable Object[] arguments;

  /** The current row of each source in the statement; null while an outer join finds none. */
  @Nullable Object[] @Nullable [] rows;

  private long steps;

  Run(SystemTables tables, @Nullable Object[] arguments, int sources) {
    this.tables = tables;
    this.arguments = arguments;
    rows = new Object[sources][];
  }

  void charge(long work) {
    steps += work;
    if (steps > MAX_STEPS) {
      throw Datums.tooComplex();
    }
  }
}
