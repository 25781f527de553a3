package tidemark.session.saves;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Table;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;

/**
 * The names in an {@code UPDATE} of any spelling. They only say where PostgreSQL is to look for the
 * rows that it has changed, so they err wide.
 *
 * @param schemas where its table may be, in order
 * @param assigned the columns that it sets, but for those that it adds to
 * @param compared all in its {@code WHERE}
 */
public record UpdateOutline(
    List<String> schemas, String table, Set<String> assigned, Set<String> compared) {
  private static final int MAX_VIEWS = 16;
  private static final Set<String> ENDS_OF_SET = Set.of("where", "returning", ";");

  /** Those of a text, with each view's base table in the place of the view. */
  public static List<UpdateOutline> allIn(String sql, List<String> path, Definitions definitions) {
    Lexemes words = Lexemes.of(sql, _ -> {});
    List<UpdateOutline> all = new ArrayList<>(1);
    for (int at = 0; at < words.size(); at++) {
      // Elsewhere the word is part of a lock, an upsert or a definition.
      if (words.at(at).is("update") && (at == 0 || words.at(at - 1).keyword().matches("[;()]"))) {
        UpdateOutline outline = read(words.until(at + 1, Set.of(";")), path);
        for (int views = 0; views < MAX_VIEWS; views++) {
          Definitions.View view = outline.viewIn(definitions);
          if (view == null) {
            break;
          }
          outline = outline.behind(Lexemes.of(view.sql(), _ -> {}), path);
        }
        all.add(outline);
      }
    }
    return all;
  }

  private static UpdateOutline read(Lexemes words, List<String> path) {
    int start = words.until(0, Set.of("set")).size() + 1;
    Lexemes assignments = words.until(start, ENDS_OF_SET);
    Set<String> assigned = new HashSet<>();
    for (Lexemes assignment : assignments.splitAt(",")) {
      Lexemes columns = assignment.until(0, Set.of("="));
      int term = assignment.endOfName(columns.size() + 1);
      boolean adds =
          assignment.at(term).equals(columns.at(0))
              && assignment.at(term + 1).keyword().matches("[+-]");
      if (!adds) {
        assigned.addAll(namesIn(columns));
      }
    }
    Lexemes condition = words.until(start + assignments.size(), Set.of("returning"));
    return ofTableAt(words, path, assigned, namesIn(condition));
  }

  private static UpdateOutline ofTableAt(
      Lexemes words, List<String> path, Set<String> assigned, Set<String> compared) {
    int start = words.at(0).is("only") ? 1 : 0;
    int end = words.endOfName(words.at(start).is("(") ? start + 1 : start);
    List<String> schemas = words.at(end - 1).is(".") ? List.of(words.at(end - 2).text()) : path;
    return new UpdateOutline(schemas, words.at(end).text(), assigned, compared);
  }

  private Definitions.@Nullable View viewIn(Definitions definitions) {
    for (String name : schemas) {
      Definitions.Schema schema = definitions.schemas().get(name);
      Definitions.Entry entry = schema == null ? null : schema.relations().get(table);
      if (entry != null) {
        return entry instanceof Definitions.View view ? view : null;
      }
    }
    return null;
  }

  /** A view that can be updated has one table, whose columns it may rename. */
  private UpdateOutline behind(Lexemes view, List<String> path) {
    Lexemes list = view.until(1, Set.of("from"));
    Set<String> baseAssigned = new HashSet<>();
    Set<String> baseCompared = new HashSet<>();
    for (Lexemes item : list.splitAt(",")) {
      String name = item.at(item.size() - 1).text();
      baseAssigned.addAll(assigned.contains(name) ? namesIn(item) : Set.of());
      baseCompared.addAll(compared.contains(name) ? namesIn(item) : Set.of());
    }
    Lexemes from = view.until(list.size() + 2, Set.of());
    baseCompared.addAll(namesIn(from));
    return ofTableAt(from, path, baseAssigned, baseCompared);
  }

  private static Set<String> namesIn(Lexemes words) {
    Set<String> names = new HashSet<>();
    words.all().stream().filter(Lexeme::isName).forEach(name -> names.add(name.text()));
    return names;
  }

  boolean namesKeyOf(Table stored) {
    return stored.primaryKey().columns().stream()
        .allMatch(position -> compared.contains(stored.columns().get(position).name()));
  }
}
