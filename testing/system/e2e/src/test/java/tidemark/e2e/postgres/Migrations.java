package tidemark.e2e.postgres;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Makes up migrations of a plain table and a partitioned one. They draw on a handful of names, so
 * that names are often swapped and used again. Many statements do not apply, and fail.
 */
final class Migrations {
  static final List<String> TABLES = List.of("item", "event");
  static final int ROWS = 300;

  /** The function writes a row whatever the columns are, and now and then moves or deletes it. */
  static final String SCHEMA =
      """
      CREATE TYPE mood AS ENUM ('l0', 'l1');
      CREATE TABLE item (id int PRIMARY KEY, body text, c0 int, c1 varchar(12));
      ALTER TABLE item ALTER body SET STORAGE EXTERNAL;
      CREATE TABLE event (id int PRIMARY KEY, body text, c0 int) PARTITION BY RANGE (id);
      CREATE TABLE p0 PARTITION OF event FOR VALUES FROM (0) TO (75);
      CREATE TABLE p1 (gone int, c0 int, body text, id int NOT NULL);
      ALTER TABLE p1 DROP gone;
      ALTER TABLE event ATTACH PARTITION p1 FOR VALUES FROM (75) TO (150);
      CREATE TABLE calm (id int PRIMARY KEY, n int);
      INSERT INTO calm VALUES (1, 1), (2, 2);
      CREATE VIEW every_item AS SELECT id, length(body) FROM item;
      CREATE FUNCTION scribble(target regclass, row_id int, n int) RETURNS void AS $$
      DECLARE names text; written text;
      BEGIN
        EXECUTE format('LOCK %s IN ROW EXCLUSIVE MODE', target);
        SELECT string_agg(', ' || attname, ''), string_agg(', ' || CASE
            WHEN (n + attnum) % 7 = 0 AND NOT attnotnull THEN 'DEFAULT'
            WHEN typtype = 'e' THEN (
              SELECT quote_literal(enumlabel) FROM pg_enum WHERE enumtypid = t.oid
              ORDER BY md5(enumlabel || n) LIMIT 1)
            WHEN typname = '_mood' THEN '(enum_range(NULL::mood))[' || n % 3 + 1 || ':]'
            WHEN typname = 'bool' THEN (n % 2 = 0)::text
            WHEN typname = 'jsonb' THEN quote_literal('{"n": ' || n || '}')
            WHEN typname = '_int4' THEN 'ARRAY[' || n || ']'
            WHEN typname = 'inet' THEN quote_literal('10.0.0.' || n % 200)
            ELSE quote_literal(n % 50 + attnum) END, '')
          INTO names, written
          FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
          WHERE attrelid = target AND attnum > 0 AND attname NOT IN ('id', 'body');
        IF n % 11 = 0 THEN
          EXECUTE format('DELETE FROM %s WHERE id = %s', target, row_id);
        ELSIF n % 11 = 1 THEN
          EXECUTE format('UPDATE %s SET id = %s WHERE id = %s', target, n % 300, row_id);
        ELSIF n % 11 = 2 AND n > 11 THEN
          EXECUTE format('UPDATE %s SET body = repeat(''x'', %s) || %s WHERE id = %s',
            target, n % 2 * 6000, n, row_id);
        ELSE
          EXECUTE format(
            'INSERT INTO %s (id, body%s) VALUES (%s, repeat(''x'', %s)%s)'
              || ' ON CONFLICT (id) DO UPDATE SET (id%s) = ROW(%s%s)',
            target, names, row_id, 1 + row_id % 5 / 4 * 6000, written, names, row_id, written);
        END IF;
      END $$ LANGUAGE plpgsql;
      SELECT scribble('item', g, 2 + g % 9) FROM generate_series(0, 299) g;
      SELECT scribble('event', g, 2 + g % 9) FROM generate_series(0, 149) g;
      """;

