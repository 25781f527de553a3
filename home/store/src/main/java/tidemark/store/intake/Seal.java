package tidemark.store.intake;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Catalog;

/**
 * Takes a mirror from one state of its upstream to a later one.
 *
 * <p>The states in between are unknown, so every change is dated just after the previous seal. Each
 * timestamp from there up to {@code closedTs} then stands for the new state, and a token that falls
 * between two seals cannot be satisfied by the old one.
 *
 * @param commits how many of the upstream's it covers
 * @param micros the upstream's time since 1970, no earlier than any of them; 0 if it is not known
 * @param deltas those of tables outside the catalog are stored, but not logged
 * @param schema null if it is as it was
 * @param keptIndexes every index that is still wanted, in the catalog or not; null if that is as it
 *     was. The rows of all others are deleted.
 * @param touched the ids for a {@code Touch} of whatever in the catalog may have changed
 * @param position where the follower would resume, in its own form
 */
public record Seal(
    long closedTs,
    int commits,
    long micros,
    List<Delta> deltas,
    @Nullable Schema schema,
    @Nullable Set<Integer> keptIndexes,
    List<Integer> touched,
    byte[] position) {
  /** A catalog, and what the follower wants to remember of its tables. */
  public record Schema(Catalog catalog, byte[] sources) {}
}
