package tidemark.session.requests;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tidemark.session.text.Text;
import tidemark.session.verdicts.PostgresSettings;

/**
 * A query as its client has put it.
 *
 * @param statement null for a Query, as is {@code bind}
 */
public record Asked(
    PostgresSettings settings,
    Text text,
    @Nullable RoutedStatement statement,
    @Nullable WaitingMessage bind) {
  private record Question(String settings, String sql, @Nullable ByteBuffer values) {}

  /** It is equal for queries that have the same answer in the same state. */
  public Object question() {
    return new Question(
        settings.bearingOnAnswers(),
        text.sql,
        bind == null ? null : bind.message.body().position(bind.valuesStart));
  }
}
