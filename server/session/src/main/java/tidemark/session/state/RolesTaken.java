package tidemark.session.state;

import tidemark.session.text.Sql;

/**
 * The roles that a transaction has taken in the site. PostgreSQL can be given them only by name,
 * and a name may have passed to another role by then.
 *
 * @param check statements that fail if one has; empty if no role was taken
 */
public record RolesTaken(String check) {
  static final RolesTaken NONE = new RolesTaken("");

  public RolesTaken with(String name, String id) {
    String more =
        """
        SELECT CASE WHEN %s::pg_catalog.regrole::pg_catalog.oid OPERATOR(pg_catalog.<>) '%s'
          THEN 'the name of its role has passed to another' END::pg_catalog.bool;"""
            .formatted(Sql.string(Sql.name(name)), id);
    return check.contains(more) ? this : new RolesTaken(check + more);
  }

  /**
   * Adds the check to the statements that begin the transaction.
   *
   * @param mayQuery false if the check must go ahead of it, so as not to fix its snapshot
   */
  String guarding(String beginning, boolean mayQuery) {
    return mayQuery || check.isEmpty()
        ? beginning + check
        : "BEGIN;" + check + "ROLLBACK;" + beginning;
  }
}
