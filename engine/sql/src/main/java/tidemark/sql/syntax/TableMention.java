package tidemark.sql.syntax;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.sql.syntax.Lexer.Kind;

/**
 * How one text uses one table. It follows a short list of forms, in which a row can be reached only
 * by the names of its columns. In any other, the text may read all of every row.
 */
public final class TableMention {
  private static final int MAX_OCCURRENCES = 16;

  private static final Set<String> AFTER_WHERE =
      Mentions.words("group having window order limit offset fetch for union intersect except ;");

  /** PostgreSQL takes none of these for an alias. */
  private static final Set<String> IN_FROM =
      Mentions.words("join inner left right full cross on using where");

  private final Mentions text;
  private final String table;
  private final Set<String> columns;

  /** Where the table's name stands, other than before a dot. */
  private final List<Integer> occurrences;

  public TableMention(Mentions text, String table, Set<String> columns) {
    this.text = text;
    this.table = table;
    this.columns = columns;
    occurrences = placesOf(table).filter(i -> !text.at(i + 1).is(".")).boxed().toList();
  }

  /** Whether the text may scan the table. A policy only looks at the row that it is given. */
  public boolean mayScan() {
    return !occurrences.isEmpty();
  }

  /** All of them unless the text keeps to the forms. */
  public Set<String> columnsRead() {
    return goesByNames()
        ? places()
            .mapToObj(text::at)
            .filter(Lexeme::isName)
            .map(Lexeme::text)
            .filter(columns::contains)
            .collect(Collectors.toSet())
        : columns;
  }

  private boolean goesByNames() {
    if (occurrences.size() > MAX_OCCURRENCES
        || has("natural")
        || !occurrences.stream().allMatch(this::isPlainItem)) {
      return false;
    }
    Set<Integer> declarations = new HashSet<>(occurrences);
    occurrences.forEach(i -> declarations.add(rowNameOf(i)));
    Set<String> rowNames = new HashSet<>(Set.of(table));
    declarations.forEach(i -> rowNames.add(text.at(i).text()));
    return occurrences.stream().noneMatch(this::isUnderStar)
        && rowNames.stream()
            .flatMapToInt(this::placesOf)
            .allMatch(i -> declarations.contains(i) || qualifiesColumn(i));
  }

  private boolean qualifiesColumn(int i) {
    return text.at(i + 1).is(".")
        && text.at(i + 2).isName()
        && columns.contains(text.at(i + 2).text());
  }

  /**
   * Whether it stands directly in a query's {@code FROM}, with its columns' own names. If the only
   * occurrence is something else, the text does not scan the table, and any claim is true of it.
   */
  private boolean isPlainItem(int occurrence) {
    int bracket = bracketAround(occurrence);
    if (bracket >= 0 && !text.at(bracket + 1).keyword().matches("select|with")) {
      return false;
    }
    int start = text.at(occurrence - 1).is(".") ? occurrence - 2 : occurrence;
    Lexeme before = text.at(start - 1);
    boolean followsClause =
        before.is("join") || (before.is("from") && !text.at(start - 2).is("distinct"));
    Lexeme after = text.at(rowNameOf(occurrence) + 1);
    // PL/pgSQL takes an INTO out of its query wherever it stands.
    return (followsClause || (before.is(",") && occurrences.size() == 1))
        && !text.at(occurrence + 1).is("into")
        && (endsItem(after) || after.is(",") || after.is(")") || after.kind() == Kind.END);
  }

  private static boolean endsItem(Lexeme word) {
    return IN_FROM.contains(word.keyword()) || AFTER_WHERE.contains(word.keyword());
  }

  /** Where its alias stands, or else it itself. */
  private int rowNameOf(int occurrence) {
    Lexeme next = text.at(occurrence + 1);
    return next.is("as")
        ? occurrence + 2
        : next.isName() && !endsItem(next) ? occurrence + 1 : occurrence;
  }

  private boolean isUnderStar(int occurrence) {
    for (int i = bracketAround(occurrence) + 1; i < occurrence; i = text.partnerOf(i) + 1) {
      if (text.at(i).is("*")
          && !text.at(i - 1).is(".")
          && text.at(i + 1).keyword().matches(",|from|into")) {
        return true;
      }
    }
    return false;
  }

  /** -1 if there is none. */
  private int bracketAround(int place) {
    int i = place - 1;
    while (i >= 0 && text.partnerOf(i) <= i) {
      i = text.partnerOf(i) - 1;
    }
    return i;
  }

  /**
   * What holds of every row of the table that can bear on the text's result. An equality rejects
   * the nulls of an outer join, so it holds on either side of one.
   */
  public List<Equality> equalities() {
    if (occurrences.size() != 1 || !isPlainItem(occurrences.getFirst())) {
      return List.of();
    }
    int where =
        next(
            occurrences.getFirst(),
            word -> word.equals("where") || word.equals("select") || AFTER_WHERE.contains(word));
    // Some words that end the clause can stand within it too, so an OR is sought beyond them.
    if (!text.at(where).is("where")
        || text.at(next(where, word -> word.equals("or") || word.equals("select"))).is("or")) {
      return List.of();
    }
    String rowName = text.at(rowNameOf(occurrences.getFirst())).text();
    boolean mayMergeColumns = has("using") || has("natural");
    return new Conjunction(text, rowName, mayMergeColumns)
        .equalitiesIn(where + 1, next(where, AFTER_WHERE::contains));
  }

  /** The next such keyword within the same brackets, or else their end. */
  private int next(int from, Predicate<String> isWanted) {
    int i = from + 1;
    while (text.at(i).kind() != Kind.END
        && text.partnerOf(i) >= i
        && !isWanted.test(text.at(i).keyword())) {
      i = text.partnerOf(i) + 1;
    }
    return i;
  }

  private boolean has(String keyword) {
    return places().anyMatch(i -> text.at(i).is(keyword));
  }

  private IntStream placesOf(String name) {
    return places().filter(i -> text.at(i).isName() && text.at(i).text().equals(name));
  }

  private IntStream places() {
    return IntStream.iterate(0, i -> text.at(i).kind() != Kind.END, i -> i + 1);
  }
}
