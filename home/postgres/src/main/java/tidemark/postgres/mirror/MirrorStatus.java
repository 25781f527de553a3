package tidemark.postgres.mirror;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * How the mirror stands, for people.
 *
 * @param trouble why nothing is being sealed, or null
 */
public record MirrorStatus(@Nullable String trouble, List<TableStatus> tables) {
  public enum State {
    SERVED,
    COPYING,
    PASSED_THROUGH
  }

  /** The detail says how far a copy has got, or why the table is passed through. */
  public record TableStatus(String name, State state, String detail) {}

  public void writeTo(ByteWriter out) {
    out.string(Objects.requireNonNullElse(trouble, ""));
    out.list(
        tables,
        (table, to) -> to.string(table.name).string(table.state.name()).string(table.detail));
  }

  public static MirrorStatus readFrom(ByteReader in) {
    String trouble = in.string();
    return new MirrorStatus(
        trouble.isEmpty() ? null : trouble,
        in.list(
            from -> new TableStatus(from.string(), State.valueOf(from.string()), from.string())));
  }

  public long count(State state) {
    return tables.stream().filter(table -> table.state == state).count();
  }
}
