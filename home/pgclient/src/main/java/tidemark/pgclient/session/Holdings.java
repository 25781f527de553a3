package tidemark.pgclient.session;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a connection has that cannot move to another, as {@link SessionSql#HOLDINGS} finds it. */
public record Holdings(
    boolean hasTemporarySchema, boolean hasTemporaries, boolean hasPrepared, boolean hasMore) {
  public static final Holdings NONE = new Holdings(false, false, false, false);
  public static final Holdings ALL = new Holdings(true, true, true, true);

  public static Holdings in(List<List<@Nullable String>> rows) {
    List<Boolean> row = rows.getFirst().stream().map("t"::equals).toList();
    return new Holdings(row.get(0), row.get(1), row.get(2), row.get(3));
  }
}
