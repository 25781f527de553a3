package tidemark.frontend.catalog;

import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.sql.ResultColumn;

/**
 * Compiled rows: a table's, a function's or a subquery's.
 *
 * @param sources the outer sources whose current rows it reads, a bit each
 */
record Relation(
    List<ResultColumn> columns, BitSet sources, Function<Run, List<@Nullable Object[]>> rows) {}
