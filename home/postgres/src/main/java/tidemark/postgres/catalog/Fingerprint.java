package tidemark.postgres.catalog;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.postgres.catalog.SystemCatalog.Group;
import tidemark.postgres.connect.Batch;

/**
 * Tells whether a {@link ServerCatalog} is still current. The stream does not say what a commit has
 * changed in the catalog, and an event trigger would need a superuser and miss some.
 *
 * <p>It hashes the ids of the transactions that wrote the rows of each {@link SystemCatalog}, so a
 * change that is undone still shows. Roles are hashed by value, as their rows are for superusers
 * only. A {@link RelationWatch} keeps the part that is of relations.
 */
public record Fingerprint(String hash) {
  static final String SMALL_BUT_ROLES =
      hashOf(SystemCatalog.writersIn(Group.SMALL, Group.SMALL_CODE), "pg_conf_load_time()");

  static final String ROLES =
      hashOf(
          SystemCatalog.writersIn(Group.MEMBERSHIPS),
          """
          hashnameextended(rolname, oid::int8 * 16 + rolsuper::int * 8 + rolinherit::int * 4
            + rolcanlogin::int * 2 + rolbypassrls::int) FROM pg_roles
          """);

  private static final String REST =
      "SELECT %s || %s, %s"
          .formatted(SMALL_BUT_ROLES, hashOf(SystemCatalog.writersIn(Group.CODE)), ROLES);

  static String hashOf(List<String> selections, String... more) {
    return Stream.concat(selections.stream(), Stream.of(more))
        .map(rows -> "hash_array_extended(ARRAY(SELECT " + rows + "), 0)")
        .collect(Collectors.joining(", ", "concat_ws(' ', ", ")"));
  }

  /** What one look saw. */
  public record Sighting(Snapshot snapshot, String hash) {}

  /** The hashes of all that belongs to no relation. */
  record Rest(String ofObjects, String ofRoles) {
    static Supplier<Rest> ask(Batch batch) {
      return batch.one(REST, row -> new Rest(row.getString(1), row.getString(2)));
    }

    String with(RelationWatch relations) {
      return String.join(" ", ofObjects, ofRoles, relations.hash());
    }
  }
}
