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
 */
public record Write(
    String kind,
    long[] words,
    List<Call> calls,
    Consumer<Changes> effect,
    @Nullable Read readBack) {}
