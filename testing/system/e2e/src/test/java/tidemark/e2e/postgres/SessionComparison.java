package tidemark.e2e.postgres;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidemark.harness.Session;

/** Runs a program straight on PostgreSQL, and then through a site with a pool of two. */
final class SessionComparison implements AutoCloseable {
  private static final int POOL_SIZE = 2;

  /** A nearer site would answer nothing in a transaction that has gone to PostgreSQL. */
  private static final int ROUND_TRIP_MILLIS = 6;

  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /** What a session that has ended must give up. A site's reads take no locks on tables. */
  private static final String LOCKS =
      """
      SELECT string_agg(lock, ' ' ORDER BY lock) FROM (
        SELECT concat(mode, CASE WHEN locktype = 'advisory' THEN objid END) AS lock
        FROM pg_locks JOIN pg_stat_activity USING (pid)
        WHERE usename IN ('web', 'clerk') AND locktype IN ('advisory', 'transactionid')) AS held""";

  /**
   * While these exist, any statement may change a setting, and the pool proves little of any. So
   * only the programs that use them have them.
   */
  private static final String PERVASIVE =
      """
      CREATE OPERATOR === (FUNCTION = enter, RIGHTARG = text);
      CREATE DOMAIN tenancy AS text CHECK (public.enter(VALUE))""";

  /** The steps up to the first that differs, and what each side saw of that one. */
  record Difference(List<SessionStep> steps, List<String> direct, List<String> site) {
    /** The first line that differs, on each side. */
    String gist() {
      int at = 0;
      while (at < Math.min(direct.size(), site.size()) && direct.get(at).equals(site.get(at))) {
        at++;
      }
      return "PostgreSQL: %s%n      site: %s".formatted(from(direct, at), from(site, at));
    }

    boolean isRefusal() {
      return site.stream().anyMatch(line -> line.contains("C=53000"));
    }

    private static List<String> from(List<String> lines, int at) {
      return lines.subList(at, Math.min(lines.size(), at + 4));
    }

    @Override
    public String toString() {
      return String.join("\n", steps.stream().map(SessionStep::toString).toList()) + "\n" + gist();
    }
  }

  private final Fronted fronted;
  private final Session admin;
  private final long lastOid;
  private int runs;
  private boolean needsSequences;
  private boolean isSchemaChanged;
  private boolean hasPervasive;
  int stepsCompared;
  int readsInSite;

  SessionComparison(Path dir, Path programs) throws Exception {
    fronted = Fronted.start(dir, programs, "", ROUND_TRIP_MILLIS, POOL_SIZE, "");
    fronted.trustEveryone();
    admin = fronted.admin();
    // It would change plans, and take locks, at times of its own.
    administer("ALTER SYSTEM SET autovacuum = off");
    administer("SELECT pg_reload_conf();" + SessionPrograms.resource("roles.sql"));
    administer("SET ROLE app;" + SessionPrograms.resource("schema.sql") + "RESET ROLE");
    administer("SELECT start_over()");
    lastOid = Long.parseLong(admin.read("SELECT max(oid) FROM pg_class"));
    for (String table : List.of("item", "other.item", "salary", "event", "part")) {
      fronted.awaitLocal("SELECT count(*) FROM " + table);
    }
  }

  Optional<Difference> compare(List<SessionStep> program) throws Exception {
    runs++;
    needsSequences = program.toString().matches(".*(lastval|currval).*");
    if (hasPervasive != program.toString().matches(".*(===|tenancy).*")) {
      hasPervasive = !hasPervasive;
      administer(hasPervasive ? PERVASIVE : "DROP OPERATOR === (NONE, text); DROP DOMAIN tenancy");
    }
    List<SessionStep> steps = new ArrayList<>();
    List<List<String>> expected = new ArrayList<>();
    try (Run direct = new Run(fronted.server().port())) {
      for (SessionStep step : withEndings(program)) {
        for (SessionStep next : direct.admit(step)) {
          steps.add(next);
          expected.add(direct.play(next, null));
          if (expected.getLast().toString().startsWith("[no answer")) {
            throw new AssertionError(new Difference(steps, expected.getLast(), List.of()));
          }
        }
      }
    }
    try (Run site = new Run(fronted.port(Fronted.FAR))) {
      for (int i = 0; i < steps.size(); i++) {
        List<String> seen = site.play(steps.get(i), expected.get(i));
        stepsCompared++;
        if (!seen.equals(expected.get(i))) {
          return Optional.of(new Difference(steps.subList(0, i + 1), expected.get(i), seen));
        }
      }
    }
    return Optional.empty();
  }

  /** A login with no role only ends the session, which shows its notifications and frees locks. */
  private static List<SessionStep> withEndings(List<SessionStep> program) {
    List<SessionStep> steps = new ArrayList<>(program);
    program.stream()
        .map(SessionStep::session)
        .distinct()
        .forEach(name -> steps.add(SessionStep.parse(name + ": LOGIN")));
    return steps;
  }

  private void administer(String sql) throws SQLException {
    try (Statement statement = admin.jdbc().createStatement()) {
      statement.execute(sql);
    }
  }

  /** Asks until it gets what is expected, or has waited long enough. */
  private static String await(String expected, Callable<String> ask) throws Exception {
    long deadline = System.nanoTime() + PATIENCE.toNanos() / 3;
    String answer = ask.call();
    while (!answer.equals(expected) && System.nanoTime() < deadline) {
      Thread.sleep(2);
      answer = ask.call();
    }
    return answer;
  }

