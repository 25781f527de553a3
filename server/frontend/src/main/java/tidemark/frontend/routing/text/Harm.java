package tidemark.frontend.routing.text;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;
import tidemark.sql.syntax.Lexemes;

/**
 * Proves from a site's catalog that a text changes nothing. If home is lost under one that is not
 * proved to, its client is told that it may have committed.
 */
public final class Harm {
  /** PostgreSQL's own that are commonly called for their effects. */
  private static final Pattern ACTING =
      Pattern.compile("(next|set)val|lo_.*|lowrite|pg_notify|pg_(cancel|terminate)_backend");

  private final Definitions definitions;
  private final Set<String> seen = new HashSet<>();

  private Harm(Definitions definitions) {
    this.definitions = definitions;
  }

  /** Whether home is likely to prove it. A wrong guess costs the statement a round trip. */
  public static boolean isUnlikely(Text text, @Nullable Origin origin) {
    return origin == null
        ? text.traits().looksHarmless()
        : new Harm(origin.definitions()).seemsToRead(text.traits());
  }

  private boolean seemsToRead(Traits traits) {
    return traits.hasNoWrite && traits.routines.stream().allMatch(this::seemsToRead);
  }

  /** Those in PL/pgSQL that a site has the source of are not volatile. */
  private boolean seemsToRead(String name) {
    Definitions.Routine routine = definitions.routines().get(name);
    if (routine == null) {
      return !ACTING.matcher(name).matches();
    }
    return Traits.isKnownToRead(name)
        || !seen.add(name)
        || (!routine.isOpaque()
            && routine.queries().stream()
                .allMatch(sql -> seemsToRead(Traits.of(FramedMessage.fromText(sql)))));
  }

  public static boolean isRuledOut(Text text, @Nullable Origin origin) {
    // While home makes a new slot the catalog is empty, and would make any routine seem built in.
    if (origin == null
        || origin.definitions().schemas().isEmpty()
        || !text.traits().looksHarmless()) {
      return false;
    }
    Harm harm = new Harm(origin.definitions());
    try {
      return harm.isPure(Definitions.CASTS) && harm.namesOnlyRead(FramedMessage.toText(text.sql));
    } catch (SqlException _) {
      return false;
    }
  }

  private boolean onlyReads(String sql) {
    return Traits.of(FramedMessage.fromText(sql)).looksHarmless() && namesOnlyRead(sql);
  }

  private boolean namesOnlyRead(String sql) {
    List<String> tokens = new ArrayList<>(List.of("", ""));
    Lexemes.of(sql).all().forEach(each -> tokens.add(each.isString() ? "''" : each.text()));
    tokens.add("");
    for (int at = 2; at < tokens.size() - 1; at++) {
      String token = tokens.get(at);
      boolean isQualified = tokens.get(at - 1).equals(".");
      boolean isCalled = tokens.get(at + 1).equals("(");
      boolean mayBeCall = isCalled || isQualified || !Character.isLetter(token.charAt(0));
      // The site may not have heard yet of a new routine or view.
      boolean isUnknown =
          isCalled
              ? isQualified
                  && !tokens.get(at - 2).equals("pg_catalog")
                  && !tokens.get(at - 2).equals("tidemark")
                  && !definitions.routines().containsKey(token)
              : tokens.get(at - 1).matches("from|join") && isUnknownRelation(tokens, at);
      if (isUnknown || (mayBeCall && !isPure(token)) || !isOnlyRead(token)) {
        return false;
      }
    }
    return true;
  }

  private boolean isUnknownRelation(List<String> tokens, int at) {
    String first = tokens.get(at);
    boolean isQualified = tokens.get(at + 1).equals(".") && at + 2 < tokens.size();
    return !first.matches("\\W.*|\\d.*|pg_.*|information_schema|only|lateral")
        && Collections.indexOfSubList(tokens, List.of(first, "as", "(")) < 0
        && Collections.indexOfSubList(tokens, List.of(first, "as", "materialized")) < 0
        && entriesOf(isQualified ? tokens.get(at + 2) : first).isEmpty();
  }

  private List<Definitions.Entry> entriesOf(String name) {
    return definitions.schemas().values().stream()
        .filter(schema -> schema.relations().containsKey(name))
        .map(schema -> schema.relations().get(name))
        .toList();
  }

  private boolean isOnlyRead(String name) {
    return !seen.add(name) || entriesOf(name).stream().allMatch(this::isOnlyRead);
  }

  private boolean isOnlyRead(Definitions.Entry entry) {
    return switch (entry) {
      case Definitions.View view -> onlyReads(view.sql());
      case Definitions.Mirrored table ->
          table.security() == null
              || table.security().policies().stream()
                  .allMatch(policy -> onlyReads("SELECT " + policy.condition()));
      // The site does not have its policies, which could call any routine.
      case Definitions.PassedThrough _ ->
          definitions.routines().keySet().stream().allMatch(this::isPure);
    };
  }

  private boolean isPure(String name) {
    Definitions.Routine routine = definitions.routines().get(name);
    return routine == null
        || (!routine.isOpaque() && routine.queries().isEmpty() && routine.programs().isEmpty());
  }
}
