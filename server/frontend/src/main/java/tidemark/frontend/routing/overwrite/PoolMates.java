package tidemark.frontend.routing.overwrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.core.Scheduler;
import tidemark.frontend.routing.session.RoutedSession;
import tidemark.frontend.routing.session.Routing;
import tidemark.frontend.routing.state.RecentReads;
import tidemark.sql.imprint.Targets;

/**
 * A pool may read on one connection and write on another. So an update is also put to the role's
 * other sessions that have just read its row, and is refused if it puts back the very value that
 * one of them was given stale. It finds a read by the first value in its query, or by its row's key
 * once that is known to have changed.
 */
final class PoolMates {
  /** For so long a read may belong to the same request as another connection's write. */
  private static final long REQUEST_NANOS = 10 * Scheduler.SECONDS;

  /** A write that has read nothing has to pass in the end. */
  private static final int MAX_REFUSALS = 2;

  private static final int MAX_VALUES = 16;
  private static final int MAX_QUESTIONS = 1_024;
  private static final int MAX_HASHED_BYTES = 4 << 10;

  /** One session's read, as the others see it. Only its own loop touches its load. */
  static final class Sighting implements RecentReads.Mark {
    private final Executor loop;
    private final Object session;
    private final long nanos;
    private final int rowsHash;

    /** Null once nobody has to ask it. */
    volatile @Nullable Load load;

    private long refusedNanos;
    private int refusals;

    private Sighting(Routing routing, Object session, int rowsHash, @Nullable Load load) {
      loop = routing.loop;
      nanos = routing.nowNanos();
      this.session = session;
      this.rowsHash = rowsHash;
      this.load = load;
    }
  }

  /** That a write puts back what a read of this shape gave stale. */
  record Objection(String shape, long token) {}

  private static final class Question {
    boolean isOpen = true;
    @Nullable Objection objection;
  }

  private final RoutedSession client;
  private final Routing routing;
  private final RecentReads recent;
  private final Object session = new Object();
  private final IdentityHashMap<Overwrite, List<Question>> questions = new IdentityHashMap<>(0);

  PoolMates(RoutedSession client) {
    this.client = client;
    routing = client.routing;
    recent = routing.loadShapes.recent;
  }

  boolean isEmpty() {
    return questions.isEmpty();
  }

  void onTransactionEnd() {
    if (!questions.isEmpty()) {
      questions.clear();
    }
  }

  private int hash(int table, Object value) {
    return 31 * (31 * client.admission.login().user().hashCode() + value.hashCode())
        + 65_599 * table;
  }

  /**
   * @param load null if the read is known to be fresh
   */
  Sighting onRead(Given given, @Nullable Load load) {
    if (!(given.rows() instanceof Given.Run run) || run.call().arguments().length == 0) {
      return new Sighting(routing, session, 0, load);
    }
    byte[] rows = run.rows().bytes();
    int rowsHash = rows.length > MAX_HASHED_BYTES ? rows.length : Arrays.hashCode(rows);
    Sighting sighting = new Sighting(routing, session, rowsHash, load);
    Object first = Rows.valueAt(run.call().arguments(), 0);
    if (first instanceof Long || first instanceof String || first instanceof UUID) {
      for (int table : given.tables()) {
        int hash = hash(table, first);
        if (recent.putLast(hash, sighting) instanceof Sighting earlier
            && earlier.load != null
            && earlier.rowsHash != rowsHash) {
          recent.putOutdated(hash, earlier);
        }
      }
    }
    return sighting;
  }

  void onStale(Sighting sighting, Miss miss) {
    for (Object key : miss.keys().getOrDefault(miss.table().key().getFirst(), Set.of())) {
      recent.putOutdated(hash(miss.table().id(), key), sighting);
    }
  }

  /** Gives whether it has asked anybody. The session is woken with each answer. */
  boolean ask(Overwrite write, Targets targets) {
    if (write.kind() == Overwrite.Kind.INSERT || questions.size() == MAX_QUESTIONS) {
      return false;
    }
    List<Object> values =
        write.rows().values().stream().flatMap(Set::stream).limit(MAX_VALUES).toList();
    for (Targets.Target target : targets.named(write.table())) {
      for (Object value : values) {
        int hash = hash(target.table().primaryKey().id(), value);
        Sighting last = (Sighting) recent.last(hash);
        // A session that has read the row itself works from that.
        if (last == null || !last.session.equals(session)) {
          long readNanos = last == null ? 0 : last.nanos;
          ask(last, write, readNanos);
          ask((Sighting) recent.outdated(hash), write, readNanos);
        }
      }
    }
    return questions.containsKey(write);
  }

  private void ask(@Nullable Sighting other, Overwrite write, long lastReadNanos) {
    if (other == null
        || other.load == null
        || other.session.equals(session)
        || routing.nowNanos() - other.nanos > REQUEST_NANOS) {
      return;
    }
    Question question = new Question();
    questions.computeIfAbsent(write, _ -> new ArrayList<>(1)).add(question);
    Consumer<@Nullable Objection> answer =
        objection ->
            routing.loop.execute(
                () -> {
                  question.isOpen = false;
                  question.objection = objection;
                  client.wake.run();
                });
    other.loop.execute(() -> judge(other, write, lastReadNanos, answer));
  }

  /** On the reader's loop. A value that is sent again after a refusal and a new read is meant. */
  private static void judge(
      Sighting read, Overwrite write, long lastReadNanos, Consumer<@Nullable Objection> answer) {
    Load load = read.load;
    if (load == null
        || read.refusals == MAX_REFUSALS
        || (read.refusedNanos != 0
            && (lastReadNanos == 0 || lastReadNanos - read.refusedNanos > 0))) {
      answer.accept(null);
    } else if (!load.mayBePutBackBy(write)) {
      load.lookAheadOf(write, () -> answer.accept(null));
    } else if (load.isSettled()) {
      read.refusals++;
      read.refusedNanos = (read.nanos + load.ageNanos()) | 1;
      answer.accept(new Objection(load.shape, load.token));
    } else {
      load.whenSettled(() -> judge(read, write, lastReadNanos, answer));
    }
  }

  /** Whether anybody has objected to a write, or has yet to answer. */
  boolean doubts(Overwrite write) {
    return questions.getOrDefault(write, List.of()).stream()
        .anyMatch(question -> question.isOpen || question.objection != null);
  }

  List<Objection> objectionsTo(List<Overwrite> writes) {
    return writes.stream()
        .flatMap(write -> questions.getOrDefault(write, List.of()).stream())
        .flatMap(question -> Stream.ofNullable(question.objection))
        .toList();
  }
}
