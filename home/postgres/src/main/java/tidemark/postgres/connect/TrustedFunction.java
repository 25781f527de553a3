package tidemark.postgres.connect;

/** A function without arguments, through which a superuser shows something to an ordinary role. */
public record TrustedFunction(String schema, String name) {
  public String call() {
    return "%s.%s()".formatted(schema, name);
  }

  /**
   * SQL for its owner, if the current role may call it, and only a superuser can have written it.
   */
  public String owner() {
    return """
      (SELECT proowner FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
        JOIN pg_roles r ON r.oid = proowner AND r.oid = nspowner
        WHERE nspname = '%s' AND proname = '%s' AND pronargs = 0 AND prosecdef
          AND rolsuper AND has_schema_privilege(n.oid, 'USAGE')
          AND has_function_privilege(p.oid, 'EXECUTE'))"""
        .formatted(schema, name);
  }
}
