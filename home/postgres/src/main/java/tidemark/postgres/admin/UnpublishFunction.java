package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.List;
import tidemark.postgres.admin.Publisher.Step;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.connect.Link;

/**
 * Lets a table's owner take it out of a publication that belongs to another role, for a {@link
 * Clearance}. It is made only once there is such an owner.
 */
final class UnpublishFunction {
  private static final String SCHEMA = "tidemark_migrations";

  static final String NAME = SCHEMA + ".tidemark_unpublish";

  /** Of a row of {@code pg_publication}. Someone else's function of that name does not count. */
  static final String EXISTS =
      "pubowner IN (SELECT nspowner FROM pg_catalog.pg_namespace WHERE nspname = '%s')"
          .formatted(SCHEMA);

  private UnpublishFunction() {}

  static List<Step> making(Link link) throws SQLException {
    return link.list(
        """
        SELECT pg_get_userbyid(pubowner) FROM pg_publication p
        WHERE pubname = ? AND pg_has_role(pubowner, 'USAGE') AND to_regnamespace(?) IS NULL
          AND EXISTS (SELECT FROM pg_publication_rel JOIN pg_class c ON c.oid = prrelid
            WHERE prpubid = p.oid AND NOT pg_has_role(relowner, pubowner, 'USAGE'))""",
        row -> new Step("let tables' owners call " + NAME, definition(row.getString(1))),
        ServerCatalog.PUBLICATION,
        SCHEMA);
  }

  private static String definition(String owner) {
    return """
        SET LOCAL ROLE %1$s;
        CREATE SCHEMA %2$s;
        CREATE FUNCTION %3$s(t regclass) RETURNS void
          LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$ BEGIN
            IF NOT EXISTS (SELECT FROM pg_class
                WHERE oid = t AND pg_has_role(session_user, relowner, 'MEMBER')) THEN
              RAISE insufficient_privilege USING MESSAGE = 'must be owner of table ' || t;
            END IF;
            EXECUTE format('ALTER PUBLICATION %4$s DROP TABLE ONLY %%s', t);
          END $$;
        GRANT USAGE ON SCHEMA %2$s TO PUBLIC;
        GRANT EXECUTE ON FUNCTION %3$s TO PUBLIC"""
        .formatted(Link.quote(owner), SCHEMA, NAME, ServerCatalog.PUBLICATION);
  }

  static List<Step> dropping(Link link) throws SQLException {
    return link.list(
        "SELECT FROM pg_namespace WHERE nspname = ?",
        _ ->
            new Step(
                "drop " + NAME,
                "DROP FUNCTION IF EXISTS %s; DROP SCHEMA %s".formatted(NAME, SCHEMA)),
        SCHEMA);
  }
}
