package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import tidemark.postgres.connect.Link;

/** Who runs the server. A managed service has no {@code ALTER SYSTEM}, and ways of its own. */
enum Service {
  RDS("rds_superuser", "its DB parameter group"),
  CLOUD_SQL("cloudsqlsuperuser", "the instance's database flags"),
  AZURE("azure_pg_admin", "its server parameters"),
  NEON("neon_superuser", "the project's settings"),
  SUPABASE("supabase_admin", "the project's Postgres configuration"),
  OWN("", "");

  /** One that only this service has. */
  private final String role;

  private final String settings;

  Service(String role, String settings) {
    this.role = role;
    this.settings = settings;
  }

  static Service of(Link link) throws SQLException {
    List<String> roles = link.list("SELECT rolname FROM pg_roles", row -> row.getString(1));
    return Stream.of(values()).filter(each -> roles.contains(each.role)).findFirst().orElse(OWN);
  }

  String toDecodeLogically() {
    return switch (this) {
      case OWN -> "ALTER SYSTEM SET wal_level = logical; -- then restart PostgreSQL";
      case RDS -> toSet("rds.logical_replication", "1") + ", and reboot the instance";
      case CLOUD_SQL -> toSet("cloudsql.logical_decoding", "on") + ", which restarts it";
      case NEON -> "enable logical replication in " + settings;
      case AZURE, SUPABASE -> toSet("wal_level", "logical") + ", and restart it";
    };
  }

  String toReplicate(String user) {
    return switch (this) {
      case RDS -> "GRANT rds_replication TO %s;".formatted(Link.quote(user));
      case NEON -> "use a role that was made in Neon's console, and not by CREATE ROLE";
      case OWN, CLOUD_SQL, AZURE, SUPABASE ->
          "ALTER ROLE %s REPLICATION;".formatted(Link.quote(user));
    };
  }

  String toSet(String name, String value) {
    return this == OWN
        ? "ALTER SYSTEM SET %s = '%s'; SELECT pg_reload_conf();".formatted(name, value)
        : "set %s to %s in %s".formatted(name, value, settings);
  }
}
