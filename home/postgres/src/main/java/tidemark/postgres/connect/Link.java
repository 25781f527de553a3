package tidemark.postgres.connect;

import java.io.EOFException;
import java.net.SocketTimeoutException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import tidemark.core.Reign;
import tidemark.postgres.connect.PostgresUrl.Host;

/** One of Tidemark's own connections. One thread uses it, and any may close it. */
public final class Link implements AutoCloseable {
  /** The SQLSTATE of a lock that could not be had in time. */
  public static final String LOCKED = "55P03";

  /** Without these, an idle process stays for two hours if the close of its socket was lost. */
  public static final Map<String, String> KEEPALIVES =
      Map.of(
          "tcp_keepalives_idle", "4", "tcp_keepalives_interval", "2", "tcp_keepalives_count", "3");

  private static final int SILENCE_SECONDS = 15;

  private static final String PRIMARY =
      """
      SELECT extract(epoch FROM pg_postmaster_start_time())::text, CASE WHEN pg_is_in_recovery() THEN 0
        ELSE ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8 END
      """;

  private static final String PRIMARY_WITHOUT_WAL =
      "SELECT extract(epoch FROM pg_postmaster_start_time())::text, (NOT pg_is_in_recovery())::int";

  /**
   * These override the role's own settings. The timeouts free our locks if this process stalls, and
   * with {@code row_security} off a policy fails a copy instead of shortening it. A default {@code
   * role} may lack the right to replicate, and the tripwires count on index scans. A hash of a
   * catalog needs its rows in one order, which a scan that joins another midway would not give.
   */
  private static final List<String> SETTINGS =
      List.of(
          "role=none",
          "search_path=pg_catalog",
          "standard_conforming_strings=on",
          "array_nulls=on",
          "transform_null_equals=off",
          "quote_all_identifiers=off",
          "exit_on_error=off",
          "row_security=off",
          "synchronous_commit=on",
          "default_transaction_isolation=read\\ committed",
          "default_transaction_read_only=off",
          "client_min_messages=error",
          "statement_timeout=0",
          "lock_timeout=1500",
          "idle_session_timeout=0",
          "idle_in_transaction_session_timeout=8000",
          "tcp_user_timeout=8000",
          "plan_cache_mode=force_generic_plan",
          "max_parallel_workers_per_gather=0",
          "work_mem=16MB",
          "synchronize_seqscans=off",
          "enable_seqscan=on",
          "enable_indexscan=on",
          "enable_indexonlyscan=on",
          "enable_tidscan=on",
          "enable_nestloop=on",
          "enable_hashjoin=on",
          "jit=off");

  /** Makes one value of a row. */
  public interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  private final Connection connection;
  private final PostgresUrl url;
  private final List<Link> siblings = new CopyOnWriteArrayList<>();
  private final Queue<CompletableFuture<Optional<Link>>> dialledAhead =
      new ConcurrentLinkedQueue<>();
  private volatile boolean isWaiting;
  private volatile boolean isClosed;
  private String primary = "";
  private Reign reign = new Reign(0, 0);
  private boolean isOnStandby;

  private Link(Connection connection, PostgresUrl url) {
    this.connection = connection;
    this.url = url;
  }

  public static Link open(PostgresUrl url) throws SQLException {
    return connect(url, "tidemark", List.of(), new Properties());
  }

  public ClusterName cluster() {
    return url.cluster();
  }

  /** Another connection to the same run of the same server, which is closed with this one. */
  public Link openSibling() throws SQLException {
    CompletableFuture<Optional<Link>> dialled = dialledAhead.poll();
    Optional<Link> sibling = dialled == null ? Optional.empty() : dialled.join();
    return sibling.isPresent() ? sibling.get() : dialSibling();
  }

  /** Begins to dial for the next calls of {@link #openSibling}, on other threads. */
  public void dialSiblingsAhead(int count) {
    for (int i = 0; i < count; i++) {
      CompletableFuture<Optional<Link>> dialled = new CompletableFuture<>();
      dialledAhead.add(dialled);
      url.machine()
          .start(
              "postgres-dial",
              () -> {
                try {
                  dialled.complete(Optional.of(dialSibling()));
                } catch (SQLException _) {
                  // Whoever needs it dials again, and hears what is wrong.
                } finally {
                  dialled.complete(Optional.empty());
                }
              });
    }
  }

  private Link dialSibling() throws SQLException {
    Link sibling = openBeside();
    siblings.add(sibling);
    if (isClosed) {
      sibling.close();
    }
    return sibling;
  }

  /** The same for any thread, and the caller closes it. */
  public Link openBeside() throws SQLException {
    Link other = open(url);
    if (!other.primary.equals(primary)) {
      other.close();
      throw displaced();
    }
    return other;
  }

  private static SQLException displaced() {
    return new SQLException("another server has taken its place", "08006");
  }

  /** The {@link #serverStart} of its server; empty if that was a standby. */
  String primary() {
    return primary;
  }

  /** The system and the timeline of its server, if that was a primary. */
  Reign reign() {
    return reign;
  }

