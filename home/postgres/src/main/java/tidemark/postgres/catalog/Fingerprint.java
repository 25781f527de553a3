package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.postgres.catalog.SystemCatalog.Group;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;

/**
 * Tells whether a {@link ServerCatalog} is still current. The stream says nothing of schema
 * changes, grants or publications, and an event trigger would need a superuser and miss some.
 *
 * <p>It hashes the ids of the transactions that wrote the rows of each {@link SystemCatalog}, so a
 * change that is undone still shows. Roles are hashed by value, as their rows are for superusers
 * only.
 *
 * @param relations the ids of those whose columns and indexes were read, as an array's text
 */
public record Fingerprint(String relations, String hash) {
  /** Those that users have made, other than arrays and the rows of relations. */
  static final String OWN_TYPES = "pg_type WHERE typrelid = 0 AND typelem = 0 AND oid >= 16384";

  static final String SMALL_BUT_ROLES =
      hashOf(SystemCatalog.writersIn(Group.SMALL, Group.SMALL_CODE), "pg_conf_load_time()");

  /** Those that {@link Tripwires} cannot watch. */
  static final String SMALL_CATALOGS =
      SMALL_BUT_ROLES
          + " || "
          + hashOf(
              SystemCatalog.writersIn(Group.MEMBERSHIPS),
              """
          hashnameextended(rolname, oid::int8 * 16 + rolsuper::int * 8 + rolinherit::int * 4
            + rolcanlogin::int * 2 + rolbypassrls::int) FROM pg_roles
          """);

  private static final String LARGE_CATALOGS =
      hashOf(
          SystemCatalog.writersIn(Group.RELATIONS, Group.CODE),
          // ANALYZE changes a row in place.
          "oid FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't' AND reltuples >= "
              + ServerCatalog.LARGE_ROWS);

  private static final String QUERY =
      "SELECT pg_current_snapshot()::text, %s || %s".formatted(SMALL_CATALOGS, LARGE_CATALOGS);

  static String hashOf(List<String> selections, String... more) {
    return Stream.concat(selections.stream(), Stream.of(more))
        .map(rows -> "hash_array_extended(ARRAY(SELECT " + rows + "), 0)")
        .collect(Collectors.joining(", ", "concat_ws(' ', ", ")"));
  }

  /** What one statement saw. */
  public record Sighting(Snapshot snapshot, String hash) {}

  /** The hash as it will be when the batch runs. */
  static Supplier<Sighting> ask(Batch batch) {
    return batch.one(
        QUERY, row -> new Sighting(Snapshot.parse(row.getString(1)), row.getString(2)));
  }

  /** The hash as it is now. */
  public Sighting look(Link link) throws SQLException {
    Batch batch = new Batch();
    Supplier<Sighting> sighting = ask(batch);
    batch.run(link);
    return sighting.get();
  }
}
