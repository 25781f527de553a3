package tidemark.frontend.postgres;

import java.util.SplittableRandom;
import tidemark.builtin.session.Sessions;
import tidemark.core.Metrics;
import tidemark.frontend.FakeBackend;
import tidemark.frontend.clients.Clients;

/** A connection to a node whose database has three hotels. */
abstract class WireTest {
  static final String BY_ID = "SELECT name FROM hotels WHERE id = $1";
  static final String INSERT = "INSERT INTO hotels VALUES ($1, $2)";

  long nowNanos;
  final FakeBackend backend = FakeBackend.withHotels();
  final SqlPort port = port(1000, 1L << 30);
  final Wire client = Wire.connect(port);

  final SqlPort port(int maxConnections, long maxBytes) {
    return port(maxConnections, maxBytes, new SplittableRandom());
  }

  final SqlPort port(int maxConnections, long maxBytes, SplittableRandom random) {
    return new SqlPort(
        new Sessions(backend, () -> nowNanos, () -> 1, random),
        new Clients(maxConnections, maxBytes, Metrics.NONE),
        null);
  }

  final String hotelCount() {
    return Wire.connect(port).value("SELECT count(*) FROM hotels");
  }
}
