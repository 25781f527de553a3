package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;

/**
 * Tells whether a {@link ServerCatalog} is still current. The stream says nothing of schema
 * changes, grants or publications, and an event trigger would need a superuser and miss some.
 *
 * <p>It hashes the ids of the transactions that wrote the catalog's rows, so a change that is
 * undone still shows. A publication's rows also give the id of any transaction that is deleting
 * them, since the stream obeys that before others can see it. Roles are hashed by value, as their
 * rows are for superusers only.
 *
 * @param relations the ids of those whose columns and indexes count, as an array's text
 */
public record Fingerprint(String relations, String hash) {
  /** Those that users have made, other than arrays and the rows of relations. */
  static final String OWN_TYPES = "pg_type WHERE typrelid = 0 AND typelem = 0 AND oid >= 16384";

  static final String SMALL_BUT_ROLES =
      hashOf(
          "xmin FROM pg_enum",
          "xmin FROM pg_cast",
          "xmin FROM pg_seclabel",
          "xmin FROM pg_shseclabel",
          // These bear only on answers that sites keep from PostgreSQL.
          "xmin FROM pg_collation",
          "xmin FROM pg_type WHERE oid < 16384",
          "xmin FROM pg_constraint WHERE conrelid = 0",
          "xmin FROM pg_tablespace",
          "xmin FROM pg_opclass",
          "xmin FROM pg_conversion",
          "xmin FROM pg_ts_config",
          "xmin FROM pg_ts_config_map",
          "xmin FROM pg_ts_dict",
          "xmin FROM pg_db_role_setting",
          "pg_conf_load_time()",
          "xmin FROM pg_database WHERE datname = current_database()",
          "ARRAY[xmin, xmax] FROM pg_publication",
          "xmin FROM pg_publication_namespace");

  /** Those that {@link Tripwires} cannot watch. */
  static final String SMALL_CATALOGS =
      SMALL_BUT_ROLES
          + " || "
          + hashOf(
              "xmin FROM pg_auth_members",
              """
          hashnameextended(rolname, oid::int8 * 16 + rolsuper::int * 8 + rolinherit::int * 4
            + rolcanlogin::int * 2 + rolbypassrls::int) FROM pg_roles
          """);

  private static final String IS_LASTING =
      " NOT IN (SELECT oid FROM pg_class WHERE relpersistence = 't')";

  private static final String LARGE_CATALOGS =
      hashOf(
          // ANALYZE changes a row in place.
          "ARRAY[xmin, CASE WHEN reltuples >= %d THEN xmin END]".formatted(ServerCatalog.LARGE_ROWS)
              + " FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't'",
          "xmin FROM pg_attribute WHERE attrelid = ANY (?::text::oid[]) AND attnum > 0",
          "xmin FROM pg_index WHERE indrelid = ANY (?::text::oid[])",
          "xmin FROM " + OWN_TYPES,
          "xmin FROM pg_rewrite WHERE oid >= 16384",
          "xmin FROM pg_policy",
          "xmin FROM pg_trigger WHERE tgrelid" + IS_LASTING,
          "xmin FROM pg_attrdef WHERE adrelid" + IS_LASTING,
          "xmin FROM pg_inherits",
          "xmin FROM " + PlainTables.EXTENSIONS_TIES,
          "xmin FROM pg_namespace WHERE nspname NOT LIKE 'pg\\_t%'",
          "xmin FROM pg_proc",
          "xmin FROM pg_operator",
          "ARRAY[xmin, xmax] FROM pg_publication_rel");

  private static final String QUERY =
      "SELECT pg_current_snapshot()::text, %s || %s".formatted(SMALL_CATALOGS, LARGE_CATALOGS);

  static String hashOf(String... selections) {
    return Stream.of(selections)
        .map(rows -> "hash_array_extended(ARRAY(SELECT " + rows + "), 0)")
        .collect(Collectors.joining(", ", "concat_ws(' ', ", ")"));
  }

  /** What one statement saw. */
  public record Sighting(Snapshot snapshot, String hash) {}

  /** The hash as it will be when the batch runs. */
  static Supplier<Sighting> ask(Batch batch, String relations) {
    return batch.one(
        QUERY,
        row -> new Sighting(Snapshot.parse(row.getString(1)), row.getString(2)),
        relations,
        relations);
  }

  /** The hash as it is now. */
  public Sighting look(Link link) throws SQLException {
    Batch batch = new Batch();
    Supplier<Sighting> sighting = ask(batch, relations);
    batch.run(link);
    return sighting.get();
  }
}
