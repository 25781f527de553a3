package tidemark.check.run;

import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import tidemark.check.history.Event.Repeated;
import tidemark.check.history.Recorder;
import tidemark.check.model.Statement;

/** Asks the same few hot queries in turn, with no token, as the visitors of a front page do. */
final class Rereader implements Client {
  private static final int QUERIES = 8;

  private final List<Statement> queries;
  private int next;

  Rereader(Recorder recorder) {
    Workload workload = new Workload(new SplittableRandom(0));
    queries = Stream.generate(() -> workload.query(workload.spot(100))).limit(QUERIES).toList();
    queries.forEach(query -> recorder.add(new Repeated(query)));
  }

  @Override
  public void act(Session session) throws SQLException {
    session.replaceToken(0);
    session.read(queries.get(next++ % QUERIES), null);
  }
}
