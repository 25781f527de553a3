package tidemark.frontend.routing;

/** Quotes what the site writes for PostgreSQL, so that it reads the same under any setting. */
final class Sql {
  private Sql() {}

  static String name(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  static String string(String text) {
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  static String setConfig(String name, String value, boolean isLocal) {
    return "SELECT pg_catalog.set_config(%s, %s, %s)"
        .formatted(string(name), string(value), isLocal);
  }
}