  private static final List<String> NEW_COLUMNS =
      List.of(
          "int",
          "int",
          "int DEFAULT #",
          "int NOT NULL DEFAULT #",
          "int DEFAULT (random() * 100)",
          "bigint DEFAULT txid_current()",
          "text",
          "text DEFAULT 'd#'",
          "varchar(12) DEFAULT 'v#'",
          "numeric(8, 2) DEFAULT #.5",
          "bool NOT NULL DEFAULT false",
          "jsonb DEFAULT '{\"d\": #}'",
          "int[] DEFAULT '{#}'",
          "inet DEFAULT '10.1.1.#'",
          "mood",
          "mood DEFAULT enum_last(NULL::mood)",
          "mood[] DEFAULT enum_range(NULL::mood)");

  /**
   * {@code @} is the table, {@code ?} any column, {@code !} one column throughout, {@code ~} a
   * label, {@code #} a number, and {@code %} that of a partition or an index.
   */
  private static final List<String> STATEMENTS =
      List.of(
          "ALTER TABLE @ ADD ? KIND",
          "ALTER TABLE @ ADD ? KIND",
          "ALTER TABLE @ ADD ? KIND",
          "ALTER TABLE @ ADD ? KIND",
          "ALTER TABLE @ DROP ?",
          "ALTER TABLE @ DROP ?",
          "ALTER TABLE @ DROP !, ADD ! KIND",
          "ALTER TABLE @ DROP ?, ADD ? KIND",
          "ALTER TABLE @ RENAME ? TO ?",
          "ALTER TABLE @ RENAME ? TO ?",
          "ALTER TABLE @ ALTER ? SET DEFAULT '#'",
          "ALTER TABLE @ ALTER ? SET NOT NULL",
          "ALTER TABLE @ ALTER ? DROP NOT NULL",
          "ALTER TABLE @ ALTER ? TYPE varchar(1#)",
          "ALTER TABLE @ ALTER ? TYPE text",
          "ALTER TABLE @ ALTER ? TYPE bigint",
          "ALTER TABLE @ ALTER ! TYPE int USING ! + 1",
          "ALTER TYPE mood ADD VALUE '~'",
          "ALTER TYPE mood RENAME VALUE '~' TO '~'",
          "CREATE INDEX by_% ON @ (?)",
          "CREATE INDEX by_% ON @ (?, ?)",
          "DROP INDEX by_%",
          "UPDATE @ SET ? = DEFAULT WHERE id < #",
          "VACUUM FULL @",
          "TRUNCATE @",
          "TRUNCATE p%",
          "DROP TABLE p%",
          "ALTER TABLE event DETACH PARTITION p%",
          "CREATE TABLE p% PARTITION OF event BOUNDS",
          "CREATE TABLE p% PARTITION OF event BOUNDS",
          "ALTER TABLE event ATTACH PARTITION p% BOUNDS");

  private final SplittableRandom random;

  Migrations(long seed) {
    random = new SplittableRandom(seed);
  }

  /** A few statements on one table with writes between them, at times in one transaction. */
  List<String> next() {
    String table = pick(TABLES);
    List<String> statements = new ArrayList<>();
    for (int count = random.nextInt(1, 7); count > 0; count--) {
      statements.add(fill(pick(STATEMENTS), table));
      if (random.nextBoolean()) {
        statements.add(write(table, random));
      }
    }
    if (random.nextInt(3) == 0) {
      statements.addFirst("BEGIN");
      statements.add(random.nextInt(8) == 0 ? "ROLLBACK" : "COMMIT");
    }
    return statements;
  }

  static String write(String table, SplittableRandom random) {
    return "SELECT scribble('%s', %d, %d)"
        .formatted(table, random.nextInt(ROWS), random.nextInt(10_000));
  }

  private String fill(String template, String table) {
    int part = random.nextInt(4);
    String same = column();
    String text =
        template
            .replace("KIND", pick(NEW_COLUMNS))
            .replace("BOUNDS", "FOR VALUES FROM (%d) TO (%d)".formatted(75 * part, 75 * part + 75));
    StringBuilder sql = new StringBuilder();
    for (int i = 0; i < text.length(); i++) {
      sql.append(
          switch (text.charAt(i)) {
            case '@' -> table;
            case '?' -> column();
            case '!' -> same;
            case '~' -> "l" + random.nextInt(6);
            case '#' -> random.nextInt(100);
            case '%' -> part;
            default -> text.charAt(i);
          });
    }
    return sql.toString();
  }

  private String column() {
    return "c" + random.nextInt(4);
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
