package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
  private static final String HASH =
      Stream.of(
              // ANALYZE changes a row in place.
              "ARRAY[xmin, CASE WHEN reltuples >= %d THEN xmin END]"
                      .formatted(ServerCatalog.LARGE_ROWS)
                  + " FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't'",
              "xmin FROM pg_attribute WHERE attrelid = ANY (?::text::oid[]) AND attnum > 0",
              "xmin FROM pg_index WHERE indrelid = ANY (?::text::oid[])",
              "xmin FROM pg_type WHERE oid >= 16384 AND typrelid = 0 AND typelem = 0",
              "xmin FROM pg_rewrite WHERE oid >= 16384",
              "xmin FROM pg_policy",
              "xmin FROM pg_inherits",
              "xmin FROM pg_enum",
              "xmin FROM pg_namespace WHERE nspname NOT LIKE 'pg\\_t%'",
              "xmin FROM pg_proc WHERE oid >= 16384",
              "xmin FROM pg_operator WHERE oid >= 16384",
              "xmin FROM pg_cast WHERE oid >= 16384",
              // These bear only on answers that sites keep from PostgreSQL.
              "xmin FROM pg_collation WHERE oid >= 16384",
              "xmin FROM pg_constraint WHERE conrelid = 0",
              "xmin FROM pg_ts_config",
              "xmin FROM pg_ts_config_map",
              "xmin FROM pg_ts_dict",
              "xmin FROM pg_db_role_setting",
              "pg_conf_load_time()",
              "xmin FROM pg_database WHERE datname = current_database()",
              "xmin FROM pg_auth_members",
              "ARRAY[xmin, xmax] FROM pg_publication",
              "ARRAY[xmin, xmax] FROM pg_publication_rel",
              "xmin FROM pg_publication_namespace",
              "(oid, rolname, rolsuper, rolinherit, rolcanlogin, rolbypassrls)::text FROM pg_roles")
          .map(rows -> "hash_array_extended(ARRAY(SELECT " + rows + "), 0)")
          .collect(Collectors.joining(", ", "concat_ws(' ', ", ")"));

  private static final String QUERY = "SELECT pg_current_snapshot()::text, " + HASH;

  /** What one statement saw. */
  public record Sighting(Snapshot snapshot, String hash) {}

  static Fingerprint read(Link link, String relations) throws SQLException {
    return new Fingerprint(relations, new Fingerprint(relations, "").look(link).hash);
  }

  /** The hash as it is now. */
  public Sighting look(Link link) throws SQLException {
    return link.one(
        QUERY,
        row -> new Sighting(Snapshot.parse(row.getString(1)), row.getString(2)),
        relations,
        relations);
  }
}
