package tidemark.cache.rehearsal;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import tidemark.sql.Shape;
import tidemark.sql.imprint.Imprint;
import tidemark.sql.imprint.Imprints;
import tidemark.sql.imprint.Targets;

/**
 * Works out what some writes may touch. Loading that code would otherwise stop a loop for a tenth
 * of a second at the node's first write.
 */
public final class MadeUpWrites {
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO children (parent, n, amount, note) VALUES ($1, $2, 0, 'new')",
          "UPDATE children SET amount = amount - 1 WHERE parent = $1 AND n >= $2 AND n < $2 + 3",
          "UPDATE children SET note = NULL WHERE parent IN ($1, $2) AND amount > 0",
          "DELETE FROM parents WHERE grp = $1 AND id = $2");

  private MadeUpWrites() {}

  public static List<Imprint> imprints() {
    Targets targets = new Targets(new MadeUpRows("").log.catalog());
    List<Imprint> imprints = new ArrayList<>();
    for (String sql : WRITES) {
      Shape shape = new Shape(sql, List.of());
      Targets.Target table = targets.named(Imprints.targetOf(shape)).getFirst();
      imprints.addAll(Objects.requireNonNull(Imprints.of(shape, List.of("1", "2"), table, 0)));
    }
    return imprints;
  }
}
