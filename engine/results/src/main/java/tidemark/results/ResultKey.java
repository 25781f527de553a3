package tidemark.results;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;
import tidemark.log.ProvenResult;
import tidemark.sql.Call;
import tidemark.sql.plan.Query;

/** What makes two reads the same. Plans belong to one catalog, so keys do too. */
public final class ResultKey {
  private final Query query;
  private final byte[] arguments;
  private final String timeZone;
  private final int hash;

  public ResultKey(Query query, Call call) {
    this.query = query;
    this.arguments = call.arguments();
    this.timeZone = query.usesTimeZone() ? call.timeZone() : "";
    this.hash = hashOf(call);
  }

  static int hashOf(Call call) {
    byte[] arguments = call.arguments();
    return (int) Keys.hash(arguments, 0, arguments.length) + call.shape().sql().hashCode();
  }

  boolean isAnsweredBy(ProvenResult result) {
    return result.isOf(query, arguments)
        && (timeZone.isEmpty() || timeZone.equals(result.timeZone()));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ResultKey key
        && hash == key.hash
        && query.equals(key.query)
        && Arrays.equals(arguments, key.arguments)
        && timeZone.equals(key.timeZone);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