  /** Tells the choice what its server is, for a host that has no watch. */
  void report(Host host) throws SQLException {
    if (isOnStandby) {
      url.primaryChoice().onLook(host, PrimaryChoice.Role.STANDBY);
    } else {
      url.primaryChoice()
          .onPrimary(
              host, new Primary(primary, reign, /* hasSlot= */ false, PrimaryRecord.nearest(this)));
    }
  }

  /** Where its server was last reached as a primary. */
  Optional<Host> host() {
    return url.primaryChoice().connections.hostOf(primary);
  }

  /** Whether a URL's only host was a standby as it was opened, as a second home's is. */
  public boolean isOnStandby() {
    return isOnStandby;
  }

  /** Tells one run of a server from any other. */
  public String serverStart() throws SQLException {
    return one(
        "SELECT extract(epoch FROM pg_postmaster_start_time())::text", row -> row.getString(1));
  }

  /** A connection that takes replication commands. */
  public static Link openReplication(PostgresUrl url, String name, List<String> settings)
      throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("replication", "database");

    properties.setProperty("preferQueryMode", "simple");
    properties.setProperty("socketFactory", PacedSockets.class.getName());
    return connect(url, name, settings, properties);
  }

  /** To one host, be it a standby or a primary that has been replaced. */
  public static Link openUnguarded(PostgresUrl url, Host host) throws SQLException {
    return connect(url, host, "tidemark", List.of(), new Properties(), /* givenUp= */ null);
  }

  /** To the first host that is the primary. The link is closed as soon as that is replaced. */
  private static Link connect(
      PostgresUrl url, String name, List<String> settings, Properties properties)
      throws SQLException {
    if (url.hosts().size() > 1) {
      properties.setProperty("targetServerType", "primary");
      properties.setProperty("hostRecheckSeconds", "0");
    }
    SQLException failure = new SQLException("no host is the primary of the latest timeline");
    for (Host host : url.hosts()) {
      try {
        if (url.primaryChoice().isUnwatched(url) && !url.primaryChoice().allows(host)) {
          lookAt(url, host);
        }
        if (url.primaryChoice().allows(host)) {
          Link link = connectUnlessReplaced(url, host, name, settings, properties);
          url.primaryChoice().connections.enter(link, host, link::close);
          link.identify(host);
          return link;
        }
      } catch (SQLException e) {
        // What a server has said tells more than that another is down.
        failure = failure.getSQLState() == null || isUnreachable(failure) ? e : failure;
      }
    }
    String objection = url.primaryChoice().objection();
    if (objection != null && (failure.getSQLState() == null || isUnreachable(failure))) {
      throw new SQLException(objection, "08001", failure);
    }
    throw failure;
  }

  private static void lookAt(PostgresUrl url, Host host) throws SQLException {
    try (Link link = openUnguarded(url, host)) {
      link.recognise();
      link.report(host);
      link.hangUp();
    } catch (SQLException e) {
      url.primaryChoice().onLook(host, null);
      throw e;
    }
  }

  /** A dial to a machine that is off takes many seconds, in which its successor may take over. */
  private static Link connectUnlessReplaced(
      PostgresUrl url, Host host, String name, List<String> settings, Properties properties)
      throws SQLException {
    if (url.hosts().size() == 1) {
      return connect(url, host, name, settings, properties, /* givenUp= */ null);
    }
    CompletableFuture<SQLException> givenUp = new CompletableFuture<>();
    url.primaryChoice().connections.enter(givenUp, host, () -> givenUp.complete(displaced()));
    try {
      return connect(url, host, name, settings, properties, givenUp);
    } finally {
      url.primaryChoice().connections.leave(givenUp);
    }
  }

  /** Aurora refuses the WAL's functions until it is set up, and {@code check} must say how. */
  public Map.Entry<String, Long> startAndTimeline() throws SQLException {
    try {
      return one(PRIMARY, row -> Map.entry(row.getString(1), row.getLong(2)));
    } catch (SQLException e) {
      if (!String.valueOf(e.getSQLState()).matches("42501|55000|0A000")) {
        throw e;
      }
      return one(PRIMARY_WITHOUT_WAL, row -> Map.entry(row.getString(1), row.getLong(2)));
    }
  }

  /** Finds out which run of a primary it has reached, if any. */
  void recognise() throws SQLException {
    Map.Entry<String, Long> found = startAndTimeline();
    isOnStandby = found.getValue() == 0;
    if (!isOnStandby) {
      primary = found.getKey();
      reign = new Reign(HostWatch.system(this), found.getValue());
    }
  }

  private void identify(Host host) throws SQLException {
    try {
      recognise();
      if (isOnStandby) {
        url.primaryChoice().connections.onStandbyDialled(host);
      } else {
        url.primaryChoice().connections.onDialled(host, primary, reign, url.machine().nowNanos());
      }
      if (!primary.isEmpty()
          && !url.primaryChoice().connections.identify(this, primary, url.machine().nowNanos())) {
        throw displaced();
      }
    } catch (SQLException e) {
      close();
      throw e;
    }
  }

  private static boolean isUnreachable(SQLException failure) {
    return String.valueOf(failure.getSQLState()).startsWith("08");
  }

  private static Link connect(
      PostgresUrl url,
      Host host,
      String name,
      List<String> settings,
      Properties properties,
      @Nullable CompletableFuture<SQLException> givenUp)
      throws SQLException {
    properties.setProperty("user", url.user());
    properties.setProperty("ApplicationName", name);
    properties.setProperty("assumeMinServerVersion", "15");
    properties.setProperty("connectTimeout", "5");
    properties.setProperty("socketTimeout", Integer.toString(SILENCE_SECONDS));
    properties.setProperty("tcpKeepAlive", "true");
    properties.putIfAbsent("socketFactory", ProbedSockets.class.getName());
    properties.setProperty("prepareThreshold", "1");
    properties.setProperty(
        "options",
        Stream.of(SETTINGS, KEEPALIVES.entrySet(), settings)
            .flatMap(Collection::stream)
            .map(setting -> "-c " + setting)
            .collect(Collectors.joining(" ")));
    url.parameters().forEach((parameter, value) -> translate(parameter, value, properties));
    String address =
        "jdbc:postgresql://%s/%s"
            .formatted(host, URLEncoder.encode(url.database(), StandardCharsets.UTF_8));
    Password.Login<Connection> login =
        password -> {
          properties.compute("password", (_, _) -> password);
          return givenUp == null
              ? url.machine().connect(address, properties)
              : url.machine().connect(address, properties, givenUp);
        };
    Link link = new Link(url.password().logIn(login), url);
    link.liftTransactionTimeout();
    return link;
  }

  /** Earlier releases would refuse a login that named this setting. */
  private void liftTransactionTimeout() throws SQLException {
    try {
      if (connection.getMetaData().getDatabaseMajorVersion() >= 17) {
        execute("SET transaction_timeout = 0");
      }
    } catch (SQLException e) {
      close();
      throw e;
    }
  }

  private static void translate(String parameter, String value, Properties properties) {
    properties.putIfAbsent(
        switch (parameter) {
          case "channel_binding" -> "channelBinding";
          case "connect_timeout" -> "loginTimeout";
          default -> parameter;
        },
        value);
  }

  /** A name as SQL text. */
  public static String quote(String identifier) {
    return '"' + identifier.replace("\"", "\"\"") + '"';
  }

  /** A string as SQL text, whatever {@code standard_conforming_strings} is. */
  public static String literal(String text) {
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  public <T> List<T> list(String sql, RowReader<T> reader, Object... arguments)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < arguments.length; i++) {
        statement.setObject(i + 1, arguments[i]);
      }
      List<T> values = new ArrayList<>();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          values.add(reader.read(rows));
        }
      }
      return values;
    }
  }

  /** For a query that always gives a row. */
  public <T> T one(String sql, RowReader<T> reader, Object... arguments) throws SQLException {
    return list(sql, reader, arguments).getFirst();
  }

  public String setting(String name) throws SQLException {
    return one("SELECT current_setting(?)", row -> row.getString(1), name);
  }

  public void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  /** For a last statement that may rightly wait for a long time. Closing cancels it. */
  public void executePatiently(String sql) throws SQLException {
    execute("SET lock_timeout = 0");
    connection.setNetworkTimeout(Runnable::run, 0);
    isWaiting = true;
    execute(sql);
    isWaiting = false;
  }

  /** Runs statements as one transaction, which does not hold its locks while a standby is slow. */
  public void transact(String sql) throws SQLException {
    try {
      execute("BEGIN; SET LOCAL synchronous_commit = local; " + sql + "; COMMIT");
    } catch (SQLException e) {
      execute("ROLLBACK");
      throw e;
    }
  }

  public static boolean isLocked(SQLException failure) {
    return LOCKED.equals(failure.getSQLState());
  }

  /** One line, which says what the server said or why it could not be reached. */
  public static String describe(SQLException failure) {
    // The driver calls both of these "an I/O error".
    if (failure.getCause() instanceof SocketTimeoutException) {
      return "PostgreSQL has not answered for " + SILENCE_SECONDS + " s, and may hang";
    }
    if (failure.getCause() instanceof EOFException) {
      return "PostgreSQL has closed the connection";
    }
    return String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
  }

  public Connection jdbc() {
    return connection;
  }

  public CopyManager copying() throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }

  /** Says goodbye, so that the server logs no lost connection. Only its own thread may call it. */
  public void hangUp() throws SQLException {
    connection.close();
  }

  /** Does not wait for the thread that is using it, whose call then fails. */
  @Override
  public void close() {
    isClosed = true;
    url.primaryChoice().connections.leave(this);
    siblings.forEach(Link::close);
    if (isWaiting) {
      isWaiting = false;
      url.machine().start("postgres-cancel", this::cancelAndClose);
      return;
    }
    try {
      // A home that waits for a promotion tries many times a second, perhaps for years.
      if (isOnStandby) {
        hangUp();
      } else {
        connection.abort(Runnable::run);
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A server process that waits for a lock does not notice that its client has gone. */
  private void cancelAndClose() {
    try {
      connection.unwrap(PGConnection.class).cancelQuery();
    } catch (SQLException _) {
      // The connection has failed already.
    }
    close();
  }
}
