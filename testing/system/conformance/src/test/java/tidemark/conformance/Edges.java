package tidemark.conformance;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Plays the statements of edges.sql. */
final class Edges {
  private Edges() {}

  static void play(Comparison comparison) throws IOException {
    try (InputStream file = Edges.class.getResourceAsStream("/edges.sql")) {
      List<String> lines = new String(file.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
      for (int i = 0; i < lines.size(); i++) {
        String sql = lines.get(i);
        if (!sql.startsWith("--")) {
          Step step = sql.contains("order by") ? Step.of(sql) : Step.of(sql, Step.Leeway.ROW_ORDER);
          comparison.run(step, "edges.sql:" + (i + 1));
        }
      }
    }
  }
}
