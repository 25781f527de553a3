package tidemark.gateway.verdict;

import static tidemark.passthrough.wire.SettingSql.text;

import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tidemark.core.Reply;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.Consequences;
import tidemark.pgclient.session.Residue;

/**
 * PL/pgSQL checks the right to a schema only as it first looks up a variable's type, and a session
 * may take another role at any moment. So a connection that has compiled a routine goes to no other
 * session, if some role of its login could run that routine and could not have compiled it.
 */
final class TypeRights {
  private TypeRights() {}

  /**
   * Asks once for each connection and routine. A later change of the catalog or of the login's
   * roles keeps the connection from other sessions anyway. If it ends first, nothing is run.
   */
  static void check(ServerConnection connection, Consequences consequences, Runnable then) {
    Residue residue = connection.residue();
    Set<Consequences.Declared> unchecked = residue.takeUnchecked(consequences.declared());
    if (unchecked.isEmpty()) {
      then.run();
      return;
    }
    String rows =
        unchecked.stream()
            .map(
                it ->
                    "('%d'::pg_catalog.oid, %s::pg_catalog.name)"
                        .formatted(it.routine(), text(it.name())))
            .collect(Collectors.joining(", "));
    Consumer<Boolean> conclude =
        isEven -> {
          if (!isEven) {
            residue.outdate();
            residue.isPrivate = true;
          }
          then.run();
        };
    connection.ask(
        isUneven(rows, connection.login.user()),
        Reply.of(conclude, _ -> conclude.accept(false)),
        found -> conclude.accept("f".equals(found.getFirst().getFirst())));
  }

  /**
   * A role that a routine lends counts too. {@code pg_database_owner} only stands for a role, and
   * does not. A trigger's routine needs no right of its own.
   */
  private static String isUneven(String rows, String user) {
    return """
      SELECT EXISTS (SELECT FROM (VALUES %1$s) AS declared (routine, name)
        JOIN pg_catalog.pg_proc p ON p.oid OPERATOR(pg_catalog.=) routine AND NOT prosecdef,
        LATERAL (SELECT oid FROM pg_catalog.pg_namespace WHERE nspname OPERATOR(pg_catalog.=) name
          UNION SELECT typnamespace FROM pg_catalog.pg_type WHERE typname OPERATOR(pg_catalog.=) name) AS n (oid),
        (SELECT oid FROM pg_catalog.pg_roles WHERE pg_catalog.pg_has_role(%2$s, oid, 'MEMBER')
            AND rolname OPERATOR(pg_catalog.<>) 'pg_database_owner'
          UNION SELECT proowner FROM pg_catalog.pg_proc
            WHERE prosecdef AND proname OPERATOR(pg_catalog.!~) '^tidemark_') AS r (oid)
        WHERE NOT pg_catalog.has_schema_privilege('public', n.oid, 'USAGE')
          AND NOT pg_catalog.has_schema_privilege(r.oid, n.oid, 'USAGE')
          AND CASE WHEN prorettype OPERATOR(pg_catalog.=) 'pg_catalog.trigger'::pg_catalog.regtype
            THEN EXISTS (SELECT FROM (
                SELECT tgrelid FROM pg_catalog.pg_trigger WHERE tgfoid OPERATOR(pg_catalog.=) routine
                UNION SELECT ev_class FROM pg_catalog.pg_rewrite WHERE ev_class OPERATOR(pg_catalog.>=) 16384) AS t (oid)
              WHERE pg_catalog.has_table_privilege(r.oid, t.oid, 'DELETE, TRUNCATE')
                OR pg_catalog.has_any_column_privilege(r.oid, t.oid, 'INSERT, UPDATE'))
            ELSE pg_catalog.has_function_privilege(r.oid, routine, 'EXECUTE')
              AND (pg_catalog.has_schema_privilege(r.oid, pronamespace, 'USAGE')
                OR EXISTS (SELECT FROM pg_catalog.pg_depend
                  WHERE refclassid OPERATOR(pg_catalog.=) 'pg_catalog.pg_proc'::pg_catalog.regclass
                    AND refobjid OPERATOR(pg_catalog.=) routine)) END)
      """
        .formatted(rows, text(user) + "::pg_catalog.name");
  }
}
