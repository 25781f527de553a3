package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Session;

class StampedeTest {
  private static final int CONNECTIONS = 40;

  @Test
  void connectionsThatPrepareOneStatementTogetherShareATrip(@TempDir Path dir) throws Exception {
    try (Fronted fronted =
            Fronted.start(dir, 100, 4, "CREATE TABLE item (id int PRIMARY KEY, n bigint)");
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      fronted.awaitLocal("SELECT count(*) FROM item");
      List<Callable<String>> good = new ArrayList<>();
      List<Callable<String>> bad = new ArrayList<>();
      for (int i = 0; i < CONNECTIONS; i++) {
        Session session = fronted.far();
        good.add(() -> describe(session, "UPDATE item SET n = ?"));
        bad.add(() -> describe(session, "UPDATE item SET m = ?"));
      }
      double before = fronted.cluster().metric("db-1", "tidemark_pool_loans_total");
      for (Future<String> type : threads.invokeAll(good)) {
        assertEquals("int8", type.get());
      }
      double trips = fronted.cluster().metric("db-1", "tidemark_pool_loans_total") - before;
      assertTrue(trips < CONNECTIONS / 4, trips + " trips");
      for (Future<String> error : threads.invokeAll(bad)) {
        assertEquals("42703", error.get());
      }
    }
  }

  private static String describe(Session session, String sql) {
    try (PreparedStatement statement = session.jdbc().prepareStatement(sql)) {
      return statement.getParameterMetaData().getParameterTypeName(1);
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }
}
