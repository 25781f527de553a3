package tidemark.e2e.postgres;

import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;
import static tidemark.e2e.postgres.RawClient.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import tidemark.passthrough.wire.FramedMessage;

/** Makes one session's random pipelines, whose groups begin and end anywhere in a transaction. */
final class Pipelines {
  /**
   * An entry has no key of the client's, so one that is applied twice shows twice. The first is no
   * session's, and keeps a read of all from wrongly showing none.
   */
  static final String SCHEMA =
      """
      CREATE TABLE entry (id serial PRIMARY KEY, owner int, number int, mark text);
      CREATE INDEX ON entry (owner);
      INSERT INTO entry (owner) VALUES (0);
      CREATE FUNCTION enter(int, int) RETURNS int LANGUAGE sql AS $$
        INSERT INTO entry VALUES (DEFAULT, $1, $2, current_setting('app.mark')) RETURNING id $$;
      CREATE PROCEDURE keep(int, int) LANGUAGE sql AS 'SELECT enter($1, $2)';
      CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN PERFORM pg_sleep(0.03); RETURN NULL; END $$;
      CREATE CONSTRAINT TRIGGER slow_commit AFTER INSERT ON entry INITIALLY DEFERRED
        FOR EACH ROW WHEN (NEW.number % 5 = 0) EXECUTE FUNCTION linger();
      """;

  private static final String INSERT =
      "INSERT INTO entry VALUES (DEFAULT, %d, %d, current_setting('app.mark'))";
  static final List<String> WRITES =
      List.of(
          INSERT,
          INSERT + " RETURNING id",
          "WITH added AS (" + INSERT + " RETURNING id) SELECT id FROM added",
          "SELECT enter(%d, %d)",
          "CALL keep(%d, %d)");
  private static final String READ = "SELECT number FROM entry WHERE owner = %d";
  private static final String PASSED_READ = READ + " AND random() < 2";
  private static final List<String> READS = List.of(READ, READ, PASSED_READ);
  private static final String READ_OF_ALL = "SELECT id FROM entry ORDER BY id DESC LIMIT 1";
  private static final List<String> BEGINS =
      List.of("BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ");
  private static final List<String> OTHERS =
      List.of(
          "SELECT 1",
          "SELECT pg_sleep(0.02)",
          "SELECT pg_sleep(0.02)",
          "SELECT 1 / 0",
          "SELECT missing FROM entry",
          "SHOW tidemark.token");

  enum Kind {
    BEGIN,
    END,
    SAVEPOINT,
    ROLLBACK_TO,
    WRITE,
    READ,
    MARK,
    OTHER
  }

  /** The number is that of the entry that it writes, or of the mark that it sets. */
  record Statement(Kind kind, int number, String sql) {
    boolean mayBeReadInSite() {
      return kind == Kind.READ ? !sql.contains("random()") : sql.equals(READ_OF_ALL);
    }

    /** For a write, the one of {@link #WRITES} that it was made from. */
    String form() {
      return sql.replaceAll("-?\\d+", "%d");
    }

    @Override
    public String toString() {
      return sql;
    }
  }

  /** What one Query or one Sync ends. */
  record Group(boolean isSimple, List<Statement> statements) {
    List<FramedMessage> messages() {
      if (isSimple) {
        return List.of(query(String.join(";", statements.stream().map(Statement::sql).toList())));
      }
      List<FramedMessage> messages = new ArrayList<>();
      for (Statement statement : statements) {
        messages.addAll(List.of(parse("", statement.sql()), bind("", ""), execute("", 0)));
      }
      messages.add(FramedMessage.SYNC);
      return messages;
    }
  }

  private final Random random;
  private final int owner;
  private final boolean readsInSite;
  private int lastNumber;

  Pipelines(Random random, int owner, boolean readsInSite) {
    this.readsInSite = readsInSite;
    this.random = random;
    this.owner = owner;
  }

  /** Whole transactions, cut into groups at random. */
  List<Group> next() {
    List<Statement> statements = new ArrayList<>();
    for (int left = 1 + random.nextInt(3); left > 0; left--) {
      switch (random.nextInt(5)) {
        case 0, 1 -> statements.add(any());
        case 2 -> statements.addAll(readOnlyTransaction());
        default -> statements.addAll(transaction());
      }
    }
    List<Group> groups = new ArrayList<>();
    for (int from = 0; from < statements.size(); ) {
      int to =
          Math.min(statements.size(), from + (random.nextBoolean() ? 1 : 2 + random.nextInt(4)));
      groups.add(new Group(random.nextBoolean(), List.copyOf(statements.subList(from, to))));
      from = to;
    }
    return groups;
  }

  private List<Statement> readOnlyTransaction() {
    return List.of(
        plain(Kind.BEGIN, oneOf(BEGINS) + " READ ONLY"),
        (random.nextBoolean() || !readsInSite) ? read() : plain(Kind.OTHER, READ_OF_ALL),
        plain(Kind.END, "COMMIT"));
  }

  private List<Statement> transaction() {
    List<Statement> statements = new ArrayList<>(List.of(plain(Kind.BEGIN, oneOf(BEGINS))));
    for (int left = 1 + random.nextInt(3); left > 0; left--) {
      switch (random.nextInt(10)) {
        case 0 -> statements.add(plain(Kind.END, "COMMIT AND CHAIN"));
        case 1 ->
            statements.addAll(
                List.of(
                    plain(Kind.SAVEPOINT, "SAVEPOINT s"),
                    any(),
                    plain(Kind.ROLLBACK_TO, "ROLLBACK TO s")));
        default -> statements.add(any());
      }
    }
    statements.add(plain(Kind.END, random.nextInt(6) == 0 ? "ROLLBACK" : "COMMIT"));
    return statements;
  }

  private Statement any() {
    int number = ++lastNumber;
    return switch (random.nextInt(8)) {
      case 0, 1 -> read();
      case 2 -> plain(Kind.OTHER, oneOf(OTHERS));
      case 3 -> new Statement(Kind.MARK, number, "SET app.mark = " + number);
      default -> new Statement(Kind.WRITE, number, oneOf(WRITES).formatted(owner, number));
    };
  }

  private Statement read() {
    return plain(Kind.READ, (readsInSite ? oneOf(READS) : PASSED_READ).formatted(owner));
  }

  private static Statement plain(Kind kind, String sql) {
    return new Statement(kind, 0, sql);
  }

  private String oneOf(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
