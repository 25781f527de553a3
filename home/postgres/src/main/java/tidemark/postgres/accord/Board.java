package tidemark.postgres.accord;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.postgres.connect.ClusterName;
import tidemark.postgres.connect.HostWatch;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.Machine;
import tidemark.postgres.connect.PostgresUrl;

/**
 * Where home nodes meet that cannot reach each other, or are of different clusters and releases.
 * Each posts its entry as the name of one connection to the primary, and reads the others'. That
 * takes no right and writes nothing, and no restore or copy can bring an old entry back.
 */
final class Board implements AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(Board.class);

  /** Only roles count that could drop the slot anyway, and only home's own while it is alone. */
  private static final String READ =
      """
      SELECT (pg_current_wal_insert_lsn() - '0/0')::int8, ARRAY(
        SELECT application_name FROM pg_stat_activity
        WHERE datname = current_database() AND application_name LIKE 'tidemark home %%'
          AND (usename = session_user OR (is_shared
            AND usesysid IN (SELECT oid FROM pg_roles WHERE rolreplication OR rolsuper)))),
        is_shared, is_set_up
      FROM (SELECT bool_or(pubname <> own) IS TRUE, bool_or(pubname = own) IS TRUE
        FROM pg_publication, CAST(? AS name) own WHERE %s) clusters (is_shared, is_set_up)
      """
          .formatted(ClusterName.IS_PUBLICATION);

  private record Found(long position, List<String> names, boolean isShared, boolean isSetUp) {}

  private static final Pattern ENTRY =
      Pattern.compile("tidemark home (\\w+) ([0-9a-z]{1,12}) (\\S+)");

  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final Duration LEAST_PERIOD = Duration.ofMillis(10);
  private static final Duration REDIAL_PERIOD = Duration.ofMillis(100);

  /** Each refusal leaves an error in PostgreSQL's log. */
  private static final Duration AFTER_REFUSAL = Duration.ofSeconds(1);

  private final PostgresUrl url;
  private final Machine machine;
  private final String process;
  private final Offsets offsets;
  private final Budget budget;
  private final ScheduledExecutorService thread;
  private volatile CompletableFuture<Boolean> news = new CompletableFuture<>();

  /** A new server cannot be agreed on before it has been read, so it cuts a pause short. */
  private volatile CompletableFuture<Boolean> newClaim = new CompletableFuture<>();

  private volatile @Nullable Link current;

  Board(PostgresUrl url, String process, Offsets offsets, Budget budget) {
    this.url = url;
    this.process = process;
    this.offsets = offsets;
    this.budget = budget;
    machine = url.machine();
    offsets.onNews(() -> news.complete(true));
    offsets.onNews(() -> newClaim.complete(true));
    budget.onNews(() -> news.complete(true));
    thread = machine.newThreads("postgres-board", 1);
    thread.execute(this::run);
  }

  private void run() {
    try {
      while (true) {
        Duration pause = AFTER_REFUSAL;
        newClaim = new CompletableFuture<>();
        try (Link link = Link.open(url)) {
          current = link;
          if (!link.isOnStandby()) {
            attend(link);
          }
        } catch (SQLException e) {
          LOG.debug("Cannot read the other home nodes' entries at {}", url, e);
          pause = HostWatch.isRefusal(e) ? AFTER_REFUSAL : REDIAL_PERIOD;
        }
        offsets.onBoardLost();
        budget.onBoardLost();
        machine.await(newClaim, pause);
      }
    } catch (InterruptedException _) {
      // The board is closed.
    }
  }

  private void attend(Link link) throws SQLException, InterruptedException {
    String server = link.serverStart();
    long offset = 0;
    Holding holding = Holding.NONE;
    long postedNanos = machine.nowNanos();
    while (true) {
      news = new CompletableFuture<>();
      long beganNanos = machine.nowNanos();
      long floor = offsets.floor();
      Found found =
          link.one(
              READ,
              row ->
                  new Found(
                      row.getLong(1),
                      List.of((String[]) row.getArray(2).getArray()),
                      row.getBoolean(3),
                      row.getBoolean(4)),
              url.cluster().publication());
      List<Long> claims = new ArrayList<>();
      Map<String, Holding> holdings = new HashMap<>();
      for (String name : found.names) {
        Matcher entry = ENTRY.matcher(name);
        if (entry.matches() && !entry.group(1).equals(process)) {
          claims.add(Long.parseLong(entry.group(2), Character.MAX_RADIX));
          holdings.put(entry.group(1), Holding.parse(entry.group(3)));
        }
      }
      offsets.onReading(
          new Offsets.Reading(
              server,
              beganNanos,
              found.position,
              floor,
              claims,
              offset,
              postedNanos,
              found.isShared,
              found.isSetUp));
      budget.onReading(holdings, holding);
      long claimed = offsets.latest().offsetOn(server);
      if (claimed == offset && budget.own().equals(holding)) {
        machine.sleep(LEAST_PERIOD);
        machine.await(news, PERIOD);
      } else {
        holding = budget.own();
        link.execute(
            "SET application_name = 'tidemark home %s %s %s'"
                .formatted(process, Long.toString(claimed, Character.MAX_RADIX), holding.text()));
        postedNanos = claimed == offset ? postedNanos : machine.nowNanos();
        offset = claimed;
      }
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
    Link link = current;
    if (link != null) {
      link.close();
    }
  }
}
