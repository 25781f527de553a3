package tidemark.frontend.routing.overwrite;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.frontend.routing.proofs.PostgresSettings;
import tidemark.frontend.routing.requests.RoutedStatement;
import tidemark.frontend.routing.requests.WaitingMessage;
import tidemark.frontend.routing.session.Routing;
import tidemark.frontend.routing.text.Phrase;
import tidemark.frontend.routing.text.Text;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.sql.syntax.Lexemes;

/**
 * A query as its client has put it.
 *
 * @param index that of the statement in the text
 * @param statement null for a Query, as is {@code bind}
 * @param maxRows after which its answer was cut off; 0 for no limit
 */
public record Asked(
    PostgresSettings settings,
    Text text,
    int index,
    @Nullable RoutedStatement statement,
    @Nullable WaitingMessage bind,
    int maxRows) {
  public Asked(
      PostgresSettings settings,
      Text text,
      int index,
      @Nullable RoutedStatement statement,
      @Nullable WaitingMessage bind) {
    this(settings, text, index, statement, bind, 0);
  }

  public Asked limitedTo(int rows) {
    return new Asked(settings, text, index, statement, bind, rows);
  }

  List<FramedMessage> messages() {
    return statement == null || bind == null
        ? List.of(FramedMessage.query(query()))
        : Aside.messagesOf(statement, bind, maxRows);
  }

  Lexemes words() {
    return Lexemes.of(FramedMessage.toText(query()), _ -> {});
  }

  Operands operands(Routing routing) {
    return new Operands(
        statement == null ? List.of() : statement.types(),
        bind,
        settings.view(routing.verdicts).zone,
        routing.backend.nowMicros());
  }

  /** Its text and its values. */
  record Question(String sql, @Nullable ByteBuffer values) {}

  Question question() {
    return new Question(
        sql(), bind == null ? null : bind.message.body().position(bind.valuesStart));
  }

  long heldBytes() {
    return (long) text.sql.length() + (bind == null ? 0 : bind.heldBytes());
  }

  /** A prepared statement that declares a cursor would do so again. */
  boolean canBeRepeated() {
    return statement == null || query().equals(sql());
  }

  private String query() {
    return Phrase.of(sql()) instanceof Phrase.Declare cursor ? cursor.query() : sql();
  }

  private String sql() {
    return text.traits().statementEnds.size() > 1
        ? text.traits().statement(text.sql, index).trim()
        : text.sql;
  }
}
