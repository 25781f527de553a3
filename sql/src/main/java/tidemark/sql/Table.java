package tidemark.sql;

import java.util.List;

/**
 * A table.
 *
 * @param indexes the primary key first
 */
public record Table(String name, List<Index> indexes) {}
