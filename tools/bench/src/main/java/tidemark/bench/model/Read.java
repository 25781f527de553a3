package tidemark.bench.model;

import java.util.function.BiConsumer;
import tidemark.bench.pg.Call;

/** A query, and how the model works out its rows. Figures are kept apart by {@code kind}. */
public record Read(String kind, Call call, BiConsumer<Model, TextRows> answer) {
  public Read(Call call, BiConsumer<Model, TextRows> answer) {
    this(call.sql().name(), call, answer);
  }

  public Read withKind(String kind) {
    return new Read(kind, call, answer);
  }
}
