package tidemark.pgclient.effects;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.TransactionEffects.Basis;

/**
 * Says under which of a site's catalogs the words of a write mean what they did to PostgreSQL. A
 * site's catalog trails a migration, and without this every write meanwhile would count for its
 * whole table.
 */
public final class Meanings {
  private Meanings() {}

  /**
   * The best first.
   *
   * @param before the graph of the last look before the transaction
   * @param tokenOf turns a position of the WAL into a timestamp
   */
  public static List<Basis> of(
      Set<String> tables, CatalogGraph before, GraphKeeper.Look look, LongUnaryOperator tokenOf) {
    CatalogGraph now = look.graph();
    List<Basis> bases = new ArrayList<>(2);
    for (CatalogGraph earlier :
        look.settled().position < before.position
            ? List.of(before, look.settled())
            : List.of(before)) {
      Map<String, Long> altered = alteredColumns(tables, earlier.stamps, now.stamps);
      if (altered != null) {
        bases.add(new Basis(tokenOf.applyAsLong(earlier.position), altered));
      }
    }
    return bases;
  }

  /** Null if more than columns may differ. */
  private static @Nullable Map<String, Long> alteredColumns(
      Set<String> tables, Stamps earlier, Stamps now) {
    if (now.equals(earlier)) {
      return Map.of();
    }
    Map<String, Long> altered = new HashMap<>();
    for (String table : tables) {
      if (!now.hasSameRelation(table, earlier)) {
        return null;
      }
      long columns = now.differingColumns(table, earlier);
      if (columns != 0) {
        altered.put(table, columns);
      }
    }
    return now.hasSameGround(earlier) ? altered : null;
  }
}
