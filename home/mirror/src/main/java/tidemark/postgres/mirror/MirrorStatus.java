package tidemark.postgres.mirror;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.catalog.TableFilter;

/**
 * How the mirror stands, for people.
 *
 * @param trouble why nothing is being sealed, or null
 * @param lagMillis the age of the newest heartbeat that has been sealed
 * @param wasWrong whether a served table has been found to differ from PostgreSQL's in the last
 *     hour
 * @param denied what home lacks the right to do to the publication, or null
 */
public record MirrorStatus(
    @Nullable String trouble,
    long lagMillis,
    boolean wasWrong,
    @Nullable String denied,
    Slot.Usage slot,
    List<TableStatus> tables,
    List<TableFilter.Misfit> misfits) {
  public enum State {
    SERVED,
    COPYING,
    PASSED_THROUGH
  }

  /** The detail says how far a copy has got, or why the table is passed through. */
  public record TableStatus(String name, State state, String detail) {}

  public void writeTo(ByteWriter out) {
    out.string(Objects.requireNonNullElse(trouble, "")).varLong(lagMillis).bool(wasWrong);
    out.string(Objects.requireNonNullElse(denied, ""));
    out.int64(slot.lagBytes()).int64(slot.retainedBytes()).int64(slot.limitBytes());
    out.list(
        tables,
        (table, to) -> to.string(table.name).string(table.state.name()).string(table.detail));
    out.list(misfits, (it, to) -> to.string(it.what()).string(it.advice()).bool(it.isRefused()));
  }

  public static MirrorStatus readFrom(ByteReader in) {
    return new MirrorStatus(
        nullIfEmpty(in.string()),
        in.varLong(),
        in.bool(),
        nullIfEmpty(in.string()),
        new Slot.Usage(in.int64(), in.int64(), in.int64()),
        in.list(
            from -> new TableStatus(from.string(), State.valueOf(from.string()), from.string())),
        in.list(from -> new TableFilter.Misfit(from.string(), from.string(), from.bool())));
  }

  private static @Nullable String nullIfEmpty(String text) {
    return text.isEmpty() ? null : text;
  }

  public long count(State state) {
    return tables.stream().filter(table -> table.state == state).count();
  }
}
