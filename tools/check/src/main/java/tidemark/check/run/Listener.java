package tidemark.check.run;

import java.sql.SQLException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.check.history.Event.Observed;
import tidemark.check.history.Event.Observed.Subject;
import tidemark.check.history.Recorder;
import tidemark.check.run.Sender.Letter;

/**
 * A pinned session that hears the {@link Sender}s' letters, and reads them. It carries on after any
 * error that leaves its connection open, since its state must then still be there.
 */
final class Listener implements Client {
  /** Longer than any fault, and than it takes a site to give its home up. */
  private static final long PATIENCE_US = 20_000_000;

  private final Recorder recorder;
  private final Collection<Letter> confirmed;
  private final Set<String> heard = new HashSet<>();
  private @Nullable Session listening;
  private long sinceUs;

  Listener(Recorder recorder, Collection<Letter> confirmed) {
    this.recorder = recorder;
    this.confirmed = confirmed;
  }

  @Override
  public void act(Session session) throws SQLException {
    if (!session.equals(listening)) {
      session.execute("SELECT pg_advisory_lock_shared(1); LISTEN letters");
      listening = session;
      sinceUs = recorder.nowUs();
      heard.clear();
    }
    long dueUs = recorder.nowUs() - PATIENCE_US;
    List<String> news = session.notifications();
    for (String text : news) {
      observe(session, Subject.NEWS, heard.add(text), text + " was heard twice");
    }
    for (Letter letter : confirmed) {
      if (letter.sentUs() > sinceUs && letter.confirmedUs() < dueUs && heard.add(letter.text())) {
        observe(session, Subject.NEWS, false, letter + " was never heard");
      }
    }
    if (!news.isEmpty()) {
      expectOne(
          session, Subject.NEWS, "checked_letters WHERE letter = '%s'".formatted(news.getLast()));
    }
    expectOne(session, Subject.STATE, "pg_locks WHERE objid = 1 AND pid = pg_backend_pid()");
  }

  private void expectOne(Session session, Subject subject, String rows) throws SQLException {
    try {
      long count = session.number("SELECT count(*) FROM " + rows);
      observe(session, subject, count == 1, "there are %d of %s".formatted(count, rows));
    } catch (SQLException e) {
      if (!session.isOpen()) {
        throw e;
      }
    }
  }

  private void observe(Session session, Subject subject, boolean isKept, String otherwise) {
    recorder.add(
        new Observed(session.node(), recorder.nowUs(), subject, isKept ? null : otherwise));
  }
}
