package tidemark.sql.exec;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.BinaryFormat;
import tidemark.core.Opaque;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.core.opaque.OpaqueText;
import tidemark.core.opaque.ServerType;

/**
 * A value that sites carry in PostgreSQL's binary form, as one of a type that they compute on. An
 * array that has several dimensions, or does not start at 1, is unsupported.
 *
 * @param type the array's own type, or else that of the text which PostgreSQL prints for it
 */
public record Opened(Expr.Slot column, ServerType carried, SqlType type) implements Expr {
  @Override
  public @Nullable Object eval(Run run) {
    if (!(column.eval(run) instanceof Opaque(byte[] bytes))) {
      return null;
    }
    return carried.oid() == type.oid()
        ? BinaryFormat.parse(type, bytes, 0, bytes.length)
        : TextFormat.parse(type, OpaqueText.format(carried, bytes, run.zone()), run.zone());
  }

  @Override
  public List<Expr> operands() {
    return List.of(column);
  }
}
