package tidemark.session.text;

/** Quotes what the site writes for PostgreSQL, so that it reads the same under any setting. */
public final class Sql {
  private Sql() {}

  public static String name(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String string(String text) {
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  public static String setConfig(String name, String value, boolean isLocal) {
    return "SELECT pg_catalog.set_config(%s, %s, %s)"
        .formatted(string(name), string(value), isLocal);
  }

  public static String savepoint(String name) {
    return "SAVEPOINT " + name(name);
  }
}
