package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.List;
import tidemark.postgres.admin.Publisher.Step;
import tidemark.postgres.connect.Link;

/**
 * Lets a table's owner take it out of a publication that belongs to another role, for a {@link
 * Clearance}. Each cluster makes its own, once there is such an owner.
 */
final class UnpublishFunction {
  /** After a publication's name, it gives the function's schema. */
  private static final String SCHEMA_SUFFIX = "_migrations";

  /** After a publication's name, it gives the function's. */
  static final String SUFFIX = SCHEMA_SUFFIX + ".tidemark_unpublish";

  /** Of a row of {@code pg_publication}. Someone else's function of that name does not count. */
  static final String EXISTS =
      "pubowner OPERATOR(pg_catalog.=) ANY (SELECT nspowner FROM pg_catalog.pg_namespace WHERE nspname OPERATOR(pg_catalog.=) pg_catalog.concat(pubname, '%s'))"
          .formatted(SCHEMA_SUFFIX);

  private UnpublishFunction() {}

  static String schema(Link link) {
    return link.cluster().publication() + SCHEMA_SUFFIX;
  }

  private static String name(Link link) {
    return link.cluster().publication() + SUFFIX;
  }

  /** Inside the function, only the setting {@code role} still shows as whom its caller acts. */
  private static String source(Link link) {
    return """
      BEGIN
        IF NOT EXISTS (SELECT FROM pg_class WHERE oid = t AND pg_has_role(
          coalesce(nullif(current_setting('role'), 'none')::name, session_user), relowner, 'USAGE'))
        THEN RAISE insufficient_privilege USING MESSAGE = 'must be owner of table ' || t;
        END IF;
        EXECUTE format('ALTER PUBLICATION %s DROP TABLE ONLY %%s', t);
      END
      """
        .formatted(link.cluster().publication());
  }

  /** It also replaces the function of an earlier release. */
  static List<Step> making(Link link) throws SQLException {
    return link.list(
        """
        SELECT pg_get_userbyid(pubowner), n.oid IS NULL
        FROM pg_publication p LEFT JOIN pg_namespace n ON nspname = ?
        WHERE pubname = ? AND pg_has_role(pubowner, 'USAGE') AND CASE WHEN n.oid IS NULL
          THEN EXISTS (SELECT FROM pg_publication_rel JOIN pg_class c ON c.oid = prrelid
            WHERE prpubid = p.oid AND NOT pg_has_role(relowner, pubowner, 'USAGE'))
          ELSE nspowner = pubowner
            AND NOT EXISTS (SELECT FROM pg_proc WHERE pronamespace = n.oid AND prosrc = ?) END""",
        row ->
            new Step(
                "let tables' owners call " + name(link),
                definition(link, row.getString(1), row.getBoolean(2))),
        schema(link),
        link.cluster().publication(),
        source(link));
  }

  private static String definition(Link link, String owner, boolean needsSchema) {
    return """
        SET LOCAL ROLE %1$s;
        %5$s
        CREATE OR REPLACE FUNCTION %3$s(t regclass) RETURNS void
        LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS %4$s;
        GRANT USAGE ON SCHEMA %2$s TO PUBLIC;
        GRANT EXECUTE ON FUNCTION %3$s TO PUBLIC"""
        .formatted(
            Link.quote(owner),
            schema(link),
            name(link),
            Link.literal(source(link)),
            needsSchema ? "CREATE SCHEMA " + schema(link) + ";" : "");
  }

  /** The statements that give it to another role, if it exists. */
  static String handingOver(Link link, String role) throws SQLException {
    return String.join(
        "",
        link.list(
            "SELECT FROM pg_namespace n JOIN pg_proc ON pronamespace = n.oid WHERE nspname = ?",
            _ ->
                " ALTER SCHEMA %1$s OWNER TO %3$s; ALTER FUNCTION %2$s OWNER TO %3$s;"
                    .formatted(schema(link), name(link), role),
            schema(link)));
  }

  static List<Step> dropping(Link link) throws SQLException {
    return link.list(
        "SELECT FROM pg_namespace WHERE nspname = ?",
        _ ->
            new Step(
                "drop " + name(link),
                "DROP FUNCTION IF EXISTS %s; DROP SCHEMA %s".formatted(name(link), schema(link))),
        schema(link));
  }
}
