package tidemark.sql.catalog;

/**
 * An expression in a table's definition.
 *
 * @param timeZone that of the session which wrote it, in which its literals are read
 */
public record StoredExpression(String sql, String timeZone) {}
