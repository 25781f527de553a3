package tidemark.simulator.wire;

import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.simulator.model.Column;
import tidemark.simulator.model.ModelStatement;

/** All that a client sends up to one Sync, or in one Query, and who takes the answers. */
public record Request(Form form, List<Sent> statements, Listener listener) {
  /** How the statements are put. */
  public enum Form {
    /** One Query, with literals in place of parameters. */
    SIMPLE,
    TEXT_PARAMETERS,
    /** Binary wherever the client knows the type. */
    BINARY_PARAMETERS,
    /** Parses and describes a named statement, and runs nothing. */
    PREPARE
  }

  /** A statement that the connection has prepared, as the server described it. */
  public record Named(String name, List<Integer> parameterOids, List<Column> columns) {}

  /** A statement, to be run by name if it has one. */
  public record Sent(ModelStatement statement, @Nullable Named named) {
    @Override
    public String toString() {
      return named == null ? statement.toString() : named.name + " = " + statement;
    }
  }

  /** What one statement gave. The label and the source are the last that the server reported. */
  public record Answer(
      List<Integer> parameterOids,
      List<Column> columns,
      List<List<@Nullable String>> rows,
      long count,
      long label,
      String source) {}

  /** An ErrorResponse. */
  public record Refusal(String sqlState, String message) {}

  /** Hears each statement's answer in turn, up to the first error, and then the end. */
  public interface Listener {
    void onAnswer(Sent sent, Answer answer);

    /** No statement has failed if the error came after the last one's answer. */
    void onError(@Nullable Sent failed, Refusal error);

    void onReady(long label);
  }

  void writeTo(Messages out) {
    if (form == Form.SIMPLE) {
      out.query(
          statements.stream()
              .map(sent -> sent.statement.sqlWithLiterals())
              .collect(Collectors.joining("; ")));
      return;
    }
    for (Sent sent : statements) {
      ModelStatement statement = sent.statement;
      boolean binary = form == Form.BINARY_PARAMETERS;
      if (form == Form.PREPARE) {
        String name = Objects.requireNonNull(sent.named).name;
        out.parse(name, statement.sql(), List.of()).describeStatement(name);
      } else if (sent.named != null) {
        out.bind(sent.named.name, statement.parameters(), binary).execute();
      } else {
        out.parse("", statement.sql(), statement.parameters());
        out.bind("", statement.parameters(), binary).describePortal().execute();
      }
    }
    out.sync();
  }

  @Override
  public String toString() {
    return form + " " + statements;
  }
}
