package tidemark.bench.pages;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.LongSupplier;
import org.postgresql.PGConnection;
import tidemark.bench.pages.Figures.Event;
import tidemark.bench.pages.Magazine.Article;
import tidemark.bench.pg.Reply;

/** One request to an application server. It awaits and checks the answer to each statement. */
final class Page implements AutoCloseable {
  private static final String ARTICLES =
      "SELECT id, section, author, version, title FROM bench_articles WHERE ";
  private static final String SERIALIZATION_FAILURE = "40001";

  /** An application server. Its two pools are one, unless it reads from a standby. */
  record Server(Pool reads, Pool writes, Lending lending) {}

  /** Ends a page, which cannot go on from such an answer. */
  static final class WrongAnswerException extends Exception {
    private static final long serialVersionUID = 1;

    WrongAnswerException(String message) {
      super(message);
    }
  }

  private interface Work<T> {
    T run(PreparedStatement statement) throws SQLException;
  }

  private interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  private final Server server;
  private final Magazine magazine;
  private final Figures figures;
  private final LongSupplier clock;
  private final Map<Pool, Connection> held = new HashMap<>();

  Page(Server server, Magazine magazine, Figures figures, LongSupplier clock) {
    this.server = server;
    this.magazine = magazine;
    this.figures = figures;
    this.clock = clock;
  }

  /** Shows an article, its author and its neighbours, and gives its lowest version among them. */
  int view(int id) throws SQLException, InterruptedException, WrongAnswerException {
    Article article = load(id);
    List<Article> shown = new ArrayList<>(List.of(article));
    checkAuthor(article.author());
    shown.addAll(
        articles("author = ? ORDER BY id", article.author(), magazine.byAuthor(article.author())));
    shown.addAll(
        articles(
            "section = ? ORDER BY id", article.section(), magazine.inSection(article.section())));
    return shown.stream()
        .filter(row -> row.id() == id)
        .mapToInt(Article::version)
        .min()
        .orElseThrow();
  }

  /**
   * Loads an article and saves its whole row, as an ORM does. The caller must be its editor.
   *
   * @return the version that was saved, or nothing after a {@code 40001}
   */
  OptionalInt edit(int id) throws SQLException, InterruptedException, WrongAnswerException {
    History history = magazine.history(id);
    boolean isStale = load(id).version() < history.latest();
    Article next = magazine.article(id, history.onSending());
    int rows;
    try {
      rows =
          run(
              server.writes(),
              "UPDATE bench_articles SET section = ?, author = ?, version = ?, title = ? WHERE id = ?",
              List.of(next.section(), next.author(), next.version(), next.title(), id),
              PreparedStatement::executeUpdate);
    } catch (SQLException e) {
      if (!SERIALIZATION_FAILURE.equals(e.getSQLState())) {
        throw e;
      }
      expect(history.onRefused(), "a read has shown a save that was refused", next);
      figures.add(isStale ? Event.STALE_SAVE_REFUSED : Event.FRESH_SAVE_REFUSED);
      return OptionalInt.empty();
    }
    expect(rows == 1, "a save did not change one row", next);
    history.onConfirmed(clock.getAsLong());
    if (isStale) {
      figures.add(Event.LOST_EDIT);
    }
    return OptionalInt.of(next.version());
  }

  void checkAuthor(int author) throws SQLException, InterruptedException, WrongAnswerException {
    List<String> names =
        read("SELECT name FROM bench_authors WHERE id = ?", author, row -> row.getString(1));
    expect(names.equals(List.of(magazine.authorName(author))), "the wrong author", names);
  }

  private Article load(int id) throws SQLException, InterruptedException, WrongAnswerException {
    return articles("id = ?", id, List.of(id)).getFirst();
  }

  private List<Article> articles(String condition, int value, List<Integer> expectedIds)
      throws SQLException, InterruptedException, WrongAnswerException {
    long sentNanos = clock.getAsLong();
    List<Article> rows =
        read(
            ARTICLES + condition,
            value,
            row ->
                new Article(
                    row.getInt(1), row.getInt(2), row.getInt(3), row.getInt(4), row.getString(5)));
    expect(rows.stream().map(Article::id).toList().equals(expectedIds), "the wrong articles", rows);
    for (Article row : rows) {
      expect(row.equals(magazine.article(row.id(), row.version())), "a row that nobody saved", row);
      expect(
          magazine.history(row.id()).onShown(row.version(), sentNanos),
          "a version that is over 2 s stale, or was never saved",
          row);
    }
    return rows;
  }

  private <T> List<T> read(String sql, int value, RowReader<T> reader)
      throws SQLException, InterruptedException {
    return run(
        server.reads(),
        sql,
        List.of(value),
        statement -> {
          List<T> rows = new ArrayList<>();
          try (ResultSet result = statement.executeQuery()) {
            while (result.next()) {
              rows.add(reader.read(result));
            }
          }
          figures.add(Event.READ);
          String source =
              statement
                  .getConnection()
                  .unwrap(PGConnection.class)
                  .getParameterStatus("tidemark.source");
          if ("home".equals(source) || Reply.PASSED_THROUGH.equals(source)) {
            figures.add(Event.ROUND_TRIP);
          }
          return rows;
        });
  }

  private <T> T run(Pool pool, String sql, List<?> values, Work<T> work)
      throws SQLException, InterruptedException {
    Connection connection = held.get(pool);
    if (connection == null) {
      connection = pool.borrow();
      held.put(pool, connection);
    }
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < values.size(); i++) {
        statement.setObject(i + 1, values.get(i));
      }
      return work.run(statement);
    } finally {
      if (server.lending() == Lending.STATEMENT) {
        close();
      }
    }
  }

  private static void expect(boolean holds, String otherwise, Object answer)
      throws WrongAnswerException {
    if (!holds) {
      throw new WrongAnswerException(otherwise + ": " + answer);
    }
  }

  @Override
  public void close() {
    held.forEach(Pool::giveBack);
    held.clear();
  }
}
