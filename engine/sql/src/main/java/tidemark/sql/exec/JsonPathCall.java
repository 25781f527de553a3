package tidemark.sql.exec;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.Jsonb;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.function.JsonPath;
import tidemark.sql.function.JsonPathParser;

/** Applies a path to a document. */
public record JsonPathCall(Kind kind, Expr json, Expr path) implements Expr {
  public enum Kind {
    EXISTS,
    /** Fails unless it finds one truth value. */
    MATCH,
    /** Gives null instead. */
    QUIET_MATCH,
    FIRST,
    ARRAY
  }

  /** Makes a {@link JsonPath} of text. */
  public record Parsed(Expr text) implements Expr {
    @Override
    public SqlType type() {
      return SqlType.TEXT;
    }

    @Override
    public @Nullable Object eval(Run run) {
      return text.eval(run) instanceof String written ? JsonPathParser.parse(written) : null;
    }

    @Override
    public List<Expr> operands() {
      return List.of(text);
    }
  }

  @Override
  public SqlType type() {
    return kind == Kind.FIRST || kind == Kind.ARRAY ? SqlType.JSONB : SqlType.BOOLEAN;
  }

  @Override
  public List<Expr> operands() {
    return List.of(json, path);
  }

  @Override
  public @Nullable Object eval(Run run) {
    Object document = json.eval(run);
    if (!(path.eval(run) instanceof JsonPath steps && document instanceof Jsonb(String root))) {
      return null;
    }
    List<String> items = steps.find(new JsonPath.Document(root, run::spend), root);
    return switch (kind) {
      case EXISTS -> !items.isEmpty();
      case MATCH, QUIET_MATCH -> truthOf(items);
      case FIRST -> items.isEmpty() ? null : run.made(this, new Jsonb(items.getFirst()));
      case ARRAY -> run.made(this, new Jsonb("[" + String.join(", ", items) + "]"));
    };
  }

  private @Nullable Boolean truthOf(List<String> items) {
    String only = items.size() == 1 ? items.getFirst() : "";
    if (only.equals(JsonPath.TRUE) || only.equals(JsonPath.FALSE)) {
      return only.equals(JsonPath.TRUE);
    }
    if (kind == Kind.MATCH && !only.equals(JsonPath.NULL)) {
      throw new SqlException("22038", "single boolean result is expected");
    }
    return null;
  }
}
