package tidemark.check.run;

import java.util.LinkedHashMap;
import java.util.Map;
import tidemark.check.history.Event.Followed;
import tidemark.check.history.Event.Outcome;
import tidemark.check.history.Event.Write;
import tidemark.check.history.Recorder;

/** One client's writes in doubt, through all its sessions, until a confirmed one follows them. */
final class Doubts {
  private final Map<Long, Session> sessionById = new LinkedHashMap<>();

  void note(Write write, Session session, Recorder recorder) {
    if (write.outcome() == Outcome.UNKNOWN) {
      sessionById.put(write.id(), session);
    } else if (write.committed()) {
      sessionById.forEach(
          (id, its) -> recorder.add(new Followed(id, write.id(), its.equals(session))));
      sessionById.clear();
    }
  }
}
