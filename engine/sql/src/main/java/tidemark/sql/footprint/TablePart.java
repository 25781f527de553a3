package tidemark.sql.footprint;

import java.util.List;
import tidemark.core.KeyRange;

/**
 * All of one table that an answer can depend on.
 *
 * @param table the id of its primary index
 * @param columns as {@code Table.bit}s
 * @param covers each of these alone holds all of the rows. Its ranges fix an index's first column.
 */
public record TablePart(int table, long columns, List<List<KeyRange>> covers) {}
