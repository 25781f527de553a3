package tidemark.bench.model;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.bench.pg.Call;

/**
 * A transaction, and what it does to the model.
 *
 * @param words the numbers from which another generator's workload rebuilds it
 * @param readBack what its author reads straight afterwards
 * @param failsWith the SQLSTATE that it has to get; null if it is to succeed
 */
public record Write(
    String kind,
    long[] words,
    List<Call> calls,
    Consumer<Changes> effect,
    @Nullable Read readBack,
    @Nullable String failsWith) {
  public Write(
      String kind,
      long[] words,
      List<Call> calls,
      Consumer<Changes> effect,
      @Nullable Read readBack) {
    this(kind, words, calls, effect, readBack, null);
  }

  /** One whose insert finds its key taken. */
  public static Write duplicate(long[] words, List<Call> calls) {
    return new Write("duplicate", words, calls, _ -> {}, null, "23505");
  }

  /** One that breaks a {@code CHECK}. */
  public static Write excessive(long[] words, Call call) {
    return new Write("excessive", words, List.of(call), _ -> {}, null, "23514");
  }
}
