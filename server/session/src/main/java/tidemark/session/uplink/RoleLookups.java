package tidemark.session.uplink;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.RoleNews;

/**
 * Has home look at PostgreSQL's roles for the logins that come. Those that come close together
 * share one question, so each takes one round trip however many there are.
 */
final class RoleLookups {
  private static final long SPACING_NANOS = 2 * Scheduler.MILLIS;

  /** Further logins share the question that follows the next answer. */
  private static final int MAX_UNANSWERED = 256;

  interface Listener {
    /** The news is from a look that began after that time, or null if there was none. */
    void onLook(@Nullable RoleNews news, long askedNanos);
  }

  private final Uplink uplink;
  private List<Listener> unasked = new ArrayList<>();
  private long oldestMark = Long.MAX_VALUE;
  private int unanswered;
  private boolean hasJustAsked;

  RoleLookups(Uplink uplink) {
    this.uplink = uplink;
  }

  void await(long sinceMark, Listener listener) {
    unasked.add(listener);
    oldestMark = Math.min(oldestMark, sinceMark);
    maybeAsk();
  }

  private void maybeAsk() {
    if (unasked.isEmpty() || hasJustAsked || unanswered == MAX_UNANSWERED) {
      return;
    }
    List<Listener> listeners = unasked;
    Note question = new Note.AskRoles(oldestMark, /* awaitsLook= */ true);
    long askedNanos = uplink.nowNanos();
    unasked = new ArrayList<>();
    oldestMark = Long.MAX_VALUE;
    unanswered++;
    hasJustAsked = true;
    uplink.scheduler.schedule(
        SPACING_NANOS,
        () -> {
          hasJustAsked = false;
          maybeAsk();
        });
    new Question(uplink, answer -> onAnswer(answer, listeners, askedNanos)).ask(question);
  }

  private void onAnswer(Note answer, List<Listener> listeners, long askedNanos) {
    unanswered--;
    RoleNews fresh =
        answer instanceof Note.Roles(RoleNews news) && news.ageNanos() == 0 ? news : null;
    listeners.forEach(listener -> listener.onLook(fresh, askedNanos));
    maybeAsk();
  }
}
