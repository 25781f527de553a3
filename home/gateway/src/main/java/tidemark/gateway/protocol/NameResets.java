package tidemark.gateway.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.SettingSql;
import tidemark.pgclient.effects.Code;
import tidemark.postgres.admin.Clearance.Insertion;
import tidemark.postgres.admin.Clearance.Place;
import tidemark.sql.syntax.Lexer;

/**
 * Statements that give a session the {@code application_name} of its login again, after each that
 * resets it. A shared connection has logged in with none.
 *
 * @param sets for each {@code SET} that PostgreSQL will report, whether it is one of ours
 */
record NameResets(List<Insertion> insertions, List<Boolean> sets) {
  static final NameResets NONE = new NameResets(List.of(), List.of());

  private static final List<String> WORTH_READING = List.of("reset", "application_name");
  private static final Pattern RESET =
      Pattern.compile(
          "reset (all|%s)|set (local |session )?%1$s (to|=) default"
              .formatted("\"?application_name\"?"));

  private static final Pattern BLOCK =
      Pattern.compile("do (%s )?\\$\\$( %1$s)?".formatted("language ['\"]?plpgsql['\"]?"));
  private static final Set<String> LEADS_STATEMENT = Set.of("begin", "then", "else", "loop");

  /** For a text in which strings conform to the standard. */
  static NameResets in(String sql, String name) {
    if (name.isEmpty()
        || WORTH_READING.stream().noneMatch(sql.toLowerCase(Locale.ROOT)::contains)) {
      return NONE;
    }
    NameResets found = new NameResets(new ArrayList<>(), new ArrayList<>());
    found.search(sql, 0, /* isNested= */ false, name);
    return found.insertions.isEmpty() ? NONE : found;
  }

  /** Outside a block that only warns, which it would not beside a statement of ours. */
  static boolean isOneLocalSet(String sql) {
    Script script = Script.of(sql);
    return script != null
        && script.statements().size() == 1
        && String.join(" ", script.statements().getFirst().words()).startsWith("set local ");
  }

  private void search(String sql, int offset, boolean isNested, String name) {
    List<String> words = new ArrayList<>();
    String body = "";
    int bodyOffset = 0;
    int end = 0;
    try {
      Lexer lexer = new Lexer(sql);
      Lexer.Kind kind;
      do {
        kind = lexer.next();
        if (kind == Lexer.Kind.END || lexer.isSymbol(';')) {
          String statement = String.join(" ", words);
          if (!isNested && BLOCK.matcher(statement).matches()) {
            search(body, bodyOffset, /* isNested= */ true, name);
          } else {
            judge(statement, offset + end, isNested, name);
          }
          words.clear();
          continue;
        }
        String source = lexer.source();
        end = lexer.end();
        if (kind == Lexer.Kind.STRING && source.startsWith("$")) {
          int quote = source.indexOf('$', 1) + 1;
          body = source.substring(quote, source.length() - quote);
          bodyOffset = lexer.start() + quote;
          words.add("$$");
        } else if (isNested && LEADS_STATEMENT.contains(Code.fold(source))) {
          words.clear();
        } else {
          words.add(Code.fold(source));
        }
      } while (kind != Lexer.Kind.END);
    } catch (SqlException _) {
      // The rest goes as it is.
    }
  }

  private void judge(String statement, int end, boolean isNested, String name) {
    if (!isNested && statement.startsWith("set ")) {
      sets.add(false);
    }
    if (!RESET.matcher(statement).matches()) {
      return;
    }
    String sql = SettingSql.set("application_name", name, statement.startsWith("set local "));
    if (!isNested) {
      insertions.add(new Insertion(end, Place.AFTER, false, sql));
      sets.add(true);
    } else if (sql.startsWith("SET ") && !sql.contains("$")) {
      // A dollar sign could end the block's body.
      insertions.add(new Insertion(end, Place.AFTER, true, sql));
    }
  }
}
