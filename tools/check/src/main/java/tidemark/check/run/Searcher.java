package tidemark.check.run;

import java.sql.SQLException;
import java.util.List;
import java.util.random.RandomGenerator;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;
import tidemark.check.run.Grapevine.News;
import tidemark.check.run.Workload.Spot;

/** Pipelines wide searches and point reads. Some look for the newest write of any site. */
final class Searcher implements Client {
  private static final int HOT_PERCENT = 85;

  private final RandomGenerator random;
  private final Workload workload;
  private final Grapevine grapevine;

  Searcher(RandomGenerator random, Grapevine grapevine) {
    this.random = random;
    this.workload = new Workload(random);
    this.grapevine = grapevine;
  }

  @Override
  public void act(Session session) throws SQLException {
    Spot spot = workload.spot(HOT_PERCENT);
    int draw = random.nextInt(20);
    if (draw == 0) {
      News news = grapevine.latest();
      session.raiseToken(news.commitTs());
      spot = news.spot();
    } else if (draw < 10) {
      session.replaceToken(0);
    }
    // The driver names a pipeline's statements at the fifth use of its text, so the texts are few.
    session.readTogether(
        List.of(
            workload.search(spot),
            Statement.of(Form.POINT, spot.shelf(), spot.slot()),
            workload.search(workload.spot(HOT_PERCENT))));
  }
}
