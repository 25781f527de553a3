package tidemark.simulator.routed;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.simulator.Promise;
import tidemark.simulator.postgres.Answer;
import tidemark.simulator.postgres.Edit;
import tidemark.simulator.postgres.History;
import tidemark.simulator.postgres.Query;

/** What one session has read, held against what it goes on to write. */
final class Loaded {
  /**
   * @param confirmed the last moment that had been confirmed when it was sent
   * @param writesBefore how many writes its transaction had made by then
   * @param answerAt what it would have given at a moment
   */
  private record Load(
      Query.Asked query,
      Answer answer,
      int seen,
      int confirmed,
      int writesBefore,
      IntFunction<Answer> answerAt) {}

  private final History history;
  private final List<Load> loads = new ArrayList<>();

  /** Those of its earlier transactions. */
  private final List<Load> earlier = new ArrayList<>();

  /** The last of them, until the client has written or heard of a refusal. */
  private @Nullable Load inHand;

  Loaded(History history) {
    this.history = history;
  }

  /**
   * @param seen the first moment that fits its answer
   */
  void add(
      Query.Asked query,
      Answer answer,
      int seen,
      int confirmed,
      int writesBefore,
      IntFunction<Answer> answerAt) {
    loads.add(new Load(query, answer, seen, confirmed, writesBefore, answerAt));
  }

  /**
   * @param hasOnlyRead whether the transaction has ended with no write and no error
   */
  void onTransactionEnd(boolean hasOnlyRead) {
    earlier.addAll(loads);
    inHand = !hasOnlyRead ? null : loads.isEmpty() ? inHand : loads.getLast();
    loads.clear();
  }

  /** Whether a read that some of these writes follow has ever had a newer answer. */
  boolean explainsRefusal(int writes) {
    return Stream.concat(
            earlier.stream().filter(_ -> writes > 0),
            loads.stream().filter(load -> load.writesBefore < writes))
        .anyMatch(load -> since(load, load.seen).anyMatch(later -> !later.equals(load.answer)));
  }

  /** The transaction has committed these. */
  void requireNothingLost(List<Integer> writes) {
    for (Load load : loads.isEmpty() && inHand != null ? List.of(inHand) : loads) {
      for (int write : writes.subList(load.writesBefore, writes.size())) {
        for (Edit edit : history.editsOf(write)) {
          Promise.NO_LOST_UPDATE.require(
              !hasMissed(load, edit),
              () ->
                  "%s gave %s after moment %d, and write %d has committed %s"
                      .formatted(load.query, load.answer, load.confirmed, write, edit));
        }
      }
    }
  }

  /** Whether PostgreSQL could not have given the value that the edit replaces. */
  private boolean hasMissed(Load load, Edit edit) {
    Query query = load.query.query();
    boolean showsRow =
        query == Query.ALL || (query == Query.ONE && load.query.number() == edit.key());

    return showsRow
        && load.query.table().equals(edit.table())
        && since(load, load.confirmed)
            .noneMatch(
                later -> valueIn(later, edit.key()).equals(valueIn(load.answer, edit.key())));
  }

  private Stream<Answer> since(Load load, int moment) {
    return IntStream.rangeClosed(moment, history.last()).mapToObj(load.answerAt);
  }

  /** Empty if there is no such row. */
  private static List<String> valueIn(Answer answer, int key) {
    return answer.rows().stream()
        .filter(row -> Integer.toString(key).equals(row.getFirst()))
        .map(row -> String.valueOf(row.get(1)))
        .toList();
  }
}
