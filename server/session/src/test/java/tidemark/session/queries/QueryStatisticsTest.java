package tidemark.session.queries;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;

class QueryStatisticsTest {
  private long nowNanos;
  private final QueryStatistics node = new QueryStatistics(Metrics.NONE, () -> nowNanos);
  private final Tallies tallies = new Tallies(node, Runnable::run);

  private void call(String sql, int times, Place place, long millis) {
    for (int i = 0; i < times; i++) {
      tallies.of(sql, Kind.READ).add(place, millis * Scheduler.MILLIS, "a reason");
    }
  }

  private void second() {
    nowNanos += Scheduler.SECONDS;
    tallies.handOver();
  }

  private String select(String sql) {
    List<Figures> figures = new ArrayList<>();
    tallies.gather(figures::addAll);
    QueriesView view = Objects.requireNonNull(QueriesView.recognize(sql, List.of()));
    return view.run(figures, new byte[0], "UTC").decode().toString();
  }

  @Test
  void aShapeThatTurnsHotLeadsWithinASecond() {
    for (int i = 0; i < 600; i++) {
      call("SELECT old", 100, Place.NODE, 1);
      second();
    }
    call("SELECT old", 100, Place.NODE, 1);
    call("SELECT new", 500, Place.NODE, 1);
    second();
    assertEquals(
        "[[SELECT new, 500], [SELECT old, 60100]]",
        select("SELECT query, calls FROM tidemark.queries"));
  }

  @Test
  void sharesAndLatenciesAreOfLateCallsAndOutlastIdleness() {
    String sql =
        "SELECT local_share, p99_ms > 250, why_not_local, from_postgres FROM Tidemark.\"queries\"";
    call("SELECT a", 97, Place.SITE, 1);
    call("SELECT a", 3, Place.POSTGRES, 260);
    second();
    nowNanos += 100_000 * Scheduler.SECONDS;
    assertEquals("[[0.970, true, a reason, 3]]", select(sql));
    call("SELECT a", 1, Place.NODE, 1);
    assertEquals("[[1.000, false, null, 3]]", select(sql));
  }

  @Test
  void refusedSavesAreCountedByStatementWithoutTheirValues() {
    for (int total = 0; total < 3; total++) {
      tallies.onRefusedSave(tallies.of("UPDATE cart SET total = " + total, Kind.WRITE), "cart");
      second();
    }

    assertEquals(
        "[[UPDATE cart SET total = ?, 3]]",
        select("SELECT query, refused_saves FROM tidemark.queries"));
  }

  @Test
  void aStatementOfMinutesIsNotShownAsOneOfTenSeconds() {
    call("SELECT slow", 1, Place.POSTGRES, 230_000);

    assertEquals("[[225000.000]]", select("SELECT p50_ms FROM tidemark.queries"));
  }

  @Test
  void aRareWriteThatCostsMostOutlastsAFloodOfBusierShapes() {
    tallies.of("UPDATE t SET n = $1", Kind.WRITE).addWait(Cause.WRITE, 3 * Scheduler.SECONDS, 2);
    tallies.onLogin(Cause.STRICT_LOGIN, Scheduler.SECONDS);
    for (int i = 0; i < 10_000; i++) {
      call("SELECT c" + i, 2, Place.NODE, 1);
    }

    assertEquals(
        "[[UPDATE t SET n = ?, 3000.000, 0.750, 2.0, writes outside a transaction, false], [(logins), 1000.000, 0.250, 1.0, logins that only PostgreSQL can judge, true]]",
        select(
            "SELECT query, waited_ms, wait_share, round_trips, wait_cause, remedy = 'Keep connections open.' FROM tidemark.queries ORDER BY wait_rank LIMIT 2"));
  }

  @Test
  void aFloodOfShapesIsBoundedAndSparesTheBusyOne() {
    for (int i = 0; i < 10_000; i++) {
      call("SELECT busy", 1, Place.NODE, 1);
      call("SELECT c" + i, 1, Place.NODE, 1);
    }
    second();
    List<Figures> kept = node.busiest(Integer.MAX_VALUE, _ -> true);
    assertTrue(kept.size() <= 2 * QueryStatistics.SHAPES);
    assertEquals(10_000, kept.getFirst().calls());
  }

  @Test
  void figuresCrossTheNetworkAndAddUp() {
    call("SELECT a", 30, Place.NODE, 1);
    call("SELECT a", 10, Place.HOME, 80);
    second();
    Figures own = node.busiest(1, _ -> true).getFirst();
    ByteWriter out = new ByteWriter();
    own.writeTo(out);
    Figures both =
        Figures.merge(List.of(own, Figures.readFrom(new ByteReader(out.toBytes()))), 1).getFirst();
    assertEquals(
        List.of(80L, 0.75, "a reason"),
        List.of(both.calls(), both.localShare(), both.whyNotLocal()));
    assertEquals(own.quantileMillis(0.99), both.quantileMillis(0.99), 1e-3);
  }

  @Test
  void onlyItsNameMeansTheViewAndItTakesNoWrites() {
    assertNull(
        QueriesView.recognize("SELECT 'tidemark.queries' FROM my_tidemark.queries", List.of()));
    assertNull(QueriesView.recognize("SELECT * FROM tidemark.queries_old", List.of()));
    assertThrows(SqlException.class, () -> select("DELETE FROM tidemark.queries"));
    assertThrows(
        SqlException.class,
        () -> select("SELECT 1 FROM tidemark.queries a, tidemark.queries b, tidemark.queries c"));
  }
}
