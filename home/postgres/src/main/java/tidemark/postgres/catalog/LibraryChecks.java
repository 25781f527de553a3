package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;
import tidemark.sql.catalog.Definitions;

/**
 * Asks a new run of a server how its collations and time zones behave, over connections of their
 * own, while the catalog is being read. A reading would otherwise ask afterwards, and still does
 * for whatever fails here.
 */
final class LibraryChecks {
  private static final Logger LOG = LoggerFactory.getLogger(LibraryChecks.class);

  private interface Check {
    void run(Link link) throws SQLException;
  }

  private LibraryChecks() {}

  /**
   * Gives what completes once the answers are kept. Closing the link ends the checks.
   *
   * @param sealed what the sites have, which names the collations in use
   */
  static CompletableFuture<?> start(Link link, Definitions sealed) {
    return CompletableFuture.allOf(
        beside(link, own -> readCollations(own, sealed)),
        beside(link, own -> ServerZones.read(own, own.serverStart(), sealed)));
  }

  private static void readCollations(Link link, Definitions sealed) throws SQLException {
    Batch batch = new Batch();
    CollationReader reader =
        new CollationReader(
            batch,
            "SELECT unnest(?::text::oid[])",
            CatalogReader.arrayOf(sealed.collations().keySet().stream()));
    batch.run(link);
    reader.finish(link);
  }

  private static CompletableFuture<?> beside(Link link, Check check) {
    return CompletableFuture.runAsync(
        () -> {
          try (Link own = link.openSibling()) {
            check.run(own);
            own.hangUp();
          } catch (SQLException e) {
            LOG.debug("Cannot ask beside the catalog's reading", e);
          }
        },
        Thread.ofPlatform().name("postgres-libraries").daemon()::start);
  }
}
