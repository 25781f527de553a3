package tidemark.sql.catalog;

import java.util.List;

/**
 * An ordering of a table's rows.
 *
 * @param columns the indexed columns, by position. A secondary key goes on with the primary key.
 * @param constraint whether it stands for a {@code PRIMARY KEY} or {@code UNIQUE} constraint
 */
public record Index(
    int id, String name, List<Integer> columns, boolean unique, boolean constraint) {}
