package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.TrustedFunction;

/**
 * Lets home's role read the SCRAM verifiers of ordinary roles, so that sites can check a password
 * without being sent it. Unlike a grant on {@code pg_authid}, it shows nothing of a superuser, and
 * no MD5 hash, which is as good as the password.
 */
public final class VerifierFunction {
  // A schema named like a role would come first on that role's search path.
  private static final String SCHEMA = "tidemark_logins";

  private static final TrustedFunction FUNCTION = new TrustedFunction(SCHEMA, "scram_verifiers");

  public static final String CALL = FUNCTION.call();
  public static final String OWNER = FUNCTION.owner();

  /** Home runs as the publication's owner. A superuser needs no function. */
  private static final String CALLER =
      """
      SELECT rolname FROM pg_publication JOIN pg_roles r ON r.oid = pubowner
      WHERE pubname = ? AND NOT rolsuper
        AND to_regnamespace('%s') IS NULL"""
          .formatted(SCHEMA);

  private VerifierFunction() {}

  /** For a superuser's link, once the publication is there. */
  public static void make(Link link, Consumer<String> report) throws SQLException {
    for (String role : link.list(CALLER, row -> row.getString(1), link.cluster().publication())) {
      link.transact(definitionFor(role));
      report.accept("done: let %s read SCRAM verifiers, through %s".formatted(role, CALL));
    }
  }

  private static String definitionFor(String role) {
    return """
      CREATE SCHEMA %1$s;
      CREATE FUNCTION %2$s RETURNS TABLE (role name, verifier text)
        LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
          SELECT rolname, rolpassword FROM pg_authid
          WHERE rolcanlogin AND NOT rolsuper AND starts_with(rolpassword, 'SCRAM-SHA-256$') $$;
      REVOKE ALL ON FUNCTION %2$s FROM PUBLIC;
      -- The superuser's default privileges may have let others call it.
      DO $$ DECLARE other regrole; BEGIN
        FOR other IN SELECT grantee FROM pg_proc, aclexplode(proacl)
          WHERE oid = '%2$s'::regprocedure AND grantee <> proowner
        LOOP EXECUTE 'REVOKE ALL ON FUNCTION %2$s FROM ' || other; END LOOP; END $$;
      GRANT USAGE ON SCHEMA %1$s TO %3$s;
      GRANT EXECUTE ON FUNCTION %2$s TO %3$s"""
        .formatted(SCHEMA, CALL, Link.quote(role));
  }

  /** Gives false if it is still there, since only its owner may drop it. */
  static boolean drop(Link link, Consumer<String> report) throws SQLException {
    List<Boolean> mayDrop =
        link.list(
            "SELECT pg_has_role(nspowner, 'USAGE') FROM pg_namespace WHERE nspname = ?",
            row -> row.getBoolean(1),
            SCHEMA);
    if (mayDrop.contains(true)) {
      link.transact("DROP FUNCTION IF EXISTS %s; DROP SCHEMA %s".formatted(CALL, SCHEMA));
      report.accept("done: drop " + CALL);
    } else if (mayDrop.contains(false)) {
      report.accept("left for a superuser: DROP SCHEMA %s CASCADE".formatted(SCHEMA));
    }
    return !mayDrop.contains(false);
  }
}
