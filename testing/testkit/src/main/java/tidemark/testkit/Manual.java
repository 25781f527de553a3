package tidemark.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Lets a test take a step as the manual writes it. */
public final class Manual {
  private Manual() {}

  /** The first block of SQL on a page. */
  public static String sqlIn(String page) throws IOException {
    Path root = Path.of("").toAbsolutePath();
    while (!Files.exists(root.resolve("docs", page))) {
      root = Objects.requireNonNull(root.getParent(), page);
    }
    String text = Files.readString(root.resolve("docs", page));
    return text.split("```sql\n", -1)[1].split("```", -1)[0];
  }
}