  /** The sessions of one side. */
  private final class Run implements AutoCloseable {
    private final int port;
    private final Map<String, SessionPlayer> players = new TreeMap<>();

    /** The session whose open transaction has changed the schema. */
    private @Nullable String migrating;

    Run(int port) throws Exception {
      this.port = port;
      if (isSchemaChanged) {
        administer(SessionPrograms.resource("undo.sql"));
        isSchemaChanged = false;
      }
      if (!await("", () -> admin.read(LOCKS)).isEmpty()) {
        // A program that differed has left them, and must not make the next ones differ too.
        administer(
            "SELECT pg_terminate_backend(pid, 5000) FROM pg_locks WHERE locktype = 'advisory' AND objid < 3");
      }
      // As the programs' role, whose later sessions must then see it.
      try (RawClient client = new RawClient(port, "web")) {
        List<String> replies = new ArrayList<>(client.run("SELECT start_over()"));
        replies.addAll(client.run("SET tidemark.max_staleness = 0"));
        replies.addAll(client.run("SELECT count(*) FROM item"));
        if (replies.stream().anyMatch(line -> line.startsWith("E "))) {
          throw new AssertionError("cannot start over: " + replies);
        }
      }
    }

    /** The steps to take in its place. A failed transaction has little to show after a few. */
    List<SessionStep> admit(SessionStep step) {
      SessionPlayer player = players.get(step.session());
      if (!allows(step)) {
        return List.of();
      }
      // PostgreSQL 18 does not survive every use of a portal that a failure has left.
      boolean rollsBack =
          player != null
              && player.hasFailed()
              && !step.toString().contains("ROLLBACK")
              && (player.stepsSinceFailure > 2 || step.resumesPortal());
      return rollsBack
          ? List.of(SessionStep.parse(step.session() + ": Q ROLLBACK"), step)
          : List.of(step);
    }

    /**
     * Leaves out a step that would find the whole pool held, and one that would show that a site's
     * reads neither take nor wait for locks on tables.
     */
    private boolean allows(SessionStep step) {
      SessionPlayer player = players.get(step.session());
      if (step.isLogin() || player == null) {
        return step.isLogin();
      }
      List<SessionPlayer> others = players.values().stream().filter(it -> it != player).toList();
      return (migrating == null || migrating.equals(step.session()))
          && !(step.changesSchema() && others.stream().anyMatch(SessionPlayer::isInTransaction))
          && others.stream().filter(it -> it.mayHoldConnection(needsSequences)).count() < POOL_SIZE;
    }

    List<String> play(SessionStep step, @Nullable List<String> expected) throws Exception {
      List<String> seen = step.isLogin() ? logIn(step, expected) : send(step);
      SessionPlayer player = players.get(step.session());
      isSchemaChanged |= step.changesSchema();
      if (step.changesSchema() || step.session().equals(migrating)) {
        migrating = player != null && player.isInTransaction() ? step.session() : null;
      }
      return seen;
    }

    private List<String> send(SessionStep step) {
      SessionPlayer player = Objects.requireNonNull(players.get(step.session()));
      CompletableFuture<Void> done = new CompletableFuture<>();
      var _ =
          done.orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).exceptionally(_ -> hangUp(player));
      try {
        List<String> seen = player.play(step);
        readsInSite += step.toString().contains(" FROM ") && player.wasAnsweredInSite() ? 1 : 0;
        return seen;
      } catch (IOException e) {
        return List.of("no answer: " + e);
      } finally {
        done.complete(null);
      }
    }

    private static @Nullable Void hangUp(SessionPlayer player) {
      try {
        player.close();
      } catch (IOException _) {
        // Its reader fails either way.
      }
      return null;
    }

    private List<String> logIn(SessionStep step, @Nullable List<String> expected) throws Exception {
      List<String> seen = new ArrayList<>();
      SessionPlayer old = players.remove(step.session());
      if (old != null) {
        Callable<String> notified =
            () -> {
              old.poll();
              return "notified of " + old.notifications;
            };
        Callable<String> locks = () -> "locks held: " + admin.read(LOCKS);
        seen.add(expected == null ? notified.call() : await(expected.get(0), notified));
        if (expected == null) {
          // PostgreSQL would do the same, but some time after the connection has closed.
          old.play(SessionStep.parse("any: Q ROLLBACK ~ Q DISCARD ALL"));
        }
        old.close();
        seen.add(expected == null ? locks.call() : await(expected.get(1), locks));
      }
      List<String> login = new ArrayList<>(List.of(step.messages().getFirst().split(" ", -1)));
      login.removeFirst();
      if (!login.isEmpty()) {
        // Keeps each run from the pooled connections of the last, so that it can be replayed alone.
        login.add("test.run=" + runs);
        SessionPlayer player = new SessionPlayer(port, login, lastOid);
        players.put(step.session(), player);
        seen.addAll(player.changedParameters());
      }
      return seen;
    }

    @Override
    public void close() throws IOException {
      for (SessionPlayer player : players.values()) {
        player.close();
      }
    }
  }

  @Override
  public void close() throws IOException, SQLException {
    admin.close();
    fronted.close();
  }
}
