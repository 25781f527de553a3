package tidemark.bench.team;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import tidemark.bench.model.Chapter;
import tidemark.bench.model.Ledger;
import tidemark.bench.model.Model;
import tidemark.bench.report.Bulletin;

/** One generator's link with the others of its run. A lone generator is a hub with no members. */
public interface Team extends AutoCloseable {
  /** Writes are made known this long before they are sent. */
  Duration PLAN_AHEAD = Duration.ofSeconds(4);

  /** How often progress goes to the hub, and chapters come from it. */
  Duration INTERVAL = Duration.ofMillis(100);

  Seat seat();

  /** Fills the empty model with the database's state, and returns when the run is to begin. */
  Instant prepare(Model model) throws IOException, SQLException, InterruptedException;

  /** From now on reports the ledger's writes, and passes on everyone's from a thread of its own. */
  void exchange(Ledger ledger, Consumer<Chapter> chapters);

  void publish(Bulletin bulletin);

  /** Waits until nobody needs this generator any more. Its last bulletin has been published. */
  void finish() throws InterruptedException;

  @Override
  void close() throws IOException;
}
