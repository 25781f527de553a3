package tidemark.session.text;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.queries.Kind;
import tidemark.session.wire.Formats;
import tidemark.sql.Shape;
import tidemark.sql.plan.Parsed;
import tidemark.sql.planner.Statements;
import tidemark.sql.syntax.Redaction;

/** The SQL of a Query or a Parse, and what has been made of it. A loop's sessions share it. */
public final class Text {
  private static final Pattern DIGITS = Pattern.compile("\\d+");

  /** Decoding a text takes several times its size, so a longer one is left as it came. */
  private static final int LONG_BYTES = 1 << 20;

  /** A byte to a character, as {@link FramedMessage} reads it. */
  public final String sql;

  /** The types that a Parse declares; null for a Query. */
  public final @Nullable List<Integer> declaredTypes;

  /** Whether the site could not answer it the last time that it tried. */
  public boolean wasPassedThrough;

  /** Whether it has proved to be a write outside the SQL that sites know. */
  public boolean isUnreadableWrite;

  /** Whether home has found that it may write, though it seems only to read. */
  public boolean metObjection;

  private @Nullable Traits traits;
  private @Nullable String shown;
  private @Nullable Boolean hasOpenLiterals;
  private @Nullable List<Parsed> statements;
  private List<@Nullable Phrase> phrases = List.of();
  private @Nullable SqlException failure;
  private @Nullable List<SentCommand> commands;

  public Text(String sql, @Nullable List<Integer> declaredTypes) {
    this.sql = sql;
    this.declaredTypes = declaredTypes;
  }

  /** A Query that differs from this one only in the literals of its statement, which is given. */
  public Text withLiterals(String otherSql, Parsed statement) {
    Text other = new Text(otherSql, null);
    other.traits = traits();
    other.statements = List.of(statement);
    return other;
  }

  public Traits traits() {
    if (traits == null) {
      traits = Traits.of(sql);
    }
    return traits;
  }

  public Kind kind() {
    return traits().writes ? Kind.WRITE : traits().isData ? Kind.READ : Kind.OTHER;
  }

  /** Its shape, for {@code tidemark.queries}. Clients number their cursors and savepoints. */
  public String shown() {
    if (shown == null) {
      shown =
          Redaction.shapeOf(
              FramedMessage.toText(sql.substring(0, Math.min(sql.length(), LONG_BYTES))));
      shown = kind() == Kind.OTHER ? DIGITS.matcher(shown).replaceAll("?") : shown;
    }
    return shown;
  }

  /** Whether it is a query or a write to which the {@link LiteralSettings} may matter. */
  public boolean hasOpenLiterals() {
    if (hasOpenLiterals == null) {
      try {
        hasOpenLiterals =
            traits().isData
                && (sql.length() > LONG_BYTES || LiteralSettings.bearOn(FramedMessage.toText(sql)));
      } catch (SqlException _) {
        hasOpenLiterals = true;
      }
    }
    return hasOpenLiterals;
  }

  public boolean isParsed() {
    return statements != null || failure != null;
  }

  /** Throws if it is outside the SQL that sites know. */
  public List<Parsed> statements() {
    if (statements == null && failure == null) {
      try {
        statements = parse();
      } catch (SqlException error) {
        failure = error;
      }
    }
    if (failure != null) {
      throw failure;
    }
    return Objects.requireNonNull(statements);
  }

  /** What one of its {@link #statements} is, if that is empty or a cursor's query. */
  public @Nullable Phrase phrase(int index) {
    return phrases.isEmpty() ? null : phrases.get(index);
  }

  /** Its statements as the built-in database takes them. Throws if any is malformed. */
  public List<SentCommand> commands() {
    if (commands == null) {
      commands =
          declaredTypes == null
              ? SentCommand.allOf(decoded(), this)
              : List.of(SentCommand.of(decoded(), typesOf(declaredTypes), this));
    }
    return commands;
  }

  private String decoded() {
    byte[] bytes = sql.getBytes(StandardCharsets.ISO_8859_1);
    return TextFormat.utf8(bytes, 0, bytes.length);
  }

  private static List<SqlType> typesOf(List<Integer> oids) {
    return oids.stream().map(Formats::parameterType).toList();
  }

  private List<Parsed> parse() {
    if (writes()) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, Reasons.WRITES);
    }
    String text = sql.length() > LONG_BYTES ? sql : decoded();
    if (text.length() > Shape.LONG_WEIGHT) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "its text is over 64 KiB");
    }
    if (traits().onlyReads || traits().isMalformed) {
      return parse(text);
    }
    List<String> parts =
        IntStream.range(0, traits().statementCount())
            .mapToObj(i -> FramedMessage.toText(traits().statement(sql, i)))
            .toList();
    List<@Nullable Phrase> found = new ArrayList<>();
    parts.forEach(part -> found.add(Phrase.of(part)));
    if (found.stream().allMatch(Objects::isNull) || (declaredTypes != null && parts.size() > 1)) {
      return parse(text);
    }
    List<Parsed> all = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      String part = parts.get(i);
      Parsed parsed =
          switch (found.get(i)) {
            case null -> parse(part).getFirst();
            case Phrase.Declare declare -> parse(declare.query()).getFirst();
            default -> parse("").getFirst();
          };
      all.add(new Parsed(parsed.statement(), parsed.literals(), traits().givenToken));
    }
    phrases = found;
    return all;
  }

  private List<Parsed> parse(String text) {
    return declaredTypes == null
        ? Statements.simple(text)
        : List.of(Statements.prepared(text, typesOf(declaredTypes)));
  }

  /** Spares the commonest writes, which may be long, the parser. */
  private boolean writes() {
    return sql.regionMatches(true, 0, "insert ", 0, 7)
        || sql.regionMatches(true, 0, "update ", 0, 7)
        || sql.regionMatches(true, 0, "delete ", 0, 7);
  }

  public String forPostgres() {
    return traits().tokenCalls.isEmpty() ? sql : TokenCalls.replace(sql);
  }
}
