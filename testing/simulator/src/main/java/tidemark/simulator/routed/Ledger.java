package tidemark.simulator.routed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.simulator.Promise;
import tidemark.simulator.postgres.Answer;
import tidemark.simulator.postgres.Edit;
import tidemark.simulator.postgres.History;
import tidemark.simulator.postgres.Query;
import tidemark.simulator.routed.Step.HandToken;
import tidemark.simulator.routed.Step.Lock;
import tidemark.simulator.routed.Step.Plain;
import tidemark.simulator.routed.Step.Read;
import tidemark.simulator.routed.Step.SetTenant;
import tidemark.simulator.routed.Step.Write;

/** What one session has been promised. It holds each reply against that and against the history. */
final class Ledger {
  /** A setting that has never been given a value. */
  private static final String UNSET = "unset";

  /** The earliest moments that a request may see, and what its cache had confirmed and learnt. */
  record Floors(
      long sentNanos, int token, int fresh, int strong, int confirmed, boolean hadCatalog) {}

  private final History history;
  private final Deployment.Door door;
  private final Client.Context context;

  /** The moment that the session's token covers, as far as the client can tell. */
  private int tokenMoment;

  /** That of its last commit. */
  int committedMoment;

  private long stalenessNanos = 2 * Scheduler.SECONDS;

  // More than one if the client could not be told what became of a statement.
  private final Set<String> tenants = new TreeSet<>(Set.of(UNSET));
  private final Set<Integer> locks = new TreeSet<>(Set.of(0));

  // Of the open transaction.
  private final List<Integer> writes = new ArrayList<>();
  private final List<SetTenant> sets = new ArrayList<>();
  private final Loaded loaded;

  /** Whether it has more than plain queries and its own beginning and end. */
  private boolean mayAct;

  /** At {@code REPEATABLE READ}, whether a moment fits all its reads so far. Otherwise null. */
  private @Nullable IntPredicate snapshot;

  private @Nullable Floors snapshotFloors;

  Ledger(Client.Context context, Deployment.Door door) {
    this.context = context;
    history = context.history();
    this.door = door;
    loaded = new Loaded(context, door.readsByKey);
  }

  Floors floorsAt(long nowNanos) {
    return new Floors(
        nowNanos,
        tokenMoment,
        history.confirmedBy(nowNanos - stalenessNanos),
        history.confirmedBy(nowNanos),
        door.confirmed.size(),
        door.hasCatalog.getAsBoolean());
  }

  boolean isInSnapshot() {
    return snapshot != null;
  }

  void onNotification(int write) {
    tokenMoment = Math.max(tokenMoment, history.onConfirmed(write));
  }

  /**
   * @param mayCommit false if the request is inside a transaction that it does not end
   */
  void judge(List<Step> steps, Floors floors, boolean mayCommit, Line.Reply reply) {
    int notified = tokenMoment;
    tokenMoment = floors.token;
    mayAct |= mayAct(steps, floors.hadCatalog);
    for (int i = 0; i < reply.results().size(); i++) {
      take(steps.get(i), reply.results().get(i), floors);
    }
    tokenMoment = Math.max(tokenMoment, notified);
    SqlException error = reply.error();
    if (error != null || reply.status() == Line.Reply.CLOSED) {
      takeFailure(
          steps.subList(reply.results().size(), steps.size()), error, mayCommit, floors.sentNanos);
    } else if (reply.results().size() != steps.size()) {
      throw Promise.ERROR_HAS_CAUSE.broken("only " + reply.results() + " answer " + steps);
    } else if (reply.status() == 'I') {
      commit();
    }
    mayAct &= reply.status() != 'I';
  }

  private static boolean mayAct(List<Step> steps, boolean hadCatalog) {
    return steps.stream()
        .anyMatch(
            step ->
                switch (step.meaning()) {
                  case Write _, Lock _ -> true;
                  case Plain.SHOW_LOCK -> true;
                  // Only the catalog shows that a user's function does not write.
                  case Read read -> !hadCatalog && read.query().query() == Query.TENANTS;
                  case SetTenant _ -> step.sql().startsWith("SELECT");
                  default -> false;
                });
  }

  private void take(Step step, Line.Result result, Floors floors) {
    switch (step.meaning()) {
      case Read read -> {
        if (snapshot != null) {
          snapshotFloors = floors = Objects.requireNonNullElse(snapshotFloors, floors);
          tokenMoment = floors.token;
        }
        judgeRead(step, read.query(), result.answer(), floors);
      }
      case Write write -> writes.add(write.number());
      case SetTenant set -> sets.add(set);
      case HandToken token -> {
        tokenMoment = Math.max(tokenMoment, token.moment());
      }
      case Lock lock -> {
        List<Integer> held =
            locks.stream()
                .map(old -> lock.number() == 0 ? 0 : Math.max(old, lock.number()))
                .toList();
        locks.clear();
        locks.addAll(held);
      }
      case Plain.SHOW_LOCK -> {
        int shown =
            Integer.parseInt(Objects.requireNonNull(result.answer().rows().getFirst().getFirst()));
        Promise.SESSION_IS_ITS_OWN.require(
            locks.contains(shown),
            () -> "a session with lock " + locks + " finds that it has " + shown);
      }
      case Plain.COMMIT -> {
        if (result.tag().equals("COMMIT")) {
          commit();
        } else {
          rollBack();
        }
      }
      case Plain.ROLLBACK -> rollBack();
      case Plain.BEGIN_SNAPSHOT -> {
        snapshot = _ -> true;
        snapshotFloors = null;
      }
      case Plain.ALLOW_NO_STALENESS -> stalenessNanos = 0;
      case Plain.OTHER -> {}
    }
  }

