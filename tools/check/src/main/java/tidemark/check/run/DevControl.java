package tidemark.check.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A running {@code tidemark dev}, as far as the check needs it. */
public interface DevControl {
  /** Dead nodes too. */
  List<Endpoint> endpoints() throws IOException;

  Path dataDir(String node) throws IOException;

  /** Does what {@code tidemark fault} does with these words. */
  void fault(String... action) throws IOException;
}
