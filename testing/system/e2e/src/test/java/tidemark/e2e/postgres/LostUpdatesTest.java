package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.KnownBug;

/**
 * A transaction reads in the site just after a commit at home, and goes on to write. Each story has
 * tables of its own, for which {@code @} stands, so that they can run side by side.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LostUpdatesTest {
  private static final String SCHEMA =
      """
      CREATE TABLE @ (id int PRIMARY KEY, owner text, total int, version int, note text, updated_at timestamptz);
      CREATE TABLE @_line (id int PRIMARY KEY, cart int, total int);
      CREATE TABLE @_lot (id numeric PRIMARY KEY, net int, gross int GENERATED ALWAYS AS (net * 2) STORED);
      CREATE VIEW @_ranks AS SELECT id FROM @ ORDER BY total, id;
      CREATE VIEW @_view AS SELECT id, total FROM @;
      CREATE FUNCTION @_set(key int, n int) RETURNS int LANGUAGE plpgsql
        AS $$ BEGIN UPDATE @ SET total = n WHERE id = key; RETURN n; END $$;
      CREATE FUNCTION @_log(n int) RETURNS void LANGUAGE plpgsql
        AS $$ BEGIN INSERT INTO @_line VALUES (n, 0, 0); END $$;
      CREATE TABLE @_order (total int PRIMARY KEY);
      CREATE FUNCTION @_obey() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN UPDATE @ SET total = NEW.total WHERE id = 1; RETURN NEW; END $$;
      CREATE TRIGGER obey AFTER INSERT ON @_order FOR EACH ROW EXECUTE FUNCTION @_obey();
      """;

  /** Only the stories that name a table with two underscores get these. */
  private static final String REACTIONS =
      """
      CREATE TABLE @__parent (id int PRIMARY KEY, note text);
      CREATE TABLE @__child (id int PRIMARY KEY, total int,
        parent int REFERENCES @__parent ON DELETE CASCADE ON UPDATE CASCADE);
      CREATE TABLE @__toy (id int PRIMARY KEY, total int, child int REFERENCES @__child ON DELETE SET NULL);
      CREATE TABLE @__bag (owner text, total int);
      ALTER TABLE @__bag REPLICA IDENTITY FULL;
      CREATE TABLE @__setting (tenant int DEFAULT 1, name text, total int, PRIMARY KEY (tenant, name));
      CREATE TABLE @__serial (id serial, tenant int DEFAULT 1, total int, PRIMARY KEY (tenant, id));
      CREATE TABLE @__random (id text PRIMARY KEY DEFAULT gen_random_uuid(), total int);
      CREATE TABLE @__sale (total int) PARTITION BY RANGE (total);
      CREATE TABLE @__small PARTITION OF @__sale FOR VALUES FROM (0) TO (100);
      CREATE TRIGGER obey AFTER INSERT ON @__small FOR EACH ROW EXECUTE FUNCTION @_obey();
      CREATE VIEW @__sales AS TABLE @__sale;
      CREATE VIEW @__saving AS SELECT @_set(1, 1);
      CREATE FUNCTION @__look() RETURNS int RETURN (TABLE @__saving);
      CREATE FUNCTION reverse(@__bag) RETURNS int RETURN @_set(1, 1);
      CREATE FUNCTION @__stable() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN @_set(1, 1); END';
      CREATE TABLE @__ticket (id int DEFAULT @_set(1, 1));
      CREATE TABLE @__item (id int PRIMARY KEY, total int, gross int, note text, version int, seen timestamptz);
      CREATE FUNCTION @__count() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE @ SET total = total + NEW.total - OLD.total WHERE id = NEW.id;
        INSERT INTO @__serial (total) VALUES (NEW.total);
        PERFORM @_log(nextval('ids')::int);
        NEW.version := OLD.version + 1; NEW.seen = now(); RETURN NEW; END $$;
      CREATE TRIGGER count BEFORE UPDATE ON @__item FOR EACH ROW EXECUTE FUNCTION @__count();
      CREATE FUNCTION @__copy() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN NEW.total := NEW.gross; RETURN NEW; END $$;
      CREATE TRIGGER copy BEFORE UPDATE OF gross ON @__item FOR EACH ROW EXECUTE FUNCTION @__copy();
      CREATE FUNCTION @__parse() RETURNS trigger LANGUAGE plpgsql
        AS $$ DECLARE n int; BEGIN SELECT 1, length(NEW.note) INTO n, NEW.total; RETURN NEW; END $$;
      CREATE TRIGGER parse BEFORE UPDATE OF note ON @__item FOR EACH ROW EXECUTE FUNCTION @__parse();
      CREATE FUNCTION @__spare() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN PERFORM @_set(1, 1); RETURN NULL; END $$;
      CREATE TRIGGER spare BEFORE DELETE ON @__item FOR EACH ROW EXECUTE FUNCTION @__spare();
      CREATE FUNCTION @__compute() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN EXECUTE format('UPDATE %I SET total = 1', '@'); RETURN NULL; END $$;
      CREATE TRIGGER compute AFTER INSERT ON @__toy EXECUTE FUNCTION @__compute();
      CREATE TABLE @__event (kind int);
      CREATE TABLE @__tagged (id int PRIMARY KEY, tags hstore);
      CREATE FUNCTION @__branch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF NEW.kind = 1 THEN UPDATE @ SET total = NEW.kind WHERE id = 1;
        ELSIF NEW.kind = 2 THEN DELETE FROM @_line WHERE cart = 1;
        ELSIF NEW.kind = 3 THEN INSERT INTO @__bag VALUES ('o1', 1);
        ELSIF NEW.kind = 4 THEN UPDATE @__child SET total = total + 1;
        END IF; RETURN NULL; END $$;
      CREATE TRIGGER branch AFTER INSERT ON @__event FOR EACH ROW EXECUTE FUNCTION @__branch();
      CREATE FUNCTION @__swap() RETURNS trigger LANGUAGE plpgsql
        AS $$ DECLARE other record; BEGIN other := NEW; other.total := 1; RETURN other; END $$;
      CREATE TRIGGER swap BEFORE UPDATE OF name ON @__setting FOR EACH ROW EXECUTE FUNCTION @__swap();
      CREATE TRIGGER late AFTER UPDATE ON @__setting FOR EACH ROW EXECUTE FUNCTION @__swap();
      CREATE FUNCTION @__pass() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN RETURN CASE WHEN TG_OP = 'DELETE' THEN OLD ELSE coalesce(NEW, OLD) END; END $$;
      CREATE TRIGGER pass BEFORE UPDATE ON @__setting FOR EACH ROW EXECUTE FUNCTION @__pass();
      CREATE TABLE @__shelf (id int PRIMARY KEY, total int) PARTITION BY RANGE (id);
      CREATE TABLE @__low PARTITION OF @__shelf (FOREIGN KEY (id) REFERENCES @__parent ON DELETE CASCADE ON UPDATE CASCADE) DEFAULT;
      CREATE TABLE @__stub (id int DEFAULT @__stable());
      CREATE FUNCTION @__total(@_line) RETURNS int STABLE LANGUAGE sql AS 'SELECT total FROM @ WHERE id = $1.cart';
      """;

  private static final String DEFERRED_TRIGGER =
      """
      CREATE FUNCTION @_spread() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN UPDATE @_line SET total = 1 / NEW.net; RETURN NULL; END $$;
      CREATE CONSTRAINT TRIGGER spread AFTER UPDATE ON @_lot INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION @_spread()""";

  /** It writes a row, and only then the one that this refers to. */
  private static final String DEFERRING_TRIGGER =
      """
      ALTER TABLE @_line ADD FOREIGN KEY (cart) REFERENCES @ INITIALLY DEFERRED;
      CREATE FUNCTION @_open() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN INSERT INTO @_line VALUES (9, 9, 9); INSERT INTO @ VALUES (9); RETURN NULL; END $$;
      CREATE CONSTRAINT TRIGGER open AFTER UPDATE ON @_lot INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION @_open()""";

  /** Each saves the total if it is given 7. Whatever uses them is dropped with their schema. */
  private static final String UNREAD_WRITERS =
      """
      CREATE SCHEMA unread;
      CREATE FUNCTION unread.computed(n int) RETURNS int LANGUAGE plpgsql
        AS $$ BEGIN EXECUTE lower('UP' || 'DATE @ SET total = 1 WHERE 7 = ') || n; RETURN n; END $$;
      CREATE FUNCTION unread.named(n int) RETURNS int LANGUAGE plpgsql
        AS $$ BEGIN EXECUTE format('UPDATE %I SET total = 1 WHERE 7 = %L', '@', n); RETURN n; END $$;
      CREATE FUNCTION unread.steady(n int) RETURNS int STABLE LANGUAGE plpgsql
        AS $$ BEGIN EXECUTE lower('SELECT unread.COMPUTED($1)') USING n; RETURN n; END $$;
      """;

  private static final String RESET_REACTIONS =
      """
      DELETE FROM @__parent; DELETE FROM @__toy; DELETE FROM @__bag; DELETE FROM @__setting;
      INSERT INTO @__item VALUES (1, 0, 0, '', 0) ON CONFLICT DO NOTHING;
      INSERT INTO @__parent VALUES (1), (2);
      INSERT INTO @__child VALUES (1, 0, 1), (2, 0, 2);
      INSERT INTO @__toy VALUES (1, 0, 2);
      INSERT INTO @__shelf VALUES (1, 0);
      DELETE FROM @__tagged; INSERT INTO @__tagged VALUES (1, 'n=>5');
      INSERT INTO @__bag VALUES ('o1', 0);
      INSERT INTO @__setting VALUES (1, 'a', 0);
      INSERT INTO @__serial (total) VALUES (0);
      INSERT INTO @__random (total) VALUES (0);
      """;
  private static final String RESET =
      """
      DELETE FROM @; DELETE FROM @_line; DELETE FROM @_lot;
      INSERT INTO @_lot VALUES (1, 0);
      INSERT INTO @ SELECT g, 'o' || g, 0, 1, '', '2020-01-01' FROM generate_series(1, 3) g;
      INSERT INTO @_line VALUES (1, 1, 5), (2, 1, 5)""";

  private static final String COMPUTED_SAVE =
      "LANGUAGE plpgsql AS $$ BEGIN EXECUTE lower('UP' || 'DATE @ SET total = 1'); RETURN 1; END $$";
  private static final String TOTAL = "SELECT total FROM @ WHERE id = 1";
  private static final String ROW = "SELECT * FROM @ WHERE id = 1";
  private static final String ROWS = "SELECT id, total FROM @ WHERE id IN (1, 2) ORDER BY id";
  private static final String LINES = "SELECT * FROM @_line WHERE cart = 1 ORDER BY id";
  private static final String JOINED =
      "SELECT c.id, c.total, l.id, l.total FROM @ c JOIN @_line l ON l.cart = c.id WHERE c.owner = 'o1' ORDER BY 3";
  private static final String SUMMED =
      "SELECT c.id, c.total, sum(l.total) FROM @ c JOIN @_line l ON l.cart = c.id GROUP BY c.id, c.total";
  private static final String ONE_OF_MANY = "SELECT * FROM @_many WHERE id = %d;";
  private static final String DOCUMENT = "SELECT * FROM @_doc WHERE id = 1";
  private static final String MISSING = "SELECT id FROM @ WHERE id = 9";

  /** Sites cannot run it, so they keep PostgreSQL's answer. */
  private static final String KEPT =
      "SELECT id, total, to_tsvector('simple', owner) AS words FROM @ ORDER BY id";

  private static final String ADD =
      "UPDATE @ SET total = total + 10, version = 2, updated_at = now() WHERE id = 1";
  private static final String ADD_TO_BOTH = "UPDATE @ SET total = total + 10 WHERE id IN (1, 3)";
  private static final String ADD_LINE = "INSERT INTO @_line VALUES (3, 1, 5)";
  private static final String ADD_ROW = "INSERT INTO @ (id, total) VALUES (9, 10)";
  private static final String REMOVE = "DELETE FROM @ WHERE id = 1";
  private static final String ADD_MANY =
      "INSERT INTO @_line SELECT g, 1, 5 FROM generate_series(10, 400) g";
  private static final String BY_TOTAL = "SELECT id FROM @ ORDER BY total";
  private static final String STAMP =
      "UPDATE @ SET updated_at = (CASE WHEN id = 1 THEN '%s-01-01 00:00:00+00'::timestamptz ELSE NULL END)::timestamptz WHERE id IN (1)";
  private static final String CLAIM = "UPDATE @ SET updated_at = now() WHERE id = 1";
  private static final String SAVE = "UPDATE @ SET total = 1 WHERE id = 1";
  private static final String UPSERT =
      "INSERT INTO @ AS c (id, total) VALUES (%d, 1) ON CONFLICT (id) DO UPDATE SET total = %s";

  private static final String LATE_TRIGGER =
      "CREATE OR REPLACE TRIGGER late AFTER UPDATE ON @_line FOR EACH ROW EXECUTE FUNCTION @_obey()";
  private static final String BY_OWNER = "SELECT total FROM @ WHERE owner = 'o1'";
  private static final String CHILD = "SELECT * FROM @__child WHERE id = 1";
  private static final String ADD_TO_CHILD = "UPDATE @__child SET total = 10 WHERE id = 1";
  private static final String TOY = "SELECT * FROM @__toy";
  private static final String ITEM = "SELECT * FROM @__item";
  private static final String ADD_TO_ITEM = "UPDATE @__item SET total = total + 10";
  private static final String BAG = "SELECT total FROM @__bag WHERE owner = 'o1'";
  private static final String REMOVE_PARENT = "DELETE FROM @__parent WHERE id = 1";
  private static final String SETTING = "SELECT * FROM @__setting";
  private static final String ADD_TO_SETTING = "UPDATE @__setting SET total = total + 10";
  private static final String SWAP = "UPDATE @ SET owner = 'o' || 3 - id WHERE id < 3";
  private static final String SAVE_OWNER = "UPDATE @ SET owner = 'o1' WHERE id = 1";
  private static final String OWNERS =
      "SELECT l.id, l.total, c.owner FROM @_line l JOIN @ c USING (id) ORDER BY l.id";
  private static final String TAKE = "UPDATE @ SET total = 10, note = 'taken' WHERE id = 1";

  private static final List<Story> LOSING =
      List.of(
          story(TOY, "UPDATE @__toy SET total = 1", "DELETE FROM @__parent"),
          story(
              "SELECT total FROM @__serial",
              "DELETE FROM @__serial",
              "INSERT INTO @__serial (total) VALUES (0)"),
          story(
              "SELECT total FROM @__random",
              "DELETE FROM @__random",
              "INSERT INTO @__random VALUES (DEFAULT, 0)"),
          story(ROW, ADD, "UPDATE @ SET note = 'x' WHERE id = 1"),
          story(TOTAL, ADD, "UPDATE @ SET version = 9 WHERE id = 1"),
          story(BY_TOTAL, ADD, "UPDATE @ SET note = 'x' WHERE id = 1"),
          story(ROW, ADD, STAMP.formatted(2100)),
          story(
              "SELECT * FROM @ c LEFT JOIN @_line l ON l.cart = c.id WHERE l.id IS NULL ORDER BY 1",
              "INSERT INTO @_line VALUES (3, 2, 5)",
              "INSERT INTO @_line VALUES (4, 2, 5)"),
          story("SELECT * FROM @ WHERE updated_at < '2021-01-01' ORDER BY id", CLAIM, CLAIM),
          story("SELECT id FROM @ ORDER BY updated_at, id LIMIT 1", CLAIM, CLAIM),
          story(
              ROW,
              ADD,
              "INSERT INTO @ (id, updated_at) VALUES (1, '2100-01-01') ON CONFLICT (id) DO UPDATE SET updated_at = excluded.updated_at"),
          story(TOTAL, ADD, "UPDATE @ SET total = least(total + 1, 1) WHERE id = 1"),
          story(
              "SELECT * FROM @__serial WHERE total = 7",
              "INSERT INTO @__serial (total) VALUES (7)",
              "INSERT INTO @__serial (total) VALUES (7)"),
          story(
              "SELECT tags AS words FROM @__tagged",
              "UPDATE @__tagged SET tags = 'n=>15'",
              "UPDATE @__tagged SET tags = tags || 'n=>6'"),
          story(ROW, REMOVE, "UPDATE @ SET id = 1 WHERE id = 2"),
          story(OWNERS, SWAP, SAVE_OWNER),
          story("SELECT id::text, owner FROM @ ORDER BY 1", SWAP, SAVE_OWNER),
          story("SELECT id, lag(total) OVER (ORDER BY id) FROM @ ORDER BY id", ADD, SAVE),
          story(
              "SELECT * FROM (WITH c AS (SELECT id, total FROM @) SELECT a.id, b.total FROM c a JOIN c b ON a.id = b.id + 2) s",
              ADD,
              SAVE),
          story("SELECT l.@__total AS words FROM @_line l WHERE id = 1", ADD, SAVE),
          story("SELECT c.to_jsonb -> 'total' AS words FROM @ c WHERE id = 1", ADD, SAVE),
          story(
              "SELECT to_json(CASE WHEN id > 0 THEN l END) AS words FROM @_line l WHERE id = 1",
              "UPDATE @_line SET total = 10",
              "UPDATE @_line SET total = 6"),
          story("SELECT c.total AS words FROM @ * c WHERE c.id = 1", ADD, SAVE),
          story(
              "SELECT j.net AS words FROM (@ JOIN @_lot USING (id)) j",
              "UPDATE @_lot SET net = 5",
              "UPDATE @_lot SET net = 1"),
          story(TOTAL, ADD, "INSERT INTO @__event VALUES (1)"),
          story(LINES, ADD_LINE, "INSERT INTO @__event VALUES (2)"),
          story(BAG, "DELETE FROM @__bag", "INSERT INTO @__event VALUES (3)"),
          story(SETTING, ADD_TO_SETTING, "UPDATE @__setting SET name = 'a'"),
          story("SELECT * FROM @__shelf", "UPDATE @__shelf SET total = 10", REMOVE_PARENT),
          story(TOTAL, ADD, "INSERT INTO @__stub DEFAULT VALUES"),
          story(TOTAL, ADD, "INSERT INTO @_order VALUES (nextval('ids'))"),
          story(TOTAL, ADD, "INSERT INTO @__sales VALUES (1)"),
          story(TOTAL, ADD, "INSERT INTO @__ticket DEFAULT VALUES"),
          story(TOTAL, ADD, "SELECT * FROM @__saving"),
          story(TOTAL, ADD, "SELECT @__look()"),
          story(TOTAL, ADD, "DELETE FROM @__item"),
          story(TOTAL, ADD, "SELECT reverse(NULL::@__bag)"),
          story(TOTAL, ADD, "SELECT @__stable()"),
          story(TOTAL, ADD, "INSERT INTO @__toy SELECT 5 WHERE false"),
          story(ITEM, ADD_TO_ITEM, "UPDATE @__item SET gross = 1"),
          story(ITEM, ADD_TO_ITEM, "UPDATE @__item SET note = 'x'"),
          story(CHILD, ADD_TO_CHILD, REMOVE_PARENT),
          story(TOY, "UPDATE @__toy SET child = 1", REMOVE_PARENT),
          story(BY_OWNER, REMOVE, "INSERT INTO @ VALUES (1, 'o1', 0)"),
          story(BY_OWNER, REMOVE, "INSERT INTO @ VALUES (1, 'o7', 1)"),
          story("SELECT max(total) FROM @ WHERE id = 1", REMOVE, "INSERT INTO @ VALUES (1)"),
          story(
              "SELECT array_agg(id ORDER BY id) AS words FROM @",
              REMOVE,
              "INSERT INTO @ VALUES (1)"),
          story(BAG, "DELETE FROM @__bag", "INSERT INTO @__bag VALUES ('o1', 1)"),
          story(
              "SELECT * FROM @__setting",
              "DELETE FROM @__setting",
              "INSERT INTO @__setting (name) VALUES ('a')"),
          story(
              "SELECT * FROM @__setting",
              "DELETE FROM @__setting",
              "INSERT INTO @__setting VALUES (DEFAULT, 'a')"),
          story(TOTAL, ADD, "UPDATE @ SET total = total * 0 + 1 WHERE id = 1"),
          story(ROW, ADD, "UPDATE @ SET updated_at = least(now(), to_timestamp(1)) WHERE id = 1"),
          story(ROW, ADD, "UPDATE @ SET updated_at = NULL WHERE id = 1"),
          story(ROW, ADD, "UPDATE @ SET updated_at = '2020-01-01'::timestamp WHERE id = 1"),
          story(ROW, ADD, "UPDATE @ SET updated_at = coalesce('2020-01-01', now()) WHERE id = 1"),
          story(
              "SELECT id, extract(year FROM updated_at) FROM @ WHERE id = 1",
              ADD,
              STAMP.formatted(2020)),
          story("SELECT id FROM @_ranks", ADD, SAVE),
          story(ROW, REMOVE, "INSERT INTO @_view VALUES (1, 1)"),
          story(ROW, REMOVE, "DO $$ BEGIN INSERT INTO @ (id) VALUES (1); END $$"),
          story(
              ROW,
              ADD,
              "INSERT INTO @ (id, updated_at) VALUES (1, '2020-01-01') ON CONFLICT (id) DO UPDATE SET updated_at = excluded.updated_at"),
          story(ROW, ADD, "UPDATE @ SET updated_at = to_timestamp(1577836800) WHERE id = 1"),
          story(TOTAL, ADD, SAVE),
          story(
              ROW,
              ADD,
              "UPDATE \"public\".\"@\" SET \"note\" = 'x', \"total\" = 1 WHERE (\"public\".\"@\".\"id\" = 1 AND 1=1)"),
          story(
              ROW,
              ADD,
              "UPDATE @ SET total = CASE WHEN id = 1 THEN 1 ELSE total END WHERE id IN (1, 2)"),
          story(ROW, ADD, "UPDATE @ SET total = coalesce(1, total) WHERE id = 2 OR id = 1"),
          story(
              ROW,
              ADD,
              "UPDATE @ c SET total = v.total + 1 FROM (VALUES (1, 0)) v (id, total) WHERE c.id = v.id"),
          story(ROW, ADD, "UPDATE @ SET (total, note) = (1, '') WHERE id BETWEEN 0 AND 1"),
          story(ROW, ADD, "UPDATE @ SET updated_at = '2020-01-01 00:00:00+00' WHERE id = 1"),
          story(
              ROW,
              ADD,
              "UPDATE @ SET version = version + 5 WHERE id = 1",
              "UPDATE @ SET total = 1 WHERE version = 7"),
          story(TOTAL, ADD, "WITH saved AS (" + SAVE + " RETURNING id) SELECT count(*) FROM saved"),
          story(
              TOTAL,
              ADD,
              "MERGE INTO @ c USING (SELECT 1 AS id) s ON c.id = s.id WHEN MATCHED THEN UPDATE SET total = 1"),
          story(TOTAL, ADD, UPSERT.formatted(1, "excluded.total")),
          story(TOTAL, ADD, REMOVE, "INSERT INTO @ (id, total) VALUES (1, 1)"),
          story(TOTAL, ADD, "UPDATE @_view SET total = 1 WHERE id = 1"),
          story(TOTAL, ADD, "SELECT @_set(1, 1)"),
          story(TOTAL, ADD, "DO $$ BEGIN " + SAVE + "; END $$"),
          story(TOTAL, ADD, "SAVEPOINT a", SAVE, "RELEASE a", "SAVEPOINT a", "ROLLBACK TO a"),
          story(TOTAL, ADD, "SELECT 1 FROM @ WHERE id = 1 FOR UPDATE", SAVE),
          story("SELECT total FROM @_view WHERE id = 1", ADD, SAVE),
          story("SELECT total + 1 FROM @ WHERE owner = 'o1'", ADD, SAVE),
          story(
              "SELECT a.id, b.total FROM @ a JOIN @ b ON b.id = a.id - 1 WHERE a.id = 2",
              ADD,
              SAVE),
          story("SELECT id FROM @ WHERE total = 0 ORDER BY id LIMIT 1", ADD, SAVE),
          story(ROWS, ADD, SAVE),
          story(JOINED, ADD, SAVE),
          story(KEPT, ADD, SAVE),
          story(MISSING, ADD_ROW, UPSERT.formatted(9, "1")),
          story(
              LINES,
              ADD_LINE,
              "DELETE FROM @_line WHERE cart = 1",
              "INSERT INTO @_line VALUES (1, 1, 6), (2, 1, 5)"),
          story(ROW, REMOVE, SAVE, "INSERT INTO @ (id, total) VALUES (1, 1)"),
          story(ROW, REMOVE, "INSERT INTO @ (id, total) SELECT * FROM unnest(ARRAY[1], ARRAY[1])"),
          story(
              "SELECT id, net FROM @_lot", "DELETE FROM @_lot", "INSERT INTO @_lot VALUES (1, 1)"),
          story(
              "SELECT gross AS words FROM @_lot",
              "UPDATE @_lot SET net = 5",
              "UPDATE @_lot SET net = 1"),
          story(
              "SELECT id, gross AS words FROM @_lot",
              "UPDATE @_lot SET net = 5",
              "UPDATE @_lot SET net = 1"),
          story(TOTAL, ADD, "INSERT INTO @_line VALUES (8, 0, @_set(1, 1))"),
          // Each new value is one that another row had already.
          story(
              "SELECT owner, total + id FROM @ ORDER BY owner",
              "UPDATE @ SET total = 4 - 2 * id",
              SAVE),
          story(BY_TOTAL, ADD, SAVE),
          story(BY_TOTAL + ", id", ADD, SAVE),
          story(LINES, ADD_MANY, "UPDATE @_line SET total = 1 WHERE id = 400"),
          story(ROW, ADD, STAMP.formatted(2020)),
          story(
              ROW,
              ADD,
              "UPDATE @ SET updated_at = v.at FROM (SELECT timestamptz '2020-01-01' AS at) v WHERE id = 1"));

  private static final List<Story> HARMLESS =
      List.of(
          story(ROW, TAKE, "UPDATE @ SET note = 'mine' WHERE note = ''"),
          story(TOTAL, ADD, "UPDATE @ SET total = total + CASE WHEN id = 1 THEN 1 ELSE 2 END"),
          story(TOTAL, ADD, "UPDATE @ SET note = crypt('x', gen_salt('md5')) WHERE id = 2"),
          story(
              TOTAL,
              ADD,
              "UPDATE @ SET note = v.delete FROM (VALUES ('x')) v (delete) WHERE id = 2"),
          story(CHILD, ADD_TO_CHILD, "INSERT INTO @__event VALUES (4)"),
          story(SETTING, ADD_TO_SETTING, ADD_TO_SETTING),
          story(TOTAL, ADD, ADD_TO_ITEM),
          story(ITEM, ADD_TO_ITEM, ADD_TO_ITEM),
          story(CHILD, ADD_TO_CHILD, "DELETE FROM @__parent WHERE id = 2"),
          story(CHILD, ADD_TO_CHILD, "UPDATE @__parent SET id = 5 WHERE id = 2"),
          story(BAG, "DELETE FROM @__bag", "INSERT INTO @__bag VALUES ('o2', 0)"),
          story(TOTAL, ADD, "UPDATE @ SET total = total + 1 WHERE id = 1"),
          story(
              ROW,
              ADD,
              "UPDATE @ SET total = COALESCE(@.total, 0) - 1, updated_at = now() WHERE @.id = 1"),
          story(ROW, ADD, UPSERT.formatted(1, "c.total + excluded.total")),
          story(TOTAL, ADD, SAVE + " AND total = 0"),
          story(ROW, ADD, "UPDATE @ SET total = 1, version = 2 WHERE id = 1 AND version = 1"),
          story(TOTAL, ADD_TO_BOTH, "UPDATE @ SET total = 1 WHERE id = 3"),
          story(TOTAL, ADD, "UPDATE @ SET total = 1 WHERE id = 1 + 500"),
          story(TOTAL, ADD, "UPDATE @_line SET total = 1 WHERE id = 1"),
          story(TOTAL, ADD, "INSERT INTO @ (id, total) VALUES (7, 1)"),
          story(TOTAL, ADD, "SAVEPOINT a", SAVE, "ROLLBACK TO a"),
          story(ROW, REMOVE, "INSERT INTO @ (id, total) VALUES (nextval('ids'), 1)"),
          story(
              ROW,
              ADD,
              "UPDATE @ SET updated_at = timezone('utc', CURRENT_TIMESTAMP) WHERE id = 1"),
          story(ROWS, ADD, "UPDATE @ SET total = 1 WHERE id = 2"),
          story(KEPT, ADD, "UPDATE @ SET total = 1 WHERE id = 2"),
          story(SUMMED, ADD_LINE, SAVE),
          story(
              LINES,
              ADD_LINE,
              "UPDATE @_line SET total = 1 WHERE id = 2",
              "DELETE FROM @_line WHERE id = 1"),
          story(MISSING, ADD_ROW, "INSERT INTO @ (id, total) VALUES (9, 1) ON CONFLICT DO NOTHING"),
          story(
              MISSING,
              ADD_ROW,
              "CREATE FUNCTION pg_temp.attempt() RETURNS void LANGUAGE plpgsql AS $$ BEGIN "
                  + ADD_ROW
                  + "; EXCEPTION WHEN unique_violation THEN END $$",
              "SELECT pg_temp.attempt()",
              "DROP FUNCTION pg_temp.attempt()"));

  /** Only PostgreSQL's reply shows that these lose nothing, so it has to come before the COMMIT. */
  private static final List<Story> HARMLESS_IN_TURN =
      List.of(
          story(TOTAL, ADD, SAVE + " AND version = 1"),
          story(ROW, REMOVE, SAVE),
          story(TOTAL, ADD, "SELECT @_log(8)"));

  /** Only the log shows that these lose nothing, which it cannot beside a change of the catalog. */
  private static final List<Story> HARMLESS_BY_LOG =
      List.of(
          story(OWNERS, "UPDATE @_line SET total = 6 WHERE id = 1", SAVE_OWNER),
          story(
              "SELECT owner, count(c.id) FROM @ c GROUP BY owner ORDER BY owner",
              "INSERT INTO @ VALUES (8, 'o1'), (9, 'o2')",
              SAVE_OWNER),
          story("SELECT id, total, count(*) OVER () FROM @ ORDER BY id LIMIT 2", ADD_ROW, SAVE),
          story("SELECT count(*) FROM @_line", ADD_MANY, "DELETE FROM @_line WHERE id = 1"),
          story(BY_OWNER, ADD, "INSERT INTO @ VALUES (7, 'o7', 0)"),
          story(LINES, ADD_MANY, "UPDATE @_line SET total = 1 WHERE id = 2"),
          story(JOINED, ADD, "UPDATE @_line SET total = 1 WHERE id = 1"),
          story(JOINED, ADD_LINE, SAVE));

  private static final List<Story> STORIES =
      Stream.of(LOSING, HARMLESS, HARMLESS_IN_TURN, HARMLESS_BY_LOG).flatMap(List::stream).toList();
  private static final int TABLES = STORIES.size() + 220;
  private static final Pattern NUMBER = Pattern.compile("(?<== )\\d+");
  private static final AtomicInteger tablesTaken = new AtomicInteger(STORIES.size());

  private static Fronted fronted;

  private record Story(String read, String change, List<String> writes) {
    boolean hasReactions() {
      return toString().contains("@__");
    }
  }

  /** How a client sends what follows its read. */
  private enum Form {
    QUERIES,
    PREPARED,
    /** It sends each Query without waiting for the last. */
    QUERIES_AHEAD,
    ONE_QUERY,
    ONE_PIPELINE;

    boolean isExtended() {
      return this == PREPARED || this == ONE_PIPELINE;
    }
  }

  private static Story story(String read, String change, String... writes) {
    return new Story(read, change, List.of(writes));
  }

  private static boolean hasReactions(int shop) {
    return shop < STORIES.size() && STORIES.get(shop).hasReactions();
  }

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    String schema =
        IntStream.range(0, TABLES)
            .mapToObj(i -> (SCHEMA + (hasReactions(i) ? REACTIONS : "")).replace("@", "cart" + i))
            .collect(Collectors.joining());
    fronted =
        Fronted.start(
            dir,
            200,
            40,
            "CREATE EXTENSION hstore;"
                + "CREATE TABLE tick (n int PRIMARY KEY); INSERT INTO tick VALUES (0);"
                + schema
                + "CREATE SEQUENCE ids START 100; CREATE EXTENSION pgcrypto;");
    fronted.trustEveryone();
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  /** Otherwise home might doubt the site's catalog for what the last test has defined. */
  @BeforeEach
  void catchUp() throws Exception {
    try (Shop shop = new Shop(0)) {
      shop.learnCatalog();
    }
  }

  /** It goes first, since what others drop can make a story's temporary function suspect. */
  @Test
  @Order(1)
  void aTransactionFailsIfItWouldUndoACommitAndOnlyThen() throws Exception {

    List<Future<String>> checks = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(25)) {
      List<Form> all = List.of(Form.values());
      HARMLESS_IN_TURN.forEach(
          story -> checks.add(threads.submit(() -> play(story, all.subList(0, 2), ""))));
      // The last makes a function. Beside that, neither home nor the log can say what was written.
      HARMLESS
          .subList(0, HARMLESS.size() - 1)
          .forEach(story -> checks.add(threads.submit(() -> play(story, all, ""))));
      awaitAll(checks);
      // These need the log to be on time, which is least likely while the mirror is new.
      HARMLESS_BY_LOG.forEach(story -> checks.add(threads.submit(() -> play(story, all, ""))));
      awaitAll(checks);
      checks.add(threads.submit(() -> play(HARMLESS.getLast(), all, "")));
      LOSING.forEach(story -> checks.add(threads.submit(() -> play(story, all, "40001"))));
    }
    StringBuilder wrong = new StringBuilder();
    for (Future<String> check : checks) {
      wrong.append(check.get());
    }
    assertEquals("", wrong.toString());
  }

  private static void awaitAll(List<Future<String>> checks) throws Exception {
    for (Future<String> check : checks) {
      check.get();
    }
  }

  @KnownBug(failsWith = "but was: <\\[.*40001")
  void writesThatOnlySeemToUndoAChangeCommit() throws Exception {
    String raise = "UPDATE @ SET total = total + 1 WHERE id = 1";
    List<String> errors = new ArrayList<>();
    try (Shop shop = new Shop()) {
      for (Story story :
          List.of(
              story(TOTAL, ADD, raise, "SELECT @_log(8)"),
              story(TOTAL, ADD, raise, "EXPLAIN " + SAVE),
              story(TOTAL, ADD, raise, "SELECT v.@_log FROM (VALUES (random())) v (@_log)"))) {
        shop.readStale(story.read, story.change, Form.QUERIES);
        errors.add(errorsIn(shop.finish(story.writes, Form.QUERIES)));
      }
    }
    assertEquals(List.of("", "", ""), errors);
  }

  @KnownBug(failsWith = "expected: <> but was: <40001>")
  void aWriteToAnotherRowCommitsBesideAMigration() throws Exception {
    String unused = LATE_TRIGGER.replace("ON @_line", "OF owner ON @");
    try (Shop shop = new Shop()) {
      for (Form form : List.of(Form.QUERIES, Form.PREPARED, Form.ONE_PIPELINE)) {
        shop.readStale(TOTAL, ADD, form);
        List<String> write = List.of("UPDATE @ SET total = 1 WHERE id = 2");
        assertEquals("", migrateDuring(shop, unused, () -> shop.finish(write, form)).errors);
      }
    }
  }

  /** Only the log can show that the row which was read has just made way for another. */
  @KnownBug(failsWith = "expected: <> but was: <40001>")
  void soDoesACallAfterAReadOfTheNewestRow() throws Exception {
    try (Shop shop = new Shop()) {
      String newest = "SELECT id FROM @_line ORDER BY id DESC LIMIT 1";
      String migration = "; CREATE OR REPLACE FUNCTION @_unused() RETURNS int RETURN 1";
      shop.readStaleAlone(newest, ADD_LINE + migration, Form.QUERIES);
      shop.awaitLocal(shop.sql(newest), Form.QUERIES);
      assertEquals("", shop.errorsOf("SELECT @_log(8)"));
    }
  }

  @KnownBug(failsWith = "the save ==> expected: <> but was: <40001>")
  void soDoesASaveAfterAReadThatHasMissedOnlyTheDropOfAColumn() throws Exception {
    try (Shop shop = new Shop()) {
      shop.reset = "ALTER TABLE @ ADD IF NOT EXISTS spare int DEFAULT 7;" + RESET;
      shop.readStaleAlone(ROW, "ALTER TABLE @ DROP spare", Form.QUERIES);
      shop.awaitLocal(shop.sql(ROW), Form.QUERIES);
      assertEquals("", shop.errorsOf(SAVE), "the save");
    }
  }

  @KnownBug(failsWith = "the write ==> expected: <> but was: <40001>")
  void soDoesAWriteThatTookNothingFromItsRead() throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStaleAlone(ROW, ADD, Form.QUERIES);
      assertEquals("", shop.errorsOf("UPDATE @ SET note = 'seen' WHERE id = 1"), "the write");
    }
  }

  @KnownBug(failsWith = "the write ==> expected: <> but was: <40001>")
  void soDoesANewValueThatTheSiteCannotRead() throws Exception {
    try (Shop shop = new Shop()) {
      readStaleAndAgain(shop, "inet", "'10.0.0.1'");
      assertEquals("", shop.errorsOf("UPDATE @_doc SET v = '10.0.0.2' WHERE id = 1"), "the write");
    }
  }

  @KnownBug(failsWith = "the write ==> expected: <> but was: <40001>")
  void soDoesASaveFromAHugeListThatHasBeenReadAgain() throws Exception {
    try (Shop shop = new Shop()) {
      assertEquals("", shop.errorsOf(readMegabytesStale(shop, 3_000, 2)));
      assertEquals("", shop.errorsOf("UPDATE @_many SET n = 11 WHERE id = 1"), "the write");
    }
  }

  @KnownBug(failsWith = "the retry ==> expected: <> but was: <40001>")
  void soDoesTheRetryOfABlindUpdateOfARowThatHasLeftAList() throws Exception {
    String blind = "UPDATE @ SET version = 9 WHERE id = 1";
    try (Shop shop = new Shop()) {
      String poll = readStaleAndAgain(shop, "SELECT * FROM @ WHERE note = ''", TAKE, "SELECT");
      shop.errorsOf(blind);
      assertEquals("", shop.errorsOf(List.of(poll, blind), Form.QUERIES), "the retry");
    }
  }

  @KnownBug(failsWith = "the insert ==> expected: <> but was: <40001>")
  void soDoesAnInsertOfARowThatAPollWouldNotShow() throws Exception {
    try (Shop shop = new Shop()) {
      String poll = "SELECT id FROM @ WHERE upper(owner) = 'X'";
      shop.readStaleAlone(poll, "INSERT INTO @ VALUES (8, 'x')", Form.QUERIES);
      assertEquals("", shop.errorsOf("INSERT INTO @ VALUES (9, 'y')"), "the insert");
    }
  }

  /** Gives what has gone wrong, if anything. */
  private static String play(Story story, List<Form> forms, String error) throws Exception {
    Map<Form, String> errors = new TreeMap<>();
    for (Form form : forms) {
      try (Shop shop = new Shop(STORIES.indexOf(story))) {
        shop.readStale(story.read, story.change, form);
        String before = shop.rows();
        errors.put(form, errorsIn(shop.finish(story.writes, form)));
        if (!errors.get(form).isEmpty()) {
          assertEquals(before, shop.rows(), story + " as " + form);
          // A COMMIT ends its transaction even if it fails.
          assertEquals(form == Form.ONE_QUERY ? 'E' : 'I', shop.far.status);
          shop.far.run("ROLLBACK");
        }
      }
    }
    return errors.values().stream().allMatch(error::equals)
        ? ""
        : "\n" + story + " gives " + errors;
  }

  @Test
  void itHoldsForAReadOutsideAnyTransaction() throws Exception {
    List<List<String>> saves = List.of(List.of(SAVE), List.of("BEGIN", SAVE, "COMMIT"));
    List<Callable<Object>> checks = new ArrayList<>();
    for (Form form : Form.values()) {
      checks.add(
          () -> {
            try (Shop shop = new Shop()) {
              for (List<String> save : saves) {
                shop.readStaleAlone(ROW, ADD, form);
                assertEquals("40001", shop.errorsOf(save, form), save + " as " + form);
                shop.far.run("ROLLBACK");
                assertEquals("10", fronted.direct(shop.sql(TOTAL)));
                assertTrue(RawClient.valuesIn(shop.far.run(shop.sql(ROW))).contains("10"));
                assertEquals("", shop.errorsOf(save, form), "the retry of " + save + " as " + form);
              }
            }
            return form;
          });
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Object> check : threads.invokeAll(checks)) {
        check.get();
      }
    }
  }

  @Test
  void itHoldsForTheFirstReadAfterAToken() throws Exception {
    try (Shop shop = new Shop();
        RawClient other = far()) {
      shop.readStale(
          ROW,
          ADD,
          List.of(),
          read -> {
            other.run(shop.sql(LINES));
            String token = RawClient.valuesIn(other.run("SHOW tidemark.token"));
            assertEquals("", shop.errorsOf("SELECT tidemark.use_token('" + token + "')"));
            return shop.far.run(read);
          });
      assertEquals("40001", shop.errorsOf(SAVE));
    }
  }

  @Test
  void itHoldsLongAfterARepeatedCallAndManyOtherReads() throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStale(
          TOTAL,
          ADD,
          List.of(),
          read -> {
            shop.far.exchange(
                FramedMessage.about('C', 'S', "total"),
                RawClient.parse("total", read.replace("= 1", "= $1")),
                FramedMessage.SYNC);
            List<String> last = List.of();
            for (String id : List.of("2", "2", "2", "1")) {
              last =
                  shop.far.exchange(
                      RawClient.bind("", "total", id), FramedMessage.EXECUTE, FramedMessage.SYNC);
            }
            return last;
          });
      for (int i = 0; i < 10; i++) {
        shop.far.run(shop.sql("SELECT 1 FROM @_line;".repeat(2_000)));
      }
      Thread.sleep(2_500);
      assertEquals("40001", shop.errorsOf(SAVE));
    }
  }

  @Test
  void neitherARefusalNorAFreshReadLetsTheStaleValueBack() throws Exception {
    String putBack = "UPDATE @ SET total = 0, note = 'mine' WHERE id = 1";
    try (Shop shop = new Shop()) {
      shop.readStaleAlone(ROW, ADD, Form.QUERIES);
      for (String excuse : List.of("SELECT", "SELECT", "SELECT tidemark.use_token('0')", ROW)) {
        assertEquals("", shop.errorsOf(excuse));
        assertEquals("40001", shop.errorsOf(putBack), "after " + excuse);
      }
      assertEquals("10", fronted.direct(shop.sql(TOTAL)));
      // A client that has been told, and has read once more, means it.
      shop.far.run(shop.sql(ROW));
      assertEquals("", shop.errorsOf(putBack));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "int[]|ARRAY[1, -2]",
        "jsonb|'{\"b\":[1],\"a\":\"x\"}'::jsonb",
        "jsonb|'{\"a\":\"\\u00e9\"}'",
        "real|0.10000000149",
        "inet|'10.0.0.1/32'",
        "int4range|'[1,3]'"
      })
  void norDoesAnotherSpellingOfIt(String typeAndValue) throws Exception {
    List<String> parts = List.of(typeAndValue.split("[|]"));
    String putBack = "UPDATE @_doc SET v = %s WHERE id = 1".formatted(parts.getLast());
    try (Shop shop = new Shop()) {
      readStaleAndAgain(shop, parts.getFirst(), parts.getLast());
      assertEquals("40001", shop.errorsOf(putBack));
      assertEquals("", shop.errorsOf(List.of(DOCUMENT, putBack), Form.QUERIES), "the retry");
    }
  }

  @Test
  void norDoesOneAmongLargeParametersOrInAListOfColumns() {
    sideBySide(
        List.of(
            shop -> {
              readStaleAndAgain(shop, "int", "5");
              List<String> replies =
                  shop.far.exchange(
                      RawClient.parse(
                          "", shop.sql("UPDATE @_doc SET v = $1, body = $2 WHERE id = 1")),
                      RawClient.bind("", "", "5", "x".repeat(300_000)),
                      FramedMessage.EXECUTE,
                      FramedMessage.SYNC);
              assertEquals("40001", errorsIn(replies));
            },
            shop -> {
              readStaleAndAgain(shop, "int", "5");
              assertEquals(
                  "40001", shop.errorsOf("UPDATE @_doc SET (v, body) = (5, '') WHERE id = 1"));
            }));
  }

  @Test
  void aRetryPassesWithAValueThatTheSiteCannotRead() throws Exception {
    String save = "UPDATE @_doc SET v = '10.0.0.%d' WHERE id = 1";
    try (Shop shop = new Shop()) {
      readStaleDocument(shop, "inet", "'10.0.0.1'");
      assertEquals("40001", shop.errorsOf(save.formatted(1)));
      assertEquals("", shop.errorsOf(List.of(DOCUMENT, save.formatted(2)), Form.QUERIES));
    }
  }

  @Test
  void butNotWithTheOneThatWasRefused() throws Exception {
    List<String> again = List.of(DOCUMENT, "UPDATE @_doc SET v = '10.0.0.1/32' WHERE id = 1");
    try (Shop shop = new Shop()) {
      readStaleDocument(shop, "inet", "'10.0.0.1'");
      assertEquals("40001", shop.errorsOf(again.getLast()));
      assertEquals("40001", shop.errorsOf(again, Form.QUERIES), "sent again");
      assertEquals("", shop.errorsOf(again, Form.QUERIES), "it is meant");
    }
  }

  @Test
  void anOffsetFromTheClockIsNoSuchValue() throws Exception {
    String renew = "UPDATE @_doc SET v = now() + interval '30 seconds' WHERE id = 1";
    try (Shop shop = new Shop()) {
      readStaleDocument(shop, "timestamptz", "'2030-01-01'");
      assertEquals("40001", shop.errorsOf(renew));
      assertEquals("", shop.errorsOf(List.of(DOCUMENT, renew), Form.QUERIES), "the retry");
    }
  }

  @KnownBug(failsWith = "respelled ==> expected: <40001> but was: <>")
  void norWithAnotherSpellingOfThat() throws Exception {
    String save = "UPDATE @_doc SET v = '10.0.0.1%s' WHERE id = 1";
    try (Shop shop = new Shop()) {
      readStaleDocument(shop, "inet", "'10.0.0.1'");
      assertEquals("40001", shop.errorsOf(save.formatted("")));
      List<String> again = List.of(DOCUMENT, save.formatted("/32"));
      assertEquals("40001", shop.errorsOf(again, Form.QUERIES), "respelled");
    }
  }

  private static void readStaleAndAgain(Shop shop, String type, String value) throws Exception {
    readStaleDocument(shop, type, value);
    assertEquals("", shop.errorsOf(DOCUMENT + " FOR SHARE"));
  }

  private static void readStaleDocument(Shop shop, String type, String value) throws Exception {
    shop.home.run(shop.sql("CREATE TABLE @_doc (id int PRIMARY KEY, v " + type + ", body text)"));
    shop.learnCatalog();
    shop.reset = "DELETE FROM @_doc; INSERT INTO @_doc VALUES (1, " + value + ")";
    shop.readStaleAlone(DOCUMENT, "UPDATE @_doc SET v = NULL", Form.QUERIES);
  }

  @Test
  void aRefusedSaveFromALongListIsNotFreedByAReadOfSomethingElse() throws Exception {
    String list = "SELECT * FROM @_long ORDER BY id";
    String save = "UPDATE @_long SET n = 5 WHERE id = 5";
    try (Shop shop = new Shop()) {
      shop.home.run(
          shop.sql(
              "CREATE TABLE @_long (id int PRIMARY KEY, n int); INSERT INTO @_long SELECT g, g FROM generate_series(1, 700) g"));
      shop.reset = "UPDATE @_long SET n = id";
      shop.readStaleAlone(list, "UPDATE @_long SET n = n + 10000", Form.QUERIES);
      assertEquals("40001", shop.errorsOf(save));
      assertEquals("", shop.errorsOf(ROW));
      assertEquals("40001", shop.errorsOf(save), "sent again");
      assertEquals("", shop.errorsOf(list));
      assertEquals("", shop.errorsOf("UPDATE @_long SET n = 10006 WHERE id = 5"));
    }
  }

  @Test
  void aChangeInTheEmptyPartOfAnOuterJoinHidesNoStaleValue() throws Exception {
    String list = "SELECT * FROM @ c LEFT JOIN @_bill b ON b.cart = c.id ORDER BY c.id, b.id";
    String save = "UPDATE @_bill SET paid = 0 WHERE id = 1";
    try (Shop shop = new Shop()) {
      shop.home.run(
          shop.sql(
              "CREATE TABLE @_bill (id int PRIMARY KEY, cart int, paid int); INSERT INTO @_bill VALUES (1, 2, 0), (2, 2, 0)"));
      shop.reset += "; UPDATE @_bill SET paid = 0";
      shop.readStaleAlone(list, ADD + "; UPDATE @_bill SET paid = 7 WHERE id = 1", Form.QUERIES);
      assertEquals("40001", shop.errorsOf(save));
      assertEquals("", shop.errorsOf(ROW));
      assertEquals("40001", shop.errorsOf(save), "sent again");
    }
  }

  @Test
  void aLaterRequestOnTheConnectionIsNotBlamed() throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStaleAlone(ROW, ADD, Form.QUERIES);
      for (String write :
          List.of(
              "UPDATE @ SET total = 0 WHERE id = 2",
              "UPDATE @ SET total = 0 WHERE owner = 'o3'",
              "INSERT INTO @ (id, total) VALUES (7, 0)",
              "UPDATE @ SET total = total + 1, updated_at = '%s' WHERE id = 1"
                  .formatted(fronted.direct("SELECT now()::text")),
              "UPDATE @ SET total = 1, version = 2 WHERE id = 1 AND version = 1",
              "VACUUM @",
              "BEGIN",
              ROW + " FOR UPDATE",
              "UPDATE @ SET total = 12 WHERE id = 1",
              "COMMIT")) {
        assertEquals("", shop.errorsOf(write), write);
      }
    }
  }

  @Test
  void anotherConnectionOfThePoolCannotPutTheStaleValueBack() throws Exception {
    String save = "UPDATE @ SET total = %d, note = 'mine' WHERE id = 1";
    for (int pauseMillis : List.of(0, 1_000)) {
      try (Shop shop = new Shop();
          RawClient other = far()) {
        shop.readStaleAlone(ROW, ADD, pauseMillis == 0 ? Form.QUERIES : Form.PREPARED);
        Thread.sleep(pauseMillis);
        for (int sent = 0; sent < 2; sent++) {
          assertEquals("40001", errorsIn(other.run(shop.sql(save.formatted(0)))));
        }
        assertEquals("", errorsIn(other.run(shop.sql(save.formatted(11)))));
      }
    }
  }

  @Test
  void aRowsOnlyWriterIsNotRefusedForThoseWhoWatchIt() throws Exception {
    try (Shop shop = new Shop();
        RawClient writer = far()) {
      String read = shop.prepare(ROW, Form.QUERIES);
      for (int turn = 1; turn <= 6; turn++) {
        String save = "UPDATE @ SET total = %d, note = 'mine' WHERE id = 1".formatted(turn % 2);
        writer.send(RawClient.query(shop.sql(save)));
        shop.far.run(read);
        assertEquals("", errorsIn(writer.until("Z")));
      }
    }
  }

  @KnownBug(failsWith = "expected: <40001> but was: <>")
  void norCanItWriteWhatWasComputedFromThat() throws Exception {
    try (Shop shop = new Shop();
        RawClient other = far()) {
      shop.readStaleAlone(ROW, ADD, Form.QUERIES);
      assertEquals("40001", errorsIn(other.run(shop.sql(SAVE))));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE @ SET total = 1 WHERE id = 9", "SELECT @_set(9, 1)"})
  void itHoldsForARowThatAListHasLacked(String write) throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStaleAlone("SELECT * FROM @ ORDER BY id", ADD_ROW, Form.QUERIES);
      assertEquals("40001", shop.errorsOf(write));
    }
  }

  @KnownBug(failsWith = "expected: <> but was: <40001>")
  void butAFunctionThatOnlyInsertsNeedsNoFreshList() throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStaleAlone(LINES, ADD_LINE, Form.QUERIES);
      assertEquals("", shop.errorsOf("SELECT @_log(8)"));
    }
  }

  @KnownBug(failsWith = "expected: <40001> but was: <>")
  void itHoldsForWhatWasComputedFromTheFirstOfTwoCopies() throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStaleAlone(ROW, ADD, Form.QUERIES);
      shop.far.run(shop.sql(ROW + " FOR SHARE"));
      assertEquals("40001", shop.errorsOf(SAVE));
    }
  }

  @KnownBug(failsWith = "expected: <40001> but was: <>")
  void itHoldsForAStampThatServesAsAClaim() throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStale(ROW, CLAIM, Form.QUERIES);
      assertEquals("40001", errorsIn(shop.finish(List.of(CLAIM), Form.QUERIES)));
    }
  }

  @Test
  void aSessionsOwnLaterCommitIsNoneThatItMissed() throws Exception {
    try (Shop shop = new Shop()) {
      // On a busy machine the commit can overtake the second look.
      Eventually.expect(
          "both writes to be let through",
          () -> {
            shop.far.run(shop.prepare(ROW, Form.QUERIES));
            return shop.isLocal()
                && shop.errorsOf("UPDATE @ SET total = total + 1 WHERE id = 1").isEmpty()
                && shop.errorsOf("UPDATE @ SET note = 'seen' WHERE id = 1").isEmpty();
          });
    }
  }

  @Test
  void itHoldsForAPartitionThatIsDetachedAfterTheRead() throws Exception {
    try (Shop shop = new Shop()) {
      shop.home.run(
          shop.sql(
              """
              CREATE TABLE @_whole (id int PRIMARY KEY, total int) PARTITION BY RANGE (id);
              CREATE TABLE @_part PARTITION OF @_whole FOR VALUES FROM (0) TO (9);
              CREATE TABLE @_rest PARTITION OF @_whole DEFAULT;
              INSERT INTO @_whole VALUES (1, 0)"""));
      shop.readStale(
          "SELECT * FROM @_whole", "UPDATE @_whole SET total = total + 10", Form.QUERIES);
      shop.home.run(shop.sql("ALTER TABLE @_whole DETACH PARTITION @_part"));
      shop.awaitLocal(shop.sql("SELECT * FROM @_part, @_whole"), Form.QUERIES);
      assertEquals(
          "40001", errorsIn(shop.finish(List.of("UPDATE @_part SET total = 1"), Form.QUERIES)));
    }
  }

  @Test
  void itHoldsOutsideATransactionForRowsThatCameOrWent() throws Exception {
    String putBack = "UPDATE @ SET total = 0, note = 'mine' WHERE id = 1";
    for (Story story :
        List.of(
            story(MISSING, ADD_ROW, "UPDATE @ SET total = 1 WHERE id = 9"),
            story(
                "SELECT id FROM @ WHERE upper(owner) = 'X'",
                "INSERT INTO @ VALUES (8, 'x')",
                "INSERT INTO @ VALUES (9, 'x')"),
            story(
                "SELECT id FROM @ WHERE upper(owner) = 'X' ORDER BY id LIMIT 1",
                "INSERT INTO @ VALUES (8, 'x')",
                "INSERT INTO @ VALUES (9, 'x')"),
            story("SELECT count(*) FROM @_line", ADD_LINE, "DELETE FROM @_line"),
            story("SELECT * FROM @ WHERE total = 0", ADD, ROW, putBack),
            story(TOTAL, ADD, "SELECT 1 FROM @ WHERE id = 1 AND total >= 0", SAVE))) {
      try (Shop shop = new Shop()) {
        shop.readStaleAlone(story.read, story.change, Form.QUERIES);
        shop.far.run(shop.sql("UPDATE @_lot SET net = 1"));
        assertEquals("40001", shop.errorsOf(story.writes, Form.QUERIES), story.toString());
      }
    }
  }

  @Test
  void itHoldsForPagesCursorsAndReadsThatOnlySeemToBeTheSame() throws Exception {
    String first = "SELECT total FROM @ WHERE owner = 'o1' LIMIT 1";
    String otherPage = "SELECT * FROM @ WHERE id IN (1, 2) ORDER BY id DESC LIMIT 1 FOR SHARE";
    String declare = "DECLARE c NO SCROLL CURSOR WITH HOLD FOR ";
    sideBySide(
        List.of(
            shop -> {
              shop.readStaleAlone(first, ADD, Form.QUERIES);
              assertEquals("40001", shop.errorsOf("SELECT @_set(1, 1)"), first);
            },
            shop -> {
              shop.readStaleAlone(ROW, ADD, Form.QUERIES);
              assertEquals(
                  "40001", shop.errorsOf(List.of(otherPage, SAVE), Form.QUERIES), otherPage);
            },
            shop -> {
              shop.readStale(
                  ROW,
                  ADD,
                  List.of(),
                  read ->
                      Shop.send(
                          shop.far,
                          List.of(declare + read, "FETCH ALL c", "CLOSE c"),
                          Form.QUERIES));
              assertEquals("", shop.errorsOf("UPDATE @ SET total = 1 WHERE id = 2"), declare);
              assertEquals("40001", shop.errorsOf(SAVE), declare);
            }));
  }

  @Test
  void aPollThatShowsAnotherRowExcusesNothing() throws Exception {
    String next = "SELECT * FROM @ WHERE note = '' ORDER BY id LIMIT 1";
    saveAfterTheSameQuery(next, TAKE, "SELECT");
  }

  @Test
  void norDoesAListThatHasLostTheRow() throws Exception {
    saveAfterTheSameQuery("SELECT * FROM @ WHERE note = ''", TAKE, "SELECT");
  }

  @Test
  void norDoesARefusalForOneOfManyLostRowsFreeTheOthers() throws Exception {
    try (Shop shop = new Shop()) {
      shop.reset += "; INSERT INTO @ SELECT g, 'o' || g, 0, 1, '' FROM generate_series(4, 100) g";
      String take = TAKE.replace("id = 1", "id <= 70");
      String poll =
          readStaleAndAgain(shop, "SELECT id, total FROM @ WHERE note = ''", take, "SELECT");
      assertEquals("40001", shop.errorsOf(SAVE));
      List<String> next = List.of(poll, SAVE.replace("id = 1", "id = 2"));
      assertEquals("40001", shop.errorsOf(next, Form.QUERIES), "the second row");
      assertEquals("", shop.errorsOf(next, Form.QUERIES), "its retry");
      assertEquals("", shop.errorsOf(SAVE.replace("id = 1", "id = 71")), "a row that has stayed");
      assertEquals("40001", shop.errorsOf(SAVE.replace("id = 1", "id = 3")), "the third row");
    }
  }

  @KnownBug(failsWith = "the same delete ==> expected: <40001> but was: <>")
  void norDoesAnEmptyPollOfItsKeyFreeARefusedDelete() throws Exception {
    String poll = "SELECT id, total, note FROM @ WHERE id = 1 AND note = ''";
    try (Shop shop = new Shop()) {
      shop.readStaleAlone(poll, TAKE, Form.QUERIES);
      assertEquals("40001", shop.errorsOf(REMOVE));
      assertEquals("40001", shop.errorsOf(List.of(poll, REMOVE), Form.QUERIES), "the same delete");
    }
  }

  @KnownBug(failsWith = "the retry ==> expected: <> but was: <40001>")
  void aRetryThatLocksARowWhichHasLeftAPollPasses() throws Exception {
    List<String> locked =
        List.of("BEGIN", "SELECT id, total FROM @ WHERE id = 1 FOR UPDATE", SAVE, "COMMIT");
    try (Shop shop = new Shop()) {
      shop.readStaleAlone("SELECT id, total FROM @ WHERE note = ''", TAKE, Form.QUERIES);
      shop.errorsOf(locked, Form.QUERIES);
      assertEquals("", shop.errorsOf(locked, Form.QUERIES), "the retry");
    }
  }

  @Test
  void norDoesAnEmptyPollOfItsKeyFreeARefusedSave() throws Exception {
    String poll = "SELECT id, total, note FROM @ WHERE id = 1 AND note = ''";
    String save = "UPDATE @ SET total = 0, note = '' WHERE id = 1";
    try (Shop shop = new Shop()) {
      shop.readStaleAlone(poll, TAKE, Form.QUERIES);
      assertEquals("40001", shop.errorsOf(save));
      assertEquals("40001", shop.errorsOf(List.of(poll, save), Form.QUERIES), "the same save");
      assertEquals("", shop.errorsOf(List.of(poll, save), Form.QUERIES), "it is meant");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {70, 700})
  void norOneThatHasLostManyRows(int lost) throws Exception {
    String take = TAKE.replace("id = 1", "id <= " + lost);
    try (Shop shop = new Shop()) {
      shop.reset += "; INSERT INTO @ SELECT g, 'o' || g, 0, 1, '' FROM generate_series(4, 800) g";
      String poll =
          readStaleAndAgain(shop, "SELECT id, total FROM @ WHERE note = ''", take, "SELECT");
      assertEquals("", shop.errorsOf("UPDATE @ SET total = 1 WHERE id = 800"));
      assertEquals("40001", shop.errorsOf(SAVE));
      assertEquals("", shop.errorsOf(List.of(poll, SAVE), Form.QUERIES), "the retry");
    }
  }

  @Test
  void norDoesSuchAListWithoutKeys() throws Exception {
    saveAfterTheSameQuery("SELECT owner, total FROM @ WHERE note = ''", TAKE, "SELECT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id = 1", "id IN (1, 2)", "id IN (1, 2) ORDER BY id LIMIT 1"})
  void norDoesOneThatSelectsByKeys(String keys) throws Exception {
    saveAfterTheSameQuery("SELECT * FROM @ WHERE note = '' AND " + keys, TAKE, "SELECT");
  }

  @Test
  void norDoesItExcuseAWriteThatNamesTheRowByAnotherColumn() throws Exception {
    try (Shop shop = new Shop()) {
      readStaleAndAgain(shop, "SELECT * FROM @ WHERE note = ''", TAKE, "SELECT");
      assertEquals("", shop.errorsOf("UPDATE @ SET total = 1 WHERE owner = 'o2'"));
      assertEquals("40001", shop.errorsOf("UPDATE @ SET total = 1 WHERE owner = 'o1'"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT owner, total FROM @ WHERE note = '' ORDER BY id LIMIT 1",
        "SELECT * FROM @ WHERE id = (SELECT min(id) FROM @ WHERE note = '')"
      })
  void norDoesAPollWhoseRowsTheSiteCannotTellApart(String poll) throws Exception {
    String save = "UPDATE @ SET total = 1 WHERE owner = 'o%d'";
    try (Shop shop = new Shop()) {
      String sent = readStaleAndAgain(shop, poll, TAKE, "SELECT");
      assertEquals("", shop.errorsOf(save.formatted(2)));
      assertEquals("40001", shop.errorsOf(save.formatted(1)));
      assertEquals("", shop.errorsOf(List.of(sent, save.formatted(1)), Form.QUERIES), "the retry");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "note = '' ORDER BY owner",
        "total < 5 ORDER BY owner",
        "note = '' AND owner = 'o1'"
      })
  void norIfThePollSortsOrSelectsByThatColumn(String conditions) throws Exception {
    saveByOwnerAfterPollsOf(conditions);
  }

  @KnownBug(failsWith = "the save ==> expected: <40001> but was: <>")
  void norIfThatIsItsOnlyEquality() throws Exception {
    saveByOwnerAfterPollsOf("total < 5 AND owner = 'o1'");
  }

  private static void saveByOwnerAfterPollsOf(String conditions) throws Exception {
    try (Shop shop = new Shop()) {
      readStaleAndAgain(shop, "SELECT * FROM @ WHERE " + conditions, TAKE, "SELECT");
      assertEquals("40001", shop.errorsOf("UPDATE @ SET total = 1 WHERE owner = 'o1'"), "the save");
    }
  }

  @Test
  void norDoesItAfterOneRefusal() throws Exception {
    try (Shop shop = new Shop()) {
      String poll = readStaleAndAgain(shop, "SELECT * FROM @ WHERE note = ''", TAKE, "SELECT");
      assertEquals("40001", shop.errorsOf(SAVE));
      assertEquals("40001", shop.errorsOf(List.of(poll, SAVE), Form.QUERIES), "sent again");
      assertEquals("", shop.errorsOf(List.of(poll, SAVE), Form.QUERIES), "it is meant");
    }
  }

  @KnownBug(failsWith = "once it is summed up ==> expected: <40001> but was: <>")
  void norDoesItOnceManyStaleReadsHaveFollowed() throws Exception {
    // Nothing shows when they are summed up, so each try leaves more time for that.
    for (int seconds : List.of(0, 10, 60)) {
      try (Shop shop = new Shop()) {
        readStaleAndAgain(shop, "SELECT * FROM @ WHERE note = ''", TAKE, "SELECT");
        shop.reset = "SELECT";
        readManyStale(shop, ONE_OF_MANY);
        Thread.sleep(1_000L * seconds);
        assertEquals("40001", shop.errorsOf(SAVE), "once it is summed up");
      }
    }
  }

  @Test
  void butARetryThatFindsTheRowGoneCanMakeItAgain() throws Exception {
    String read = ROW + " AND owner = 'o1'";
    String insert = "INSERT INTO @ (id, owner) VALUES (1, 'o1')";
    try (Shop shop = new Shop()) {
      shop.readStaleAlone(read, REMOVE, Form.QUERIES);
      assertEquals("40001", shop.errorsOf(insert));
      assertEquals("", shop.errorsOf(List.of(read + " FOR UPDATE", insert), Form.QUERIES));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"total", "id, total"})
  void soCanOneThatSeeksItByAnotherColumn(String columns) throws Exception {
    String read = "SELECT " + columns + " FROM @ WHERE owner = 'o1'";
    String insert = "INSERT INTO @ (id, owner, total) VALUES (1, 'o1', 1)";
    String upsert = insert + " ON CONFLICT (id) DO UPDATE SET total = 1";
    try (Shop shop = new Shop()) {
      shop.readStaleAlone(read, REMOVE, Form.QUERIES);
      assertEquals("40001", shop.errorsOf(upsert));
      assertEquals("", shop.errorsOf(List.of(read + " FOR UPDATE", upsert), Form.QUERIES));
    }
  }

  @Test
  void butAWorkerThatHasPolledAgainCanClaimAndAddJobs() throws Exception {
    try (Shop shop = new Shop()) {
      readStaleAndAgain(shop, "SELECT * FROM @ WHERE note = ''", TAKE, "SELECT");
      String claim =
          "UPDATE @ SET note = 'mine' WHERE id = (SELECT id FROM @ WHERE note = '' LIMIT 1 FOR UPDATE SKIP LOCKED)";
      assertEquals("", shop.errorsOf(claim));
      assertEquals("", shop.errorsOf("INSERT INTO @ (id, total) VALUES (nextval('ids'), 1)"));
    }
  }

  @Test
  void aRetryThatReadsAndWritesInOnePipelinePasses() throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStaleAlone(ROW, ADD, Form.QUERIES);
      assertEquals("40001", shop.errorsOf(List.of(ROW, SAVE), Form.ONE_PIPELINE));
      assertEquals("", shop.errorsOf(List.of(ROW, SAVE), Form.ONE_PIPELINE));
    }
  }

  @KnownBug(failsWith = "the retry ==> expected: <> but was: <40001>")
  void soDoesOneThatLocksAndWritesInOneQuery() throws Exception {
    try (Shop shop = new Shop()) {
      List<String> whole = List.of("BEGIN", ROW + " FOR UPDATE", SAVE, "COMMIT");
      shop.readStaleAlone(ROW, ADD, Form.QUERIES);
      shop.errorsOf(whole, Form.ONE_QUERY);
      shop.far.run("ROLLBACK");
      assertEquals("", shop.errorsOf(whole, Form.ONE_QUERY), "the retry");
    }
  }

  @KnownBug(failsWith = "expected: <> but was: <40001>")
  void aPageThatPostgresShowsAgainExcusesAWrite() throws Exception {
    try (Shop shop = new Shop()) {
      String page = "SELECT * FROM @ ORDER BY id LIMIT 2";
      shop.readStaleAlone(page, ADD, Form.QUERIES);
      assertEquals("", shop.errorsOf(List.of(page + " FOR SHARE", SAVE), Form.QUERIES));
    }
  }

  @Test
  void norDoesTheSameQueryUnderAnotherSetting() throws Exception {
    String own = "SELECT * FROM @ WHERE id = extract(hour from updated_at) + 1";
    saveAfterTheSameQuery(own, ADD, "SET TimeZone = 'Asia/Kathmandu'");
  }

  private static void saveAfterTheSameQuery(String query, String change, String between)
      throws Exception {
    try (Shop shop = new Shop()) {
      readStaleAndAgain(shop, query, change, between);
      assertEquals("40001", shop.errorsOf(SAVE));
    }
  }

  /** Gives the query as it was sent. */
  private static String readStaleAndAgain(Shop shop, String query, String change, String between)
      throws Exception {
    List<String> sent = new ArrayList<>();
    shop.readStale(
        query,
        change,
        List.of(),
        read -> {
          sent.add(read);
          return shop.far.run(read);
        });
    shop.awaitLocal(sent.getLast(), Form.QUERIES);
    assertEquals("", shop.errorsOf(List.of(between, sent.getLast()), Form.QUERIES));
    return sent.getLast();
  }

  @Test
  void aReadOfAnotherSchemasTableExcusesNothing() throws Exception {
    try (Shop shop = new Shop()) {
      String namesake = "SELECT * FROM @_other.@ WHERE id = 1";
      shop.home.run(
          shop.sql("CREATE SCHEMA @_other; CREATE TABLE @_other.@ (LIKE @ INCLUDING ALL)"));
      shop.readStale(
          ROW,
          ADD,
          List.of(),
          read -> {
            List<String> rows = shop.far.run(read);
            shop.far.run(shop.sql(namesake));
            return shop.isLocal() ? rows : List.of();
          });
      assertEquals("40001", shop.errorsOf(SAVE));
    }
  }

  @Test
  void aRefusedWriteIsRefusedAgainUnlessAReadComesFirst() throws Exception {
    sideBySide(
        Stream.of(
                story(TOTAL, ADD, "SELECT @_set(1, 1)"),
                story(TOTAL, ADD, "UPDATE @_view SET total = 0 WHERE id = 1"),
                story(TOTAL, ADD, REMOVE),
                story("SELECT coalesce(total, 0) FROM @ WHERE id = 1", ADD, SAVE))
            .<Visit>map(
                story ->
                    shop -> {
                      shop.readStaleAlone(story.read, story.change, Form.QUERIES);
                      for (int sent = 0; sent < 2; sent++) {
                        assertEquals(
                            "40001", shop.errorsOf(story.writes, Form.QUERIES), story.toString());
                      }
                    })
            .toList());
  }

  private interface Visit {
    void pay(Shop shop) throws Exception;
  }

  private static void sideBySide(List<Visit> visits) {
    List<Executable> outcomes = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Visit visit : visits) {
        Future<Visit> outcome =
            threads.submit(
                () -> {
                  try (Shop shop = new Shop()) {
                    visit.pay(shop);
                  }
                  return visit;
                });
        outcomes.add(outcome::get);
      }
    }
    assertAll(outcomes);
  }

  @Test
  void aRefusedCopyOfTheExtendedProtocolKeepsItsSession() throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStaleAlone(ROW, REMOVE, Form.QUERIES);
      shop.far.send(extended(List.of(shop.sql("COPY @ (id) FROM STDIN")), FramedMessage.SYNC));
      assertEquals("40001", errorsIn(shop.far.until("GZ")));
      assertEquals("", shop.errorsOf(ROW));
    }
  }

  @Test
  void aRefusalForOneOfManyRowsExcusesNoOther() throws Exception {
    try (Shop shop = new Shop()) {
      shop.home.run(
          shop.sql(
              "CREATE TABLE @_many (id int PRIMARY KEY, n int); INSERT INTO @_many SELECT generate_series(1, 600), 0"));
      shop.readStaleAlone(
          "SELECT * FROM @_many ORDER BY id", "UPDATE @_many SET n = n + id", Form.QUERIES);
      for (int id = 1; id < 3; id++) {
        String save = "DELETE FROM @_many WHERE id = " + id;
        assertEquals("40001", shop.errorsOf(save));
        assertEquals(
            "",
            shop.errorsOf(List.of("SELECT * FROM @_many WHERE id = " + id, save), Form.QUERIES));
      }
    }
  }

  @Test
  void aRetryPassesThoughOtherReadsWereInDoubtAtTheRefusal() throws Exception {
    String upsert = UPSERT.formatted(1, "excluded.total");
    try (Shop shop = new Shop()) {
      String sender = fronted.direct("SELECT active_pid FROM pg_replication_slots WHERE active");
      Eventually.expect(
          "a refusal",
          () -> {
            String read = shop.prepare(ROW, Form.QUERIES);
            signal("STOP", sender);
            try {
              shop.home.run(shop.sql(REMOVE));
              // These are more than PostgreSQL is asked about at once.
              shop.far.run((read + ";").repeat(12));
              if (!shop.errorsOf(upsert).equals("40001")) {
                return false;
              }
            } finally {
              signal("CONT", sender);
            }
            assertEquals("", shop.errorsOf(List.of(read, upsert), Form.QUERIES));
            return true;
          });
    }
  }

  @Test
  void itHoldsOutsideATransactionForAFunctionOfWhichTheSiteHasNotHeard() throws Exception {
    callThriceBeforeTheSiteHearsOf("@_new()", "RETURN @_set(1, 1)");
  }

  @Test
  void andForOneThatHasJustBeenChangedToWrite() throws Exception {
    callThriceBeforeTheSiteHearsOf("@_old()", "RETURN @_set(1, 1)");
  }

  @Test
  void andForANewOneThatComputesItsWrite() throws Exception {
    callThriceBeforeTheSiteHearsOf("@_new()", COMPUTED_SAVE);
  }

  @Test
  void andForSuchAOneUnderAnEscapedName() throws Exception {
    callThriceBeforeTheSiteHearsOf("U&\"@\\005Fnew\"()", COMPUTED_SAVE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"U&\"@\\005Fnew\"()", "U&\"@!+00005Fnew\" UESCAPE '!' ()"})
  void evenIfTheSiteHasHeardOfIt(String call) throws Exception {
    try (Shop shop = new Shop()) {
      shop.home.run(shop.sql("CREATE FUNCTION @_new() RETURNS int " + COMPUTED_SAVE));
      shop.learnCatalog();
      shop.readStaleAlone(TOTAL, ADD, Form.QUERIES);
      assertEquals("40001", shop.errorsOf("SELECT " + call));
      assertEquals("10", fronted.direct(shop.sql(TOTAL)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"@_new", "(SELECT 1 WHERE true) s, public.@_new", "U&\"@\\005Fnew\""})
  void andForOneBehindANewView(String relations) throws Exception {
    runBeforeTheSiteHearsOf(
        "CREATE FUNCTION @_new() RETURNS int %s; CREATE VIEW @_new AS SELECT @_new()"
            .formatted(COMPUTED_SAVE),
        "SELECT * FROM " + relations,
        "40001");
  }

  @Test
  void butANewViewThatOnlyReadsCanBeRead() throws Exception {
    runBeforeTheSiteHearsOf(
        "CREATE VIEW @_new AS SELECT @_old(), * FROM @", "SELECT * FROM @_new", "");
  }

  /** One call may be refused by luck. */
  private static void callThriceBeforeTheSiteHearsOf(String call, String body) throws Exception {
    for (int i = 0; i < 3; i++) {
      runBeforeTheSiteHearsOf(
          "CREATE OR REPLACE FUNCTION " + call + " RETURNS int " + body, "SELECT " + call, "40001");
    }
  }

  private static void runBeforeTheSiteHearsOf(String migration, String query, String expected)
      throws Exception {
    String sender = fronted.direct("SELECT active_pid FROM pg_replication_slots WHERE active");
    Eventually.expect(
        "a call while the site still has a catalog",
        () -> {
          try (Shop shop = new Shop()) {
            shop.home.run(shop.sql("CREATE FUNCTION @_old() RETURNS int RETURN 1"));
            shop.learnCatalog();
            shop.readStaleAlone(TOTAL, ADD, Form.QUERIES);
            signal("STOP", sender);
            try {
              assertEquals("", errorsIn(shop.home.run(shop.sql(migration))));
              String errors = shop.errorsOf(query + " WHERE random() < 2");
              if (errors.equals("53000")) {
                return false;
              }
              assertEquals(expected, errors);
              return true;
            } finally {
              signal("CONT", sender);
            }
          }
        });
  }

  @Test
  void aRefusalForOneOfManyOldReadsExcusesNoOther() throws Exception {
    try (Shop shop = new Shop()) {
      readManyStale(shop, ONE_OF_MANY);
      assertEquals("", shop.errorsOf("UPDATE @_many SET n = 1 WHERE id = 100"));
      saveTwoWithRetries(shop);

      // This retry has more reads than a session remembers.
      String save = "UPDATE @_many SET n = 1 WHERE id = 3";
      assertEquals("40001", shop.errorsOf(save));
      String rest = "SELECT n FROM @_many WHERE id = 99;".repeat(70);
      assertEquals("", shop.errorsOf(ONE_OF_MANY.formatted(3) + rest + "SELECT random()"));
      assertEquals("", shop.errorsOf(save));
    }
  }

  @Test
  void norDoesItIfTheirKeysAreNotKnown() throws Exception {
    try (Shop shop = new Shop()) {
      readManyStale(shop, "SELECT n FROM @_many WHERE code = %d;");
      saveTwoWithRetries(shop);
    }
  }

  @Test
  void norIfTheClientThenGoesOnWithoutReading() {
    sideBySide(
        List.of(
            shop -> {
              readManyStale(shop, "SELECT n FROM @_many WHERE code = %d;");
              saveTwoWithoutRetries(shop, List.of());
            },
            shop -> {
              readMegabytesStale(shop);
              saveTwoWithoutRetries(shop, List.of());
            }));
  }

  @Test
  void norIfItReadsOnlySomethingElse() throws Exception {
    try (Shop shop = new Shop()) {
      readMegabytesStale(shop);
      saveTwoWithoutRetries(shop, List.of(LINES));
    }
  }

  @Test
  void butAJobThatReadsItsHugeListAgainFailsOnlyOnce() throws Exception {
    String save = "UPDATE @_many SET n = 11 WHERE id = ";
    try (Shop shop = new Shop()) {
      String list = readMegabytesStale(shop, 3_000, 2);
      assertEquals("40001", shop.errorsOf(save + 1));
      assertEquals("", shop.errorsOf(List.of(list, save + 1, save + 2), Form.QUERIES));
    }
  }

  @Test
  void aReadOfSomethingElseDoesNotFreeTheSameSaveEither() throws Exception {
    String save = "UPDATE @_many SET n = 1 WHERE id = 1";
    try (Shop shop = new Shop()) {
      readMegabytesStale(shop);
      assertEquals("40001", shop.errorsOf(save));
      assertEquals("40001", shop.errorsOf(List.of(LINES, save), Form.QUERIES), "sent again");
    }
  }

  @Test
  void norAnotherIfThousandsOfRowsHadChanged() throws Exception {
    try (Shop shop = new Shop()) {
      readMegabytesStale(shop, 3_000, 3_000);
      saveTwoWithoutRetries(shop, List.of(LINES));
    }
  }

  @KnownBug(failsWith = "the second row ==> expected: <40001> but was: <>")
  void norDoesAReadOfAnotherRowThen() throws Exception {
    try (Shop shop = new Shop()) {
      readMegabytesStale(shop, 3_000, 3_000);
      saveTwoWithoutRetries(shop, List.of("SELECT n FROM @_many WHERE id = 99"));
    }
  }

  @KnownBug(failsWith = "sent again ==> expected: <40001> but was: <>")
  void norDoesThatFreeTheSameSave() throws Exception {
    String save = "UPDATE @_many SET n = 1 WHERE id = 1";
    try (Shop shop = new Shop()) {
      readMegabytesStale(shop);
      assertEquals("40001", shop.errorsOf(save));
      List<String> again = List.of("SELECT n FROM @_many WHERE id = 99", save);
      assertEquals("40001", shop.errorsOf(again, Form.QUERIES), "sent again");
    }
  }

  private static void saveTwoWithoutRetries(Shop shop, List<String> between) throws IOException {
    assertEquals("40001", shop.errorsOf("UPDATE @_many SET n = 1 WHERE id = 1"));
    assertEquals("", shop.errorsOf(between, Form.QUERIES));
    assertEquals("40001", shop.errorsOf("UPDATE @_many SET n = 1 WHERE id = 2"), "the second row");
  }

  /** The answer is too large to be compared. */
  private static void readMegabytesStale(Shop shop) throws Exception {
    readMegabytesStale(shop, 800, 2);
  }

  /** Gives the query as it was sent. */
  private static String readMegabytesStale(Shop shop, int rows, int changed) throws Exception {
    shop.home.run(
        shop.sql(
            "CREATE TABLE @_many (id int PRIMARY KEY, n int, body text); INSERT INTO @_many SELECT g, 0, repeat('x', 1500) FROM generate_series(1, %d) g"
                .formatted(rows)));
    shop.learnCatalog();
    String all = "SELECT * FROM @_many ORDER BY id";
    shop.readStaleAlone(all, "UPDATE @_many SET n = n + 10 WHERE id <= " + changed, Form.QUERIES);
    shop.awaitLocal(shop.sql(all), Form.QUERIES);
    return shop.lastRead;
  }

  private static void saveTwoWithRetries(Shop shop) throws IOException {
    for (int id = 1; id < 3; id++) {
      String save = "UPDATE @_many SET n = 1 WHERE id = " + id;
      assertEquals("40001", shop.errorsOf(save));
      assertEquals(
          "", shop.errorsOf(List.of("SELECT n FROM @_many WHERE id = " + id, save), Form.QUERIES));
    }
  }

  /** Makes more stale reads than a session keeps apart. */
  private static void readManyStale(Shop shop, String ofFirstRows) throws Exception {
    shop.home.run(
        shop.sql(
            "CREATE TABLE @_many (id int PRIMARY KEY, code int, n int); INSERT INTO @_many SELECT g, g, 0 FROM generate_series(1, 100) g"));
    String reads =
        IntStream.range(1, 80)
            .mapToObj(id -> (id < 20 ? ofFirstRows : ONE_OF_MANY).formatted(id))
            .collect(Collectors.joining());
    shop.readStale(
        "SELECT n FROM @_many WHERE id = 80",
        "UPDATE @_many SET n = n + 10 WHERE id <= 80",
        List.of(),
        last -> {
          shop.far.run(shop.sql(reads));
          return shop.far.run(last);
        });
    // They are summed up soon after the log has come, and nothing shows when.
    fronted.awaitLocal(shop.sql("SELECT n FROM @_many WHERE id = 80"));
    Thread.sleep(3_000);
  }

  @Test
  void aLostClaimAndAnInsertAfterAStaleSumAreLeftAlone() throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStaleAlone(
          "SELECT id FROM @ WHERE note = '' ORDER BY id LIMIT 1", TAKE, Form.QUERIES);
      assertEquals(
          "", shop.errorsOf("UPDATE @ SET note = 'mine', owner = 'me' WHERE id = 1 AND note = ''"));
      shop.readStaleAlone("SELECT sum(total) FROM @_line", ADD_LINE, Form.QUERIES);
      assertEquals("", shop.errorsOf("INSERT INTO @_line VALUES (nextval('ids'), 1, 5)"));
    }
  }

  @Test
  void itHoldsForTheReadOfAnEarlierTransaction() throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStale(LINES, "DELETE FROM @_line WHERE id = 2", Form.QUERIES);
      shop.far.run("COMMIT");
      assertEquals("40001", shop.errorsOf("INSERT INTO @_line VALUES (nextval('ids'), 1, 5)"));
    }
  }

  @Test
  void theRetryOfAReadOnlySnapshotSeesTheNextCommit() throws Exception {
    String whole = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; " + TOTAL + "; COMMIT";
    try (Shop shop = new Shop()) {
      shop.readStale(TOTAL, ADD, List.of(), _ -> shop.far.run(shop.sql(whole)));
      assertEquals("40001", shop.errorsOf(SAVE));
      shop.home.run(shop.sql(ADD));
      assertEquals("20", RawClient.valuesIn(shop.far.run(shop.sql(whole))));
      assertEquals("", shop.errorsOf("UPDATE @ SET total = 21 WHERE id = 1"));
    }
  }

  @Test
  void aRefusalOfWhichTheClientDoesNotHearExcusesNothing() throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStaleAlone(ROW, ADD, Form.QUERIES);
      List<String> failing = List.of("SELECT 1 / floor(random())::int", SAVE);
      assertEquals("22012", shop.errorsOf(failing, Form.ONE_PIPELINE));
      assertEquals("40001", shop.errorsOf("UPDATE @ SET note = 'empty' WHERE id = 1"));
    }
  }

  @Test
  void theRetrySeesTheCommitOnAnyConnectionOfItsRole() throws Exception {
    try (Shop shop = new Shop();
        RawClient other = far()) {
      shop.readStale(TOTAL, ADD, Form.QUERIES);
      assertEquals("40001", errorsIn(shop.finish(List.of(SAVE), Form.ONE_QUERY)));
      assertEquals("10", RawClient.valuesIn(other.run(shop.sql("BEGIN; " + TOTAL))));
      assertEquals("", errorsIn(other.run(shop.sql(SAVE + "; COMMIT"))));
    }
  }

  @Test
  void itHoldsForAReadAfterAWriteAndInATransactionThatOnlyAFlushKeepsOpen() throws Exception {
    try (Shop shop = new Shop()) {
      for (String write :
          List.of("UPDATE @_line SET total = 1", "UPDATE @ SET total = 1 WHERE id = 2")) {
        shop.readStale(TOTAL, ADD, List.of("BEGIN", write), read -> shop.far.run(read));
        assertEquals("40001", errorsIn(shop.finish(List.of(SAVE), Form.QUERIES)));
      }

      shop.readStale(TOTAL, ADD, List.of(), shop::readUpToFlush);
      assertEquals(
          "40001",
          errorsIn(shop.far.exchange(extended(List.of(shop.sql(SAVE)), FramedMessage.SYNC))));
      assertEquals('I', shop.far.status);
      assertEquals("10", fronted.direct(shop.sql(TOTAL)));
    }
  }

  @Test
  void itHoldsForATriggerOfWhichTheSiteHasNotHeard() throws Exception {
    try (Shop shop = new Shop()) {
      for (Form form : Form.values()) {
        shop.readStale(TOTAL, ADD + "; " + LATE_TRIGGER, form);
        assertEquals("40001", errorsIn(shop.finish(List.of("UPDATE @_line SET total = 1"), form)));
        assertEquals(form == Form.ONE_QUERY ? 'E' : 'I', shop.far.status);
        shop.far.run("ROLLBACK");
        assertEquals("10", RawClient.valuesIn(shop.far.run(shop.sql(TOTAL))));
      }
      shop.readStale(TOTAL, "DROP TRIGGER late ON @_line; " + LATE_TRIGGER, Form.ONE_PIPELINE);
      assertEquals(
          "", errorsIn(shop.finish(List.of("UPDATE @_line SET total = 1"), Form.ONE_PIPELINE)));
      assertEquals("1", fronted.direct(shop.sql(TOTAL)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE @_line SET total = 1 RETURNING id; COMMIT;",
        "UPDATE @_line SET total = 1; COMMIT; SELECT 1",
        "UPDATE @_line SET total = 1; /* and on */ END AND CHAIN",
        "UPDATE @_line SET total = 1; COMMIT; NOTIFY saved"
      })
  void itHoldsForATriggerThatIsMadeWhileOneQueryWritesAndCommits(String query) throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStale(TOTAL, ADD, Form.QUERIES);
      assertEquals("40001", makeTriggerDuring(shop, RawClient.query(shop.sql(query))).errors);
      assertEquals("10", fronted.direct(shop.sql(TOTAL)));
    }
  }

  @Test
  void itHoldsForATriggerThatIsMadeWhileALoneWriteWaits() throws Exception {
    makeTriggerDuringLone("UPDATE @_line SET total = 1");
  }

  @KnownBug(failsWith = "expected: <40001> but was: <>")
  void andWhileOneWaitsThatTimesItself() throws Exception {
    makeTriggerDuringLone("UPDATE @_line SET total = 1 WHERE statement_timestamp() = now()");
  }

  private static void makeTriggerDuringLone(String query) throws Exception {
    // It is refused before it waits if home happens to doubt the site's catalog.
    Eventually.expect(
        "a write that waits",
        () -> {
          try (Shop shop = new Shop()) {
            shop.learnCatalog();
            shop.readStaleAlone(TOTAL, ADD, Form.QUERIES);
            Overtaken write = makeTriggerDuring(shop, RawClient.query(shop.sql(query)));
            assertEquals("40001", write.errors);
            assertEquals(
                List.of(), write.replies.stream().filter(it -> it.startsWith("C ")).toList());
            assertEquals('I', shop.far.status);
            assertEquals("10", fronted.direct(shop.sql(TOTAL)));
            return write.hasWaited;
          }
        });
  }

  @Test
  void itHoldsForATriggerThatIsMadeWhileAQueryEndsWhatAFlushKeptOpen() throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStale(TOTAL, ADD, List.of(), shop::readUpToFlush);
      FramedMessage write = RawClient.query(shop.sql("UPDATE @_line SET total = 1"));
      assertEquals("40001", makeTriggerDuring(shop, write).errors);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itHoldsForATriggerThatIsMadeWhileTheCommitRunsADeferredOne(boolean isExtended)
      throws Exception {
    FramedMessage[] commit =
        isExtended
            ? extended(List.of("COMMIT"), FramedMessage.SYNC)
            : new FramedMessage[] {RawClient.query("COMMIT")};
    try (Shop shop = new Shop()) {
      shop.home.run(shop.sql(DEFERRED_TRIGGER));
      shop.learnCatalog();
      shop.readStale(TOTAL, ADD, Form.QUERIES);
      shop.far.run(shop.sql("UPDATE @_lot SET net = 1"));
      assertEquals("40001", makeTriggerDuring(shop, commit).errors);
      assertEquals('I', shop.far.status);
    }
  }

  private record Overtaken(boolean hasWaited, String errors, List<String> replies) {}

  private static Overtaken makeTriggerDuring(Shop shop, FramedMessage... messages)
      throws Exception {
    return migrateDuring(shop, LATE_TRIGGER, () -> shop.far.exchange(messages));
  }

  private static Overtaken migrateDuring(Shop shop, String migration, Callable<List<String>> write)
      throws Exception {
    shop.home.run(shop.sql("BEGIN; " + migration));
    FutureTask<List<String>> replies = new FutureTask<>(write);
    Thread.startVirtualThread(replies);
    String waiting =
        "SELECT count(*) FROM pg_locks WHERE NOT granted AND mode = 'RowExclusiveLock'";
    Eventually.expect(
        "the write to wait, or to be refused",
        () -> replies.isDone() || !fronted.direct(waiting).equals("0"));
    boolean hasWaited = !replies.isDone();
    shop.home.run("COMMIT");
    return new Overtaken(hasWaited, errorsIn(replies.get()), replies.get());
  }

  @Test
  void aDeferredTriggerThatLosesNothingActsAsOnADirectConnection() throws Exception {
    try (Shop shop = new Shop()) {
      shop.home.run(shop.sql(DEFERRED_TRIGGER));
      shop.learnCatalog();
      for (Form form : List.of(Form.QUERIES, Form.ONE_QUERY, Form.ONE_PIPELINE)) {
        for (int net = 0; net < 2; net++) {
          shop.readStale(TOTAL, ADD, form);
          List<String> replies = shop.finish(List.of("UPDATE @_lot SET net = " + net), form);
          assertEquals(net == 0 ? "22012" : "", errorsIn(replies), form.name());
          assertEquals('I', shop.far.status);
          assertEquals(
              net == 0 ? "5" : "1", fronted.direct(shop.sql("SELECT max(total) FROM @_line")));
        }
      }
    }
  }

  @Test
  void whatADeferredTriggerWritesIsCheckedOnlyOnceThatHasEnded() throws Exception {
    try (Shop shop = new Shop()) {
      assertEquals("", errorsIn(shop.home.run(shop.sql(DEFERRING_TRIGGER))));
      shop.learnCatalog();
      for (Form form : List.of(Form.QUERIES_AHEAD, Form.ONE_QUERY, Form.ONE_PIPELINE)) {
        shop.readStale(TOTAL, "SELECT", form);
        assertEquals("", errorsIn(shop.finish(List.of("UPDATE @_lot SET net = 1"), form)));
        assertEquals("9", fronted.direct(shop.sql("SELECT max(total) FROM @_line")));
      }
    }
  }

  @Test
  void itHoldsForARowThatComesToMeetTheWritesConditionAgain() throws Exception {
    try (Shop shop = new Shop()) {
      for (Form form : List.of(Form.PREPARED, Form.ONE_QUERY)) {
        shop.readStale(ROW, TAKE, form);
        // This has the second look taken while the row is still another's.
        shop.far.run(shop.sql(SAVE + " AND false; SELECT pg_sleep(0.3)"));
        shop.home.run(shop.sql("UPDATE @ SET note = ''"));
        assertEquals("40001", errorsIn(shop.finish(List.of(SAVE + " AND note = ''"), form)));
        shop.far.run("ROLLBACK");
      }
    }
  }

  @Test
  void aQueryThatGoesOnAfterItsCommitIsAnsweredAsOnADirectConnection() throws Exception {
    try (Shop shop = new Shop()) {
      for (String rest :
          List.of("COMMIT; SELECT 1", "COMMIT AND CHAIN", "END; BEGIN; SELECT nothing FROM @")) {
        shop.readStale(TOTAL, ADD, Form.QUERIES);
        compareWithDirect(shop, "UPDATE @ SET total = total + 1; " + rest);
      }
      shop.far.run("BEGIN; " + shop.prepare(TOTAL, Form.QUERIES));
      compareWithDirect(shop, SAVE + "; COMMIT; SELEC");
    }
  }

  private static void compareWithDirect(Shop shop, String query) throws IOException {
    List<Object> through = List.of(shop.far.run(shop.sql(query)), shop.far.status);
    shop.far.run("ROLLBACK");
    shop.home.run("BEGIN");
    assertEquals(List.of(shop.home.run(shop.sql(query)), shop.home.status), through);
    shop.home.run("ROLLBACK");
  }

  @Test
  void itHoldsForAFunctionThatIsGoneAgainBeforeTheCommit() throws Exception {
    try (Shop shop = new Shop()) {
      String make = "CREATE OR REPLACE FUNCTION @_brief() RETURNS int RETURN @_set(1, 1)";
      shop.readStale(TOTAL, ADD + "; " + make, Form.QUERIES);
      assertEquals("", errorsIn(shop.far.run(shop.sql("SELECT @_brief()"))));
      shop.home.run(shop.sql("DROP FUNCTION @_brief"));
      assertEquals("40001", errorsIn(shop.far.run("COMMIT")));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE @ RENAME TO @_new|SELECT|UPDATE @_new SET total = 1",
        "ALTER TABLE @ RENAME TO @_new; CREATE VIEW @ AS TABLE @_new|SELECT pg_sleep(1)|" + SAVE,
        "ALTER TABLE @ RENAME total TO amount|SELECT pg_sleep(1)|UPDATE @ SET amount = 1"
      })
  void itHoldsForWhatIsRenamedAfterTheRead(String migrationAndWrites) throws Exception {
    List<String> steps = List.of(migrationAndWrites.split("[|]"));
    try (Shop shop = new Shop()) {
      shop.readStale(TOTAL, ADD, Form.QUERIES);
      assertEquals("", errorsIn(shop.home.run(shop.sql(steps.getFirst()))));
      assertEquals("40001", errorsIn(shop.finish(steps.subList(1, 3), Form.QUERIES)));
    }
  }

  @Test
  void itHoldsForAnInsertInsideADefinition() throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStale(TOTAL, ADD, Form.QUERIES);
      String write =
          "CREATE TEMP TABLE made AS WITH one AS (INSERT INTO @_order VALUES (1) RETURNING *) TABLE one";
      assertEquals("40001", errorsIn(shop.finish(List.of(write), Form.QUERIES)));
    }
  }

  @Test
  void itHoldsAfterARollbackToANameWithEscapes() throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStale(TOTAL, ADD, Form.QUERIES);
      List<String> writes = List.of(SAVE, "SAVEPOINT a", "ROLLBACK TO U&\"!0061\" UESCAPE '!'");
      assertEquals("40001", errorsIn(shop.finish(writes, Form.QUERIES)));
    }
  }

  @Test
  void itHoldsForAnOperatorThatWrites() throws Exception {
    overwriteByOperator(SAVE);
  }

  @Test
  void itHoldsForAnOperatorThatComputesItsWrite() throws Exception {
    overwriteByOperator("EXECUTE lower('UP' || 'DATE @ SET total = 1')");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OPERATOR ~~~ (FUNCTION = unread.named, RIGHTARG = int)|SELECT ~~~ 7",
        "CREATE FUNCTION unread.wrap(n int) RETURNS @_order RETURN ROW(unread.computed(n))::@_order;"
            + " CREATE CAST (int AS @_order) WITH FUNCTION unread.wrap|SELECT 7::@_order",
        "CREATE DOMAIN unread.sum AS int CHECK (unread.computed(VALUE) > 0)|SELECT 7::unread.sum",
        "ALTER TABLE @_line ADD CHECK (unread.steady(total) > 0)|UPDATE @_line SET total = 7",
        "CREATE FUNCTION @_saved(@_line) RETURNS int RETURN unread.computed(7)"
            + "|UPDATE @_line l SET total = l.@_saved",
        "CREATE FUNCTION unread.lower(int, int) RETURNS int RETURN unread.named(7); CREATE FUNCTION unread.wrap()"
            + " RETURNS int LANGUAGE sql AS 'SELECT unread.lower(1, 1)'|SELECT unread.wrap()",
        "|SELECT unread.U&\"n!0061med\" UESCAPE '!' (7)",
        "CREATE FUNCTION @_one(n int) RETURNS int RETURN unread.named(n)|SELECT (7).@_one",
        "|SELECT query_to_xml('SELECT @_set(1, 1)', true, true, '')",
        "|CREATE OPERATOR ~~~ (FUNCTION = unread.named, RIGHTARG = int); SELECT ~~~ 7"
      })
  void itHoldsForAWriterThatNoCallNames(String definitionAndWrite) throws Exception {
    List<String> steps = List.of(definitionAndWrite.split("[|]"));
    try (Shop shop = new Shop()) {
      assertEquals("", errorsIn(shop.home.run(shop.sql(UNREAD_WRITERS + steps.getFirst()))));
      try {
        // A session that has run such code reads nothing in the site.
        try (Shop other = new Shop(0)) {
          other.learnCatalog();
        }
        shop.readStale(TOTAL, ADD, Form.QUERIES);
        assertEquals("40001", errorsIn(shop.finish(steps.subList(1, 2), Form.QUERIES)));
      } finally {
        shop.far.run("ROLLBACK; DROP SCHEMA unread CASCADE");
      }
    }
  }

  @Test
  void itHoldsForAFunctionThatIsCalledByItsId() throws Exception {
    try (Shop shop = new Shop()) {
      byte[] one = {0, 0, 0, 1, '1'};
      int id = Integer.parseInt(fronted.direct(shop.sql("SELECT '@_set'::regproc::oid")));
      shop.readStale(TOTAL, ADD, Form.QUERIES);
      shop.far.send(
          FramedMessage.of(
              'F', out -> out.bigEndian(id, 4).bigEndian(2, 4).raw(one).raw(one).bigEndian(0, 2)));
      assertEquals("", errorsIn(shop.far.until("Z")));
      assertEquals("40001", errorsIn(shop.far.run("COMMIT")));
    }
  }

  private static void overwriteByOperator(String statement) throws Exception {
    try (Shop shop = new Shop()) {
      shop.home.run(
          shop.sql(
              "CREATE FUNCTION @_operate(key int, n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN %s; RETURN n; END $$"
                  .formatted(statement)));
      shop.home.run(
          shop.sql("CREATE OPERATOR <~> (FUNCTION = @_operate, LEFTARG = int, RIGHTARG = int)"));
      try {
        // Only the second try is sure to have a catalog with the operator.
        for (Form form : List.of(Form.PREPARED, Form.QUERIES)) {
          shop.readStale(TOTAL, ADD, form);
          assertEquals("40001", errorsIn(shop.finish(List.of("SELECT 1 <~> 1"), form)));
        }
      } finally {
        // This way home knows of it before the next test's transaction begins.
        shop.far.run("ROLLBACK");
        shop.far.run("DROP OPERATOR <~> (int, int)");
      }
    }
  }

  @Test
  void itHoldsForAnInsertThroughAViewAfterHomeHasNamedOtherTables() throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStale(ROW, REMOVE, Form.QUERIES);
      shop.far.run(shop.sql("UPDATE @_line SET total = 1"));
      assertEquals(
          "40001",
          errorsIn(shop.finish(List.of("INSERT INTO @_view VALUES (1, 1)"), Form.ONE_QUERY)));
    }
  }

  @Test
  void aHarmlessCallIsLeftAloneThoughAnotherSessionMakesAFunction() throws Exception {
    // Home doubts every call for a moment whenever the slot lets an older trace be erased.
    String errors = "not tried";
    for (int tries = 0; tries < 8 && !errors.isEmpty(); tries++) {
      try (Shop shop = new Shop()) {
        shop.readStale(TOTAL, ADD, Form.QUERIES);
        shop.far.run(shop.sql("UPDATE @_line SET total = 1"));
        shop.home.run(
            "CREATE FUNCTION pg_temp.beside() RETURNS int RETURN 1; DROP FUNCTION pg_temp.beside");
        errors = errorsIn(shop.finish(List.of("SELECT @_log(8)"), Form.QUERIES));
      }
    }
    assertEquals("", errors);
  }

  @Test
  void itHoldsForARowThatCopyBringsBack() throws Exception {
    try (Shop shop = new Shop()) {
      shop.readStale(ROW, REMOVE, Form.QUERIES);
      shop.far.exchange(
          RawClient.query(shop.sql("COPY @ (id) FROM STDIN")),
          RawClient.copyData("1\n"),
          RawClient.copyDone());
      assertEquals("40001", errorsIn(shop.finish(List.of(), Form.QUERIES)));
    }
  }

  @Test
  void itHoldsForMoreReadsThanASessionKeeps() throws Exception {
    try (Shop shop = new Shop()) {
      List<String> many = List.of("BEGIN", "SELECT 1 FROM @_line;".repeat(2_200));
      shop.readStale(TOTAL, ADD, many, read -> shop.far.run(read));
      assertEquals("40001", errorsIn(shop.finish(List.of(SAVE), Form.QUERIES)));
    }
  }

  @Test
  void aRaceThatADirectConnectionWouldHaveHadTooIsLeftAlone() throws Exception {
    try (Shop shop = new Shop()) {
      // On a busy machine the second look can come so late as to see the other commit.
      Eventually.expect(
          "the race to be let through",
          () -> {
            String read = shop.prepare(TOTAL, Form.QUERIES);
            shop.far.run("BEGIN; " + read);
            boolean isLocal = shop.isLocal();
            Thread.sleep(600);
            shop.home.run(shop.sql(ADD));
            return errorsIn(shop.finish(List.of(SAVE), Form.QUERIES)).isEmpty() && isLocal;
          });
    }
  }

  @Test
  void aShapeThatKeepsFailingWaitsToBeFresh() throws Exception {
    for (String read : List.of(TOTAL, KEPT)) {
      try (Shop shop = new Shop()) {
        String sql = shop.prepare(read, Form.QUERIES);
        int failures = 0;
        for (int turn = 0; turn < 6; turn++) {
          shop.awaitLocal(sql, Form.QUERIES);
          shop.home.run(shop.sql(ADD));
          shop.far.run("BEGIN");
          boolean isStale =
              !RawClient.valuesIn(shop.far.run(sql)).equals(RawClient.valuesIn(shop.home.run(sql)));
          String save = "UPDATE @ SET total = %d WHERE id = 1".formatted(turn + 1);
          assertEquals(isStale ? "40001" : "", errorsIn(shop.finish(List.of(save), Form.QUERIES)));
          failures += isStale ? 1 : 0;
        }
        assertTrue(failures <= 3, failures + " failures after " + read);
      }
    }
  }

  @Test
  void itIsDecidedThoughTheMirrorStandsStill() throws Exception {
    try (Shop losing = new Shop();
        Shop harmless = new Shop()) {
      String sender = fronted.direct("SELECT active_pid FROM pg_replication_slots WHERE active");
      Eventually.expect(
          "both reads to be the site's",
          () -> {
            String stale = losing.prepare(TOTAL, Form.QUERIES);
            String fresh = harmless.prepare(TOTAL, Form.QUERIES);
            signal("STOP", sender);
            try {
              losing.home.run(losing.sql(ADD));
              losing.far.run("BEGIN; " + stale);
              harmless.far.run("BEGIN; " + fresh);
              boolean areLocal = losing.isLocal() && harmless.isLocal();
              assertEquals("", errorsIn(harmless.finish(List.of(SAVE), Form.ONE_QUERY)));
              String error = errorsIn(losing.finish(List.of(SAVE), Form.ONE_PIPELINE));
              assertTrue(!areLocal || error.equals("40001"));
              return areLocal;
            } finally {
              signal("CONT", sender);
            }
          });
      assertEquals("10", fronted.direct(losing.sql(TOTAL)));
    }
  }

  private static void signal(String name, String pid) throws Exception {
    assertEquals(0, new ProcessBuilder("kill", "-" + name, pid).start().waitFor());
  }

  private static RawClient far() throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), "app");
  }

  private static String errorsIn(List<String> replies) {
    return RawClient.valuesIn(replies.stream().filter(line -> line.startsWith("E ")).toList());
  }

  /** The numbers after an equals sign become parameters. */
  private static FramedMessage[] extended(List<String> statements, FramedMessage end) {
    List<FramedMessage> messages = new ArrayList<>();
    for (String sql : statements) {
      List<String> values = new ArrayList<>();
      String text =
          sql.contains("$$")
              ? sql
              : NUMBER
                  .matcher(sql)
                  .replaceAll(
                      number -> {
                        values.add(number.group());
                        return "\\$" + values.size();
                      });
      messages.add(RawClient.parse("", text));
      messages.add(RawClient.bind("", "", values.toArray(String[]::new)));
      messages.add(FramedMessage.EXECUTE);
    }
    messages.add(end);
    return messages.toArray(FramedMessage[]::new);
  }

  private interface Sender {
    List<String> send(String sql) throws IOException;
  }

  /** One story's tables, with a client at home and one in the site. */
  private static final class Shop implements AutoCloseable {
    final RawClient home = new RawClient(fronted.server().port(), "app");
    RawClient far = far();

    private final String table;
    private String reset;
    private int reads;
    private String lastRead = "";

    Shop() throws IOException {
      this(tablesTaken.getAndIncrement());
    }

    Shop(int number) throws IOException {
      table = "cart" + number;
      reset = (hasReactions(number) ? RESET_REACTIONS : "") + RESET;
    }

    String sql(String template) {
      return template.replace("@", table);
    }

    boolean isLocal() {
      return isLocal(far);
    }

    private static boolean isLocal(RawClient client) {
      return !"postgres".equals(client.parameters.get("tidemark.source"));
    }

    String rows() throws IOException {
      return RawClient.valuesIn(
          home.run(sql("SELECT * FROM @ ORDER BY id; SELECT * FROM @_line ORDER BY id")));
    }

    /** Puts the rows back, and gives the read in a shape that has never failed. */
    String prepare(String read, Form form) throws Exception {
      String sql =
          sql(read)
              .replaceFirst("FROM", "FROM" + " ".repeat(++reads))
              .replace("words", "words" + reads);
      assertEquals("", errorsIn(home.run(sql(reset))));
      awaitLocal(sql, form);
      lastRead = sql;
      return sql;
    }

    /** It asks on another connection, since {@link #far} would remember the stale answers. */
    void awaitLocal(String sql, Form form) throws Exception {
      try (RawClient scout = far()) {
        Eventually.expect(
            "the site to answer " + sql,
            () ->
                RawClient.valuesIn(send(scout, List.of(sql), form))
                        .equals(RawClient.valuesIn(home.run(sql)))
                    && isLocal(scout));
      }
    }

    /** Has home look at the catalog, and the site reach what it saw. */
    void learnCatalog() throws Exception {
      assertEquals("", errorsOf("UPDATE tick SET n = n + 1"));
      awaitLocal("SELECT n FROM tick", Form.QUERIES);
    }

    List<String> readUpToFlush(String read) throws IOException {
      far.send(extended(List.of(read), FramedMessage.FLUSH));
      return far.until("CE");
    }

    /** Leaves a transaction open whose read has missed a change. */
    void readStale(String read, String change, Form form) throws Exception {
      // No answer is kept to a Query that has a BEGIN too.
      Form ofRead = read.contains("words") && form == Form.ONE_QUERY ? Form.QUERIES : form;
      readStale(read, change, form, List.of(), sql -> send(far, List.of("BEGIN", sql), ofRead));
    }

    void readStale(String read, String change, List<String> first, Sender reader) throws Exception {
      readStale(read, change, Form.PREPARED, first, reader);
    }

    private void readStale(String read, String change, Form form, List<String> first, Sender reader)
        throws Exception {
      Eventually.expect(
          "a stale answer to " + read,
          () -> {
            String sql = prepare(read, form);
            String old = RawClient.valuesIn(home.run(sql));
            for (String statement : first) {
              far.run(sql(statement));
            }
            assertEquals("", errorsIn(home.run(sql(change))));
            if (RawClient.valuesIn(reader.send(sql)).equals(old)) {
              return true;
            }
            far.exchange(FramedMessage.SYNC, RawClient.query("ROLLBACK"));
            // The session would remember this try's reads.
            far.close();
            far = far();
            awaitLog();
            return false;
          });
    }

    /** Until the site has a try's change, its old rows would pass for those of the next reset. */
    private void awaitLog() throws Exception {
      int tick =
          Integer.parseInt(RawClient.valuesIn(home.run("UPDATE tick SET n = n + 1 RETURNING n")));
      awaitLocal("SELECT n >= " + tick + " FROM tick", Form.QUERIES);
    }

    void readStaleAlone(String read, String change, Form form) throws Exception {
      readStale(read, change, form, List.of(), sql -> send(far, List.of(sql), form));
    }

    String errorsOf(String statement) throws IOException {
      return errorsOf(List.of(statement), Form.QUERIES);
    }

    String errorsOf(List<String> statements, Form form) throws IOException {
      return errorsIn(send(far, statements.stream().map(this::sql).toList(), form));
    }

    List<String> finish(List<String> writes, Form form) throws IOException {
      return send(
          far, Stream.concat(writes.stream().map(this::sql), Stream.of("COMMIT")).toList(), form);
    }

    private static List<String> send(RawClient far, List<String> statements, Form form)
        throws IOException {
      if (form == Form.ONE_QUERY) {
        return far.run(String.join("; ", statements));
      } else if (form == Form.ONE_PIPELINE) {
        return far.exchange(extended(statements, FramedMessage.SYNC));
      } else if (form == Form.QUERIES_AHEAD) {
        return far.exchange(
            statements.stream().map(RawClient::query).toArray(FramedMessage[]::new));
      }
      List<String> replies = new ArrayList<>();
      for (String sql : statements) {
        replies.addAll(
            form.isExtended()
                ? far.exchange(extended(List.of(sql), FramedMessage.SYNC))
                : far.run(sql));
      }
      return replies;
    }

    @Override
    public void close() throws IOException {
      home.close();
      far.close();
    }
  }
}
