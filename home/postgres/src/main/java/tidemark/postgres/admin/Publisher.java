package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.Followable.Leaf;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.ServerCatalog.Btree;
import tidemark.postgres.catalog.ServerCatalog.Publication;
import tidemark.postgres.catalog.ServerCatalog.Published;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.postgres.catalog.Verdict;
import tidemark.postgres.connect.Link;

/**
 * Works out the statements that make the publication list just the tables that can be followed.
 * Each locks one table at most, so none can deadlock with the application, and publishing takes a
 * lock that reads and writes do not wait for.
 */
public final class Publisher {
  private static final String PUBLICATION = ServerCatalog.PUBLICATION;

  /** Sends nothing. It lists the tables whose replica identity is ours to put back. */
  private static final String IDENTITIES = PUBLICATION + "_identities";

  private static final String OPTIONS =
      "(publish = 'insert, update, delete, truncate', publish_via_partition_root = false)";

  /** One transaction, and what it does in words. */
  public record Step(String purpose, String sql) {}

  private Publisher() {}

  /**
   * The urgent steps come first: a table that has lost its key refuses updates while it is listed.
   *
   * @param resting tables to leave out for now
   */
  public static List<Step> steps(Link link, ServerCatalog server, Set<Long> resting)
      throws SQLException {
    Map<Long, Leaf> wanted = new TreeMap<>();
    for (Verdict verdict : Verdict.on(server)) {
      if (verdict instanceof Followable followable) {
        followable.leaves().forEach(leaf -> wanted.put(leaf.table().oid(), leaf));
      }
    }
    Set<Long> outworn = marked(link);
    outworn.removeIf(oid -> needsOurIdentity(wanted.get(oid)));
    wanted.keySet().removeAll(outworn);
    wanted.keySet().removeAll(resting);
    List<Step> steps = new ArrayList<>();
    Set<Long> listed = new HashSet<>();
    Publication publication = server.publication();
    for (Relation table : server.tables().values()) {
      Published entry = server.published(table.oid());
      Leaf leaf = wanted.get(table.oid());
      if (entry != null && entry.isSound() && leaf != null && leaf.wantedIdentity() == null) {
        listed.add(table.oid());
      } else if (entry != null) {
        steps.add(new Step("unpublish " + table.name(), alter(PUBLICATION, "DROP", table)));
      }
    }
    if (publication == null) {
      steps.add(
          new Step(
              "create the publication " + PUBLICATION,
              "CREATE PUBLICATION %s WITH %s".formatted(PUBLICATION, OPTIONS)));
    } else if (!publication.isSound()) {
      steps.add(
          new Step(
              "reset the publication's options",
              "ALTER PUBLICATION %s SET %s".formatted(PUBLICATION, OPTIONS)));
    }
    for (long oid : outworn) {
      Relation table = server.tables().get(oid);
      // Without its identity, a table that is still listed would refuse updates.
      if (table != null && server.published(oid) == null) {
        steps.add(restoreIdentity(table));
      }
    }
    for (Leaf leaf : wanted.values()) {
      Relation table = leaf.table();
      String publish = alter(PUBLICATION, "ADD", table);
      if (leaf.wantedIdentity() != null) {
        steps.add(
            new Step(
                "make %s the replica identity of %s, and publish it"
                    .formatted(leaf.wantedIdentity(), table.name()),
                setIdentity(table, leaf.wantedIdentity()) + publish));
      } else if (leaf.wantedIdentity() == null && !listed.contains(table.oid())) {
        steps.add(new Step("publish " + table.name(), publish));
      }
    }
    return steps;
  }

  /** The steps that undo all of those. */
  static List<Step> removal(Link link, ServerCatalog server) throws SQLException {
    List<Step> steps = new ArrayList<>();
    if (server.publication() != null) {
      steps.add(new Step("drop the publication " + PUBLICATION, "DROP PUBLICATION " + PUBLICATION));
    }
    for (long oid : marked(link)) {
      steps.add(restoreIdentity(Objects.requireNonNull(server.tables().get(oid))));
    }
    if (!link.list("SELECT FROM pg_publication WHERE pubname = ?", _ -> true, IDENTITIES)
        .isEmpty()) {
      steps.add(new Step("drop the publication " + IDENTITIES, "DROP PUBLICATION " + IDENTITIES));
    }
    return steps;
  }

  private static boolean needsOurIdentity(@Nullable Leaf leaf) {
    return leaf != null
        && leaf.table().indexes().stream().anyMatch(Btree::isIdentity)
        && leaf.table().indexes().stream().noneMatch(Btree::isPrimary);
  }

  private static Step restoreIdentity(Relation table) {
    String restore =
        table.identity() == 'i'
            ? lock(table)
                + "ALTER TABLE ONLY %s REPLICA IDENTITY DEFAULT;".formatted(table.name().quoted())
            : "";
    return new Step(
        "give %s its default replica identity".formatted(table.name()),
        restore + alter(IDENTITIES, "DROP", table));
  }

  private static String setIdentity(Relation table, String index) {
    return """
    DO $$BEGIN IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = '%1$s') THEN
      CREATE PUBLICATION %1$s WITH (publish = ''); END IF; END$$;
    %2$s ALTER TABLE ONLY %3$s REPLICA IDENTITY USING INDEX %4$s; %5$s
    """
        .formatted(
            IDENTITIES,
            lock(table),
            table.name().quoted(),
            Link.quote(index),
            alter(IDENTITIES, "ADD", table));
  }

  /** Were it to wait for this lock, every read and write would queue behind it. */
  private static String lock(Relation table) {
    return "SET LOCAL synchronous_commit = off; LOCK TABLE ONLY %s NOWAIT;"
        .formatted(table.name().quoted());
  }

  private static String alter(String publication, String verb, Relation table) {
    return "ALTER PUBLICATION %s %s TABLE ONLY %s;"
        .formatted(publication, verb, table.name().quoted());
  }

  private static Set<Long> marked(Link link) throws SQLException {
    return new TreeSet<>(
        link.list(
            "SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid"
                + " WHERE pubname = ?",
            row -> row.getLong(1),
            IDENTITIES));
  }
}
