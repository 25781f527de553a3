package tidemark.pgclient.effects;

import java.util.HashSet;
import java.util.Set;
import tidemark.sql.syntax.Lexemes;

/**
 * Finds the types of a PL/pgSQL routine's variables. A backend looks those up once, as it compiles
 * the routine, and nothing makes it forget them.
 */
final class Declarations {
  private static final Set<String> AFTER_TYPE = Set.of(":", "=", "default", "for", "is", "collate");
  private static final Set<String> SEMICOLON = Set.of(";");

  /** The words of the syntax, and the commonest types of PostgreSQL's own. */
  private static final Set<String> BUILT_IN =
      Set.of(
          ("alias array bigint bool boolean bytea char character constant cursor date decimal double"
                  + " float float4 float8 inet int int2 int4 int8 integer interval json jsonb name no"
                  + " not null numeric oid precision real record refcursor regclass rowtype scroll"
                  + " smallint text time timestamp timestamptz type uuid varchar varying with without"
                  + " zone")
              .split(" ", -1));

  /** The last names of those that may be types of the user's, and so may be altered. */
  final Set<String> usersTypes = new HashSet<>();

  /** The names by which those are found: their schemas', or else their own or their tables'. */
  final Set<String> roots = new HashSet<>();

  Declarations(Lexemes source) {
    boolean isDeclaring = false;
    for (int at = 0; at < source.size(); at++) {
      if (source.at(at).is("declare") || source.at(at).is("begin")) {
        isDeclaring = source.at(at).is("declare");
      } else if (isDeclaring) {
        Lexemes declaration = source.until(at, SEMICOLON);
        take(declaration.until(1, AFTER_TYPE));
        at += declaration.size();
      }
    }
  }

  private void take(Lexemes type) {
    for (int at = 0; at < type.size(); at++) {
      if (type.at(at).isName()) {
        int end = type.endOfName(at);
        boolean isOfOther = type.at(end + 1).is("%");
        if (end > at || isOfOther || !BUILT_IN.contains(type.at(at).keyword())) {
          usersTypes.add(type.at(end).text());
          boolean isOfColumn = isOfOther && type.at(end + 2).is("type");
          roots.add(type.at(Math.max(at, end - (isOfColumn ? 4 : 2))).text());
        }
        at = end;
      }
    }
  }
}
