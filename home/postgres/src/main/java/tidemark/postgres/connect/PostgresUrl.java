package tidemark.postgres.connect;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A connection URL in libpq's form. Neither {@link #toString} nor any error shows the password.
 *
 * @param hosts tried in turn until one is a primary
 * @param parameters those after the question mark that the other fields do not hold
 * @param primaryChoice shared by all who connect through this URL
 * @param machine where they run
 * @param cluster for which they connect
 */
public record PostgresUrl(
    List<Host> hosts,
    String database,
    String user,
    Password password,
    Map<String, String> parameters,
    PrimaryChoice primaryChoice,
    Machine machine,
    ClusterName cluster) {

  /** An IPv6 address keeps its brackets. */
  public record Host(String name, int port) {
    @Override
    public String toString() {
      return name + ":" + port;
    }
  }

  private static final Pattern URL =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:@/?]*)(?::(?<password>[^/]*))?@)?(?<hosts>[^/?@]*)"
              + "(?:/(?<database>[^?@]*))?(?:\\?(?<parameters>.*))?");
  private static final Pattern HOST =
      Pattern.compile("(?<name>\\[[\\p{XDigit}:.]+]|[\\w.-]*)(?::(?<port>\\d{1,5}))?");
  private static final List<String> SSL_MODES =
      List.of("disable", "allow", "prefer", "require", "verify-ca", "verify-full");

  /** Each parameter, and the variable that libpq reads in its place. */
  private static final Map<String, String> VARIABLES =
      Map.ofEntries(
          Map.entry("host", "PGHOST"),
          Map.entry("port", "PGPORT"),
          Map.entry("dbname", "PGDATABASE"),
          Map.entry("user", "PGUSER"),
          Map.entry("password", "PGPASSWORD"),
          Map.entry("sslmode", "PGSSLMODE"),
          Map.entry("sslrootcert", "PGSSLROOTCERT"),
          Map.entry("sslcert", "PGSSLCERT"),
          Map.entry("sslkey", "PGSSLKEY"),
          Map.entry("channel_binding", "PGCHANNELBINDING"),
          Map.entry("connect_timeout", "PGCONNECT_TIMEOUT"));

  /** Tidemark sets these for itself, but a URL that has them is still a good one. */
  private static final Set<String> OVERRIDDEN = Set.of("application_name", "target_session_attrs");

  /** With a null password, the password file is used. */
  public PostgresUrl(
      List<Host> hosts,
      String database,
      String user,
      @Nullable String password,
      Map<String, String> parameters,
      PrimaryChoice primaryChoice,
      Machine machine) {
    this(
        hosts,
        database,
        user,
        new Password(password),
        parameters,
        primaryChoice,
        machine,
        ClusterName.NONE);
  }

  public static PostgresUrl parse(String text) {
    return parse(text, System::getenv);
  }

  /** Throws {@link IllegalArgumentException}, with a message for the user, if it is malformed. */
  public static PostgresUrl parse(String text, Function<String, @Nullable String> environment) {
    Matcher url = URL.matcher(text.strip());
    if (!url.matches()) {
      throw malformed("it is not of the form postgresql://user:password@host:port/database");
    }
    Map<String, String> given = new HashMap<>();
    VARIABLES.forEach((name, variable) -> put(given, name, environment.apply(variable)));
    put(given, "user", decode(url.group("user")));
    put(given, "password", decode(url.group("password")));
    put(given, "dbname", decode(url.group("database")));
    put(given, "host", url.group("hosts"));
    String query = Objects.requireNonNullElse(url.group("parameters"), "");
    for (String pair : query.isEmpty() ? new String[0] : query.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (parts.length == 2 && VARIABLES.containsKey(parts[0])) {
        put(given, parts[0], decode(parts[1]));
      } else if (!OVERRIDDEN.contains(parts[0])) {
        throw malformed("its parameters can only be " + new TreeSet<>(VARIABLES.keySet()));
      }
    }
    if (!SSL_MODES.contains(given.getOrDefault("sslmode", "prefer"))) {
      throw malformed("sslmode must be one of " + SSL_MODES);
    }
    List<Host> hosts = hosts(take(given, "host", ""), take(given, "port", "5432"));
    String user = take(given, "user", System.getProperty("user.name"));
    String database = take(given, "dbname", user);
    String password = given.remove("password");
    return new PostgresUrl(
        hosts, database, user, password, Map.copyOf(given), new PrimaryChoice(), new RealMachine());
  }

  /** Another database on the same server. */
  public PostgresUrl ofDatabase(String name) {
    return new PostgresUrl(
        hosts, name, user, password, parameters, primaryChoice, machine, cluster);
  }

  /** The same database, at only these hosts. */
  public PostgresUrl at(List<Host> others) {
    return new PostgresUrl(
        others, database, user, password, parameters, primaryChoice, machine, cluster);
  }

  public PostgresUrl forCluster(ClusterName name) {
    return new PostgresUrl(
        hosts, database, user, password, parameters, primaryChoice, machine, name);
  }

  public boolean equalsButForPassword(PostgresUrl other) {
    return toString().equals(other.toString()) && parameters.equals(other.parameters);
  }

  Optional<Host> listed(@Nullable String name) {
    return hosts.stream().filter(host -> host.toString().equals(name)).findFirst();
  }

  @Override
  public String toString() {
    return "postgresql://" + user + "@" + hostList() + "/" + database;
  }

  private String hostList() {
    return hosts.stream().map(Host::toString).collect(Collectors.joining(","));
  }

  private static List<Host> hosts(String list, String defaultPort) {
    List<Host> hosts = new ArrayList<>();
    for (String text : list.split(",", -1)) {
      Matcher host = HOST.matcher(text);
      if (!host.matches()) {
        throw malformed("each host must be a name or an address, with a port or none, over TCP");
      }
      String port = Objects.requireNonNullElse(host.group("port"), defaultPort);
      int number = port.matches("\\d{1,5}") ? Integer.parseInt(port) : 0;
      if (number < 1 || number > 65_535) {
        throw malformed("a port must be from 1 to 65535");
      }
      hosts.add(new Host(host.group("name").isEmpty() ? "localhost" : host.group("name"), number));
    }
    return List.copyOf(hosts);
  }

  private static void put(Map<String, String> given, String name, @Nullable String value) {
    if (value != null && !value.isEmpty()) {
      given.put(name, value);
    }
  }

  private static String take(Map<String, String> given, String name, String otherwise) {
    return Objects.requireNonNullElse(given.remove(name), otherwise);
  }

  private static @Nullable String decode(@Nullable String text) {
    try {
      return text == null
          ? null
          : URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException _) {
      throw malformed("a % must be followed by two hexadecimal digits");
    }
  }

  private static IllegalArgumentException malformed(String why) {
    return new IllegalArgumentException(
        "cannot use the PostgreSQL URL: %s. In a password, write / as %%2F and %% as %%25."
            .formatted(why));
  }
}
