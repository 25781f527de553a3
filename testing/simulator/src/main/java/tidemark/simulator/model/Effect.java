package tidemark.simulator.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a statement does to the model.
 *
 * @param rowCount the rows that it touches or selects; {@link #UNCOUNTED} for a definition
 * @param rows those that it returns, as text
 */
public record Effect(State after, long rowCount, List<List<@Nullable String>> rows) {
  public static final long UNCOUNTED = -1;
}