  private void takeFailure(
      List<Step> unanswered, @Nullable SqlException error, boolean mayCommit, long sentNanos) {
    for (Step step : unanswered) {
      switch (step.meaning()) {
        case Write write -> writes.add(write.number());
        case SetTenant set -> sets.add(set);
        case Lock lock -> locks.add(lock.number());

        default -> {}
      }
    }
    String state = error == null ? "08007" : error.state();
    Promise.ERROR_HAS_CAUSE.require(
        context.explains(state) || (error != null && loaded.explains(error, writes, sentNanos)),
        () ->
            "%s fails with %s: %s %s"
                .formatted(unanswered, state, error, error == null ? "" : error.fields()));
    snapshot = null;
    if (!state.equals("08007")) {
      rollBack();
      return;
    }
    Promise.ERROR_HAS_CAUSE.require(
        error == null || mayCommit || unanswered.isEmpty(),
        () -> unanswered + " cannot have committed, but gets " + error);
    Promise.ERROR_HAS_CAUSE.require(
        error == null || mayAct || context.explainsDoubt(),
        () -> unanswered + " can only have read, but gets " + error);
    sets.forEach(
        set ->
            tenants.addAll(
                List.of(
                    set.isLocal() ? "" : set.tenant(),
                    tenants.contains(UNSET) ? "" : set.tenant())));
    loaded.onTransactionEnd();
    sets.clear();
    // The session's next read must show whether it has happened.
    writes.forEach(write -> tokenMoment = Math.max(tokenMoment, history.momentOf(write)));
    writes.clear();
  }

  private void commit() {
    snapshot = null;
    loaded.requireNothingLost(writes);
    loaded.onTransactionEnd();
    for (int write : writes) {
      int moment = history.onConfirmed(write);
      committedMoment = moment;
      tokenMoment = Math.max(tokenMoment, moment);
      door.confirmed.add(write);
    }
    writes.clear();
    for (SetTenant set : sets) {
      if (!set.isLocal()) {
        tenants.clear();
        tenants.add(set.tenant());
      } else if (tenants.remove(UNSET)) {
        tenants.add("");
      }
    }
    sets.clear();
  }

  private void rollBack() {
    snapshot = null;
    loaded.onTransactionEnd();
    writes.forEach(history::onRefused);
    writes.clear();
    if (!sets.isEmpty() && tenants.contains(UNSET)) {
      tenants.add("");
    }
    sets.clear();
  }

  private void judgeRead(Step step, Query.Asked query, Answer answer, Floors floors) {
    Set<String> possible = sets.isEmpty() ? tenants : Set.of(sets.getLast().tenant());
    BiPredicate<Integer, List<Integer>> fitsWith =
        (moment, applied) ->
            possible.stream()
                .anyMatch(tenant -> answer.equals(expected(query, moment, applied, tenant)));
    IntPredicate fitsThis = moment -> fitsWith.test(moment, writes);
    IntPredicate fits = snapshot == null ? fitsThis : snapshot.and(fitsThis);
    snapshot = snapshot == null ? null : fits;
    int floor = Math.max(tokenMoment, floors.fresh);
    int first = IntStream.rangeClosed(floor, history.last()).filter(fits).findFirst().orElse(-1);
    Promise promise;
    if (first < 0) {
      int seen = IntStream.range(0, floor).filter(fits).max().orElse(-1);
      promise = seen >= tokenMoment ? Promise.STALENESS_BOUND : Promise.LABEL_COVERS_TOKEN;
      promise =
          seen >= 0
              ? promise
              : query.readsTenant() ? Promise.SESSION_IS_ITS_OWN : Promise.RESULT_MATCHES_LABEL;
    } else if (IntStream.rangeClosed(first, history.last())
        .anyMatch(
            moment -> fits.test(moment) && fitsWith.test(moment, withShared(moment, floors)))) {
      List<Integer> own = List.copyOf(writes);
      loaded.add(
          query,
          answer,
          first,
          floors,
          own.size(),
          moment -> expected(query, moment, own, possible.iterator().next()));
      tokenMoment = first;
      return;
    } else {
      promise = Promise.SHARED_TOKEN_COVERS_WRITES;
    }
    throw promise.broken(
        "%s as tenant %s gives %s. It had to see moment %d of %d, which gives %s. The last gives %s"
            .formatted(
                step,
                possible,
                answer,
                floor,
                history.last(),
                expected(query, floor, withShared(floor, floors), possible.iterator().next()),
                expected(query, history.last(), writes, possible.iterator().next())));
  }

  /** A result may be older than a shared write, if it is the same with that write applied. */
  private List<Integer> withShared(int moment, Floors floors) {
    return Stream.concat(
            door.confirmed.stream()
                .limit(floors.confirmed)
                .filter(write -> history.onConfirmed(write) > moment)
                .sorted(Comparator.comparingInt(history::onConfirmed)),
            writes.stream())
        .toList();
  }

  private Answer expected(Query.Asked query, int moment, List<Integer> applied, String tenant) {
    List<Edit> edits = applied.stream().flatMap(write -> history.editsOf(write).stream()).toList();
    return query.on(history.at(moment).contents(), edits, tenant.equals(UNSET) ? null : tenant);
  }
}
