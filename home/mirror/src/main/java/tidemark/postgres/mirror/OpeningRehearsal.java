package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.postgres.admin.Requirements;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.Judgements;
import tidemark.postgres.catalog.KeptEntries;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.Translation;
import tidemark.postgres.catalog.Tripwires;
import tidemark.postgres.connect.Link;

/**
 * Reads and judges the catalog as a new leader would. That loads the code, and leaves this process
 * knowing the server's collations. The rest is thrown away.
 */
final class OpeningRehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(OpeningRehearsal.class);

  private OpeningRehearsal() {}

  static void run(MirrorSettings settings) {
    try (Link link = Link.open(settings.url())) {
      var _ = Requirements.toFollow(link);
      var _ = Slot.of(link).state();
      CatalogReader reader = new CatalogReader(link, settings.filter(), /* sealed= */ null);
      ServerCatalog server = reader.read();
      var _ = new Tripwires(reader, () -> {}).look(server.fingerprint());
      var _ =
          Translation.catalog(
              server, new Judgements().on(server), List.of(), List.of(), 0, 1, new KeptEntries());
      link.hangUp();
    } catch (SQLException e) {
      // The leader meets the same trouble, and reports it.
      LOG.debug("Cannot rehearse the reading of the catalog", e);
    }
  }
}
