package tidemark.e2e.postgres;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Gives each class of stories about stale saves a {@link Shop} of its own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ShopTest {
  static final String REFUSED = "40001";

  Shop shop;

  /** Within 5 ms of home, a site answers no read in a transaction that has written. */
  int roundTripMillis() {
    return 6;
  }

  @BeforeAll
  void open(@TempDir Path dir) throws Exception {
    shop = new Shop(dir, roundTripMillis());
  }

  @AfterAll
  void close() throws IOException {
    if (shop != null) {
      shop.close();
    }
  }
}
