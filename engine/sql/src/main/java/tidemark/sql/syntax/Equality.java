package tidemark.sql.syntax;

import java.util.List;

/**
 * Says that a column equals one of some literals or parameters.
 *
 * @param isOfArray whether there is one value, whose elements those are
 */
public record Equality(String column, List<Node> values, boolean isOfArray) {}
