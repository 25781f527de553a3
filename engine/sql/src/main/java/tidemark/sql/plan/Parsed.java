package tidemark.sql.plan;

import java.time.ZoneId;
import java.util.List;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;
import tidemark.core.TextFormat;
import tidemark.sql.syntax.Statement;

/**
 * A statement as a client sent it.
 *
 * @param literals the values that were lifted out of its text to become its parameters
 * @param token the highest in its token comments, or 0, as a {@code GivenToken}
 */
public record Parsed(Statement statement, List<Object> literals, long token) {
  /** The lifted literals as the arguments of a {@code Call}. Strings take the inferred types. */
  public byte[] arguments(Plan plan, ZoneId zone) {
    ByteWriter row = new ByteWriter(32);
    for (int i = 0; i < literals.size(); i++) {
      Object literal = literals.get(i);
      Rows.append(
          row,
          literal instanceof String text
              ? TextFormat.parse(plan.parameterTypes().get(i), text, zone)
              : literal);
    }
    return row.toBytes();
  }
}
