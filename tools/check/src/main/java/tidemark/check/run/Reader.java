package tidemark.check.run;

import java.sql.SQLException;
import java.util.random.RandomGenerator;
import tidemark.check.history.Event.Read;
import tidemark.check.run.Grapevine.News;
import tidemark.check.run.Workload.Spot;

/** Reads with and without tokens, with tighter bounds, and at pinned snapshots. */
final class Reader implements Client {
  private static final int HOT_PERCENT = 85;
  private static final int[] TIGHT_BOUNDS_MILLIS = {0, 100, 400, 1000};

  private final RandomGenerator random;
  private final Workload workload;
  private final Grapevine grapevine;
  private final boolean keepsToken;

  /** One that keeps no token stays on the staleness bound alone, as a passing visitor does. */
  Reader(RandomGenerator random, Grapevine grapevine, boolean keepsToken) {
    this.random = random;
    this.workload = new Workload(random);
    this.grapevine = grapevine;
    this.keepsToken = keepsToken;
  }

  @Override
  public void act(Session session) throws SQLException, InterruptedException {
    int draw = random.nextInt(100);
    session.setStaleness(
        keepsToken && draw < 3
            ? TIGHT_BOUNDS_MILLIS[random.nextInt(TIGHT_BOUNDS_MILLIS.length)]
            : Session.DEFAULT_STALENESS_MILLIS);
    if (!keepsToken) {
      session.replaceToken(0);
      session.read(workload.query(workload.spot(HOT_PERCENT)), null);
    } else if (draw < 3) {
      session.replaceToken(0);
      session.read(workload.query(grapevine.latest().spot()), null);
    } else if (draw < 13) {
      followNews(session);
    } else if (draw < 16) {
      readPinned(session);
    } else {
      session.read(workload.query(workload.spot(HOT_PERCENT)), null);
    }
  }

  /** Looks for the newest write of any site, with its token. */
  private void followNews(Session session) throws SQLException {
    News news = grapevine.latest();
    switch (random.nextInt(3)) {
      case 0 -> session.replaceToken(news.commitTs());
      case 1 -> session.raiseToken(news.commitTs());
      default -> session.raiseTokenInNextStatement(news.commitTs());
    }
    session.read(workload.query(news.spot()), null);
  }

  /** Later reads look at what has been written since the first, some of them seconds later. */
  private void readPinned(Session session) throws SQLException, InterruptedException {
    int pauseMillis = random.nextInt(20) == 0 ? 1200 : 20;
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    Read first = session.read(workload.query(workload.spot(HOT_PERCENT)), null);
    Read last = first;
    for (int i = 0; i < 3 && last.answered(); i++) {
      Spot changed = grapevine.latest().spot();
      Thread.sleep(random.nextInt(pauseMillis));
      last = session.read(workload.query(changed), first);
    }
    session.execute("ROLLBACK");
  }
}
