package tidemark.cli;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tidemark.postgres.admin.Requirements.Lack;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.connect.Link;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Finds whether Patroni would drop Tidemark's slot, as it does any idle one that it does not know.
 */
final class PatroniCheck {
  private static final int TIMEOUT_MILLIS = 4_000;

  @Option(
      names = "--patroni",
      paramLabel = "URL",
      description =
          "Patroni's REST API, as in --patroni=http://10.0.0.9:8008, to check that it will keep Tidemark's slot.")
  private @Nullable URI api;

  /** PostgreSQL shows that Patroni runs it, but not what Patroni has been told. */
  Optional<String> note(Link link, String database) throws SQLException {
    boolean isRunByPatroni =
        link.one(
            "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE starts_with(application_name, 'Patroni'))",
            row -> row.getBoolean(1));
    return api == null && isRunByPatroni
        ? Optional.of(
            "Patroni runs this server, and drops Tidemark's slot at each restart unless it has been told of it. --patroni=URL checks that. To tell it: "
                + remedy(Slot.of(link).name(), database))
        : Optional.empty();
  }

  Optional<Lack> lack(Link link, String database) throws SQLException {
    String slot = Slot.of(link).name();
    return api == null || keeps(configuration(api), slot, database)
        ? Optional.empty()
        : Optional.of(
            new Lack(
                "Patroni would drop the slot at each restart, and every table would then be compared",
                remedy(slot, database)));
  }

  static boolean keeps(JsonNode configuration, String slot, String database) {
    Map<String, String> ours =
        Map.of("name", slot, "type", "logical", "database", database, "plugin", "pgoutput");
    Predicate<JsonNode> matches =
        entry ->
            ours.entrySet().stream()
                .allMatch(
                    each ->
                        !entry.hasNonNull(each.getKey())
                            || each.getValue().equals(entry.get(each.getKey()).asString("")));
    JsonNode permanent = configuration.path("slots").path(slot);
    // Patroni makes a permanent slot anew if it differs, whatever it has been told to ignore.
    return permanent.isMissingNode()
        ? configuration.path("ignore_slots").valueStream().anyMatch(matches)
        : permanent.has("database") && permanent.has("plugin") && matches.test(permanent);
  }

  private static String remedy(String slot, String database) {
    return "in `patronictl edit-config`, add slots: {%s: {type: logical, database: %s, plugin: pgoutput}}"
        .formatted(slot, JsonMapper.shared().writeValueAsString(database));
  }

  private static JsonNode configuration(URI api) {
    if (!List.of("http", "https").contains(String.valueOf(api.getScheme()))) {
      throw new UserError("--patroni takes a URL such as http://10.0.0.9:8008");
    }
    try {
      URLConnection http = api.resolve("/config").toURL().openConnection();
      http.setConnectTimeout(TIMEOUT_MILLIS);
      http.setReadTimeout(TIMEOUT_MILLIS);
      try (InputStream body = http.getInputStream()) {
        return JsonMapper.shared().readTree(body);
      }
    } catch (IOException | JacksonException e) {
      throw new UserError(
          "cannot read Patroni's configuration at %s: %s",
          api.getHost(), String.valueOf(e.getMessage()));
    }
  }
}
