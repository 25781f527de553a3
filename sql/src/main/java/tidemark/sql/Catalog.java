package tidemark.sql;

import java.util.List;

/**
 * The schema at one time.
 *
 * @param version the timestamp of the commit that made it
 */
public record Catalog(long version, List<Table> tables) {}
