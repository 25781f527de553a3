package tidemark.bench.pages;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The application's data. An article's row follows from its id and version, and each run has an
 * edition of its own, so any answer can be checked without a label.
 */
final class Magazine {
  private static final int ARTICLES_PER_SECTION = 20;
  private static final int ARTICLES_PER_AUTHOR = 5;
  private static final int ROWS_PER_INSERT = 1000;

  record Article(int id, int section, int author, int version, String title) {}

  private final long edition;
  private final List<History> histories;
  private final int authors;

  Magazine(int articles, long edition) {
    this.edition = edition;
    histories = Stream.generate(History::new).limit(articles).toList();
    authors = Math.ceilDiv(articles, ARTICLES_PER_AUTHOR);
  }

  int size() {
    return histories.size();
  }

  History history(int id) {
    return histories.get(id);
  }

  Article article(int id, int version) {
    String title = "Draft " + version + " of article " + id + " in edition " + edition;
    return new Article(id, id / ARTICLES_PER_SECTION, id % authors, version, title);
  }

  String authorName(int author) {
    return "Author " + author + " of edition " + edition;
  }

  List<Integer> inSection(int section) {
    int first = section * ARTICLES_PER_SECTION;
    return IntStream.range(first, Math.min(size(), first + ARTICLES_PER_SECTION)).boxed().toList();
  }

  List<Integer> byAuthor(int author) {
    return Stream.iterate(author, id -> id < size(), id -> id + authors).toList();
  }

  /** Replaces the tables. The last row to be written is that of author {@link #lastAuthor}. */
  void load(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("DROP TABLE IF EXISTS bench_articles");
      statement.execute("DROP TABLE IF EXISTS bench_authors");
      statement.execute("CREATE TABLE bench_authors (id integer PRIMARY KEY, name text NOT NULL)");
      statement.execute(
          """
          CREATE TABLE bench_articles (id integer PRIMARY KEY, section integer NOT NULL,
            author integer NOT NULL, version integer NOT NULL, title text NOT NULL)""");
      statement.execute("CREATE INDEX bench_articles_by_section ON bench_articles (section)");
      statement.execute("CREATE INDEX bench_articles_by_author ON bench_articles (author)");
      insert(
          statement,
          "bench_articles",
          size(),
          id -> {
            Article first = article(id, 0);
            return "(%s, %s, %s, 0, '%s')"
                .formatted(id, first.section(), first.author(), first.title());
          });
      insert(statement, "bench_authors", authors, id -> "(%s, '%s')".formatted(id, authorName(id)));
    }
  }

  int lastAuthor() {
    return authors - 1;
  }

  private static void insert(Statement statement, String table, int rows, IntFunction<String> row)
      throws SQLException {
    for (int first = 0; first < rows; first += ROWS_PER_INSERT) {
      statement.execute(
          IntStream.range(first, Math.min(rows, first + ROWS_PER_INSERT))
              .mapToObj(row)
              .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", "")));
    }
  }
}
