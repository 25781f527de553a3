package tidemark.check.run;

import java.sql.SQLException;
import java.util.List;
import java.util.random.RandomGenerator;
import tidemark.check.history.Event.Write;
import tidemark.check.history.Recorder;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;
import tidemark.check.run.Grapevine.News;
import tidemark.check.run.Workload.Spot;

/** Writes, whole and a statement at a time, and reads its own writes. */
final class Writer implements Client {
  private static final int HOT_PERCENT = 50;

  private final RandomGenerator random;
  private final Workload workload;
  private final Grapevine grapevine;
  private final Recorder recorder;

  Writer(RandomGenerator random, Grapevine grapevine, Recorder recorder) {
    this.random = random;
    this.workload = new Workload(random);
    this.grapevine = grapevine;
    this.recorder = recorder;
  }

  @Override
  public void act(Session session) throws SQLException {
    Spot spot = workload.spot(HOT_PERCENT);
    Transaction transaction = new Transaction(session, recorder, grapevine);
    int draw = random.nextInt(2000);
    Write write;
    if (draw == 0) {
      write =
          transaction.alone(
              Statement.of(random.nextBoolean() ? Form.CREATE_INDEX : Form.DROP_INDEX));
    } else if (draw < 16) {
      write = transaction.whole(workload.bulk(spot));
    } else if (draw < 100) {
      write = transaction.whole(List.of());
    } else if (draw < 1000) {
      write = transaction.whole(List.of(workload.change(spot)));
    } else if (draw < 1400) {
      write =
          transaction.whole(
              List.of(
                  workload.query(spot),
                  workload.change(spot),
                  workload.change(workload.spot(HOT_PERCENT)),
                  workload.query(spot)));
    } else {
      // With no token the reads may be as stale as they can be, which home must notice.
      if (random.nextBoolean()) {
        session.replaceToken(0);
      }
      write = draw < 1700 ? increment(transaction, spot) : writeBeside(transaction, spot);
    }
    if (write.committed()) {
      grapevine.tell(new News(write.commitTs(), spot));
      if (random.nextInt(3) == 0) {
        session.read(workload.query(spot), null);
      }
    }
  }

  /** Invites a lost update. */
  private Write increment(Transaction transaction, Spot spot) {
    return transaction.stepwise(
        "BEGIN",
        Statement.of(Form.POINT, spot.shelf(), spot.slot()),
        rows -> List.of(workload.put(spot, rows.isEmpty() ? 0 : rows.getFirst().getLast() + 1)));
  }

  /** Invites write skew: it writes a row other than those that it read, and may read again. */
  private Write writeBeside(Transaction transaction, Spot spot) {
    Statement change = workload.change(workload.beside(spot));
    List<Statement> rest =
        random.nextBoolean() ? List.of(change) : List.of(change, workload.query(spot));
    return transaction.stepwise(
        random.nextBoolean() ? "BEGIN" : "BEGIN ISOLATION LEVEL SERIALIZABLE",
        workload.query(spot),
        _ -> rest);
  }
}
