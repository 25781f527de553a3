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
 * A pool may read on one connection and write on another. So an update that commits by itself and
 * sets several columns, as the save of an object does, is also put to the role's other session that
 * has just read that one row. It is refused if it puts back the very value that was given stale. A
 * read is found by the first value in its query. See journal/proving-writes-independent.md.
 */
final class PoolMates {
  /** For so long a read may belong to the same request as another connection's write. */
  private static final long REQUEST_NANOS = 10 * Scheduler.SECONDS;

  /** A write that has read nothing has to pass in the end. */
  private static final int MAX_REFUSALS = 2;

  private static final int WRITTEN_PLACES = 256;
  private static final int MAX_VALUES = 16;
  private static final int MAX_QUESTIONS = 1_024;
  private static final int MAX_HASHED_BYTES = 4 << 10;

  /** One session's read, as the others see it. Only its own loop touches its load. */
  static final class Sighting implements RecentReads.Mark {
    private final Executor loop;
    private final Object session;
    private final long nanos;
    private final int rowsHash;
    private final boolean isOfTransaction;

    /** Null once nobody has to ask it. */
    private volatile @Nullable Load load;

    private final List<Runnable> waiting = new ArrayList<>(0);
    private long refusedNanos;
    private int refusals;

    private Sighting(
        Routing routing,
        Object session,
        int rowsHash,
        @Nullable Load load,
        boolean isOfTransaction) {
      loop = routing.loop;
      nanos = routing.nowNanos();
      this.session = session;
      this.rowsHash = rowsHash;
      this.load = load;
      this.isOfTransaction = isOfTransaction;
    }

    void onSettled(Load settled) {
      if (settled.isFresh()) {
        load = null;
      }
      waiting.forEach(loop::execute);
      waiting.clear();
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

  /** By the hashes of rows, when the session last wrote them. Null until it writes. */
  private long @Nullable [] writtenNanos;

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
  void onRead(Given given, @Nullable Load load, boolean isInTransaction) {
    if (!(given.rows() instanceof Given.Run run)
        || run.rows().count() != 1
        || run.call().arguments().length == 0) {
      return;
    }
    byte[] rows = run.rows().bytes();
    int rowsHash = rows.length > MAX_HASHED_BYTES ? rows.length : Arrays.hashCode(rows);
    Sighting sighting = new Sighting(routing, session, rowsHash, load, isInTransaction);
    if (load != null) {
      load.sighting = sighting;
    }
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
  }

  /** Gives whether it has asked anybody. The session is woken with each answer. */
  boolean ask(Overwrite write, Targets targets, boolean commitsByItself) {
    if (write.kind() == Overwrite.Kind.INSERT || questions.size() == MAX_QUESTIONS) {
      return false;
    }
    List<Object> values =
        write.rows().values().stream().flatMap(Set::stream).limit(MAX_VALUES).toList();
    for (Targets.Target target : targets.named(write.table())) {
      for (Object value : values) {
        int hash = hash(target.table().primaryKey().id(), value);
        Sighting last = (Sighting) recent.last(hash);
        boolean mayBeCopy = !rewrites(hash) && commitsByItself && write.columns().size() > 1;
        // A session that has read the row itself works from that.
        if (last == null || !last.session.equals(session)) {
          long readNanos = last == null ? 0 : last.nanos;
          ask(last, write, mayBeCopy, readNanos);
          ask((Sighting) recent.outdated(hash), write, mayBeCopy, readNanos);
        }
      }
    }
    return questions.containsKey(write);
  }

  /** A row's own writer may well go back to a value that it has just replaced. */
  private boolean rewrites(int hash) {
    writtenNanos = writtenNanos == null ? new long[WRITTEN_PLACES] : writtenNanos;
    int place = Math.floorMod(hash, WRITTEN_PLACES);
    long lastNanos = writtenNanos[place];
    writtenNanos[place] = routing.nowNanos() | 1;
    return lastNanos != 0 && routing.nowNanos() - lastNanos < REQUEST_NANOS;
  }

  private void ask(
      @Nullable Sighting other, Overwrite write, boolean mayBeCopy, long lastReadNanos) {
    if (other == null
        || other.load == null
        || other.session.equals(session)
        || routing.nowNanos() - other.nanos > REQUEST_NANOS) {
      return;
    }
    if (!mayBeCopy && !other.isOfTransaction) {
      other.loop.execute(() -> dropIfOvertaken(other, write));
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
    other.loop.execute(
        other.isOfTransaction
            ? () -> lookAhead(other, write, () -> answer.accept(null))
            : () -> judge(other, write, lastReadNanos, answer));
  }

  /** Its second look may take this write for one that it missed, so it can accuse nobody. */
  private static void dropIfOvertaken(Sighting read, Overwrite write) {
    Load load = read.load;
    if (load != null && load.wouldMistake(write)) {
      read.load = null;
    }
  }

  /** A transaction is likely to write what it has read, so its second look gets a head start. */
  private static void lookAhead(Sighting read, Overwrite write, Runnable then) {
    Load load = read.load;
    if (load != null && load.wouldMistake(write)) {
      load.askPostgresBefore(then);
    } else {
      then.run();
    }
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
      dropIfOvertaken(read, write);
      answer.accept(null);
    } else if (load.isSettled()) {
      read.refusals++;
      read.refusedNanos = (read.nanos + load.ageNanos()) | 1;
      answer.accept(new Objection(load.shape, load.token));
    } else {
      read.waiting.add(() -> judge(read, write, lastReadNanos, answer));
      load.maybeAskPostgres();
    }
  }

  /** Whether anybody has objected to a write, or has yet to answer. */
  boolean doubts(Overwrite write) {
    return questions.getOrDefault(write, List.of()).stream()
        .anyMatch(question -> question.isOpen || question.objection != null);
  }

  /** What was refused does not make the session a row's writer. */
  void onRefused() {
    writtenNanos = null;
  }

  List<Objection> objectionsTo(List<Overwrite> writes) {
    return writes.stream()
        .flatMap(write -> questions.getOrDefault(write, List.of()).stream())
        .flatMap(question -> Stream.ofNullable(question.objection))
        .toList();
  }
}
