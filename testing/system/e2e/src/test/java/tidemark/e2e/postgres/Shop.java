package tidemark.e2e.postgres;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster with the tables of the stories about stale saves. Its {@link Visit}s take turns. */
final class Shop implements AutoCloseable {
  static final String TOTAL = "SELECT total FROM cart WHERE id = 1";
  static final String ROW = "SELECT * FROM cart WHERE id = 1";
  static final String ROWS = "SELECT id, total FROM cart WHERE id IN (1, 2) ORDER BY id";
  static final String LINES = "SELECT * FROM cart_line WHERE cart = 1 ORDER BY id";
  static final String MISSING = "SELECT id FROM cart WHERE id = 9";
  static final String POLL = "SELECT * FROM cart WHERE note = ''";

  /** Sites cannot run it, so they keep PostgreSQL's answer. */
  static final String KEPT = "SELECT id, total, to_tsvector('simple', owner) FROM cart ORDER BY id";

  static final String ADD =
      "UPDATE cart SET total = total + 10, version = 2, updated_at = now() WHERE id = 1";
  static final String TAKE = "UPDATE cart SET total = 10, note = 'taken' WHERE id = 1";
  static final String REMOVE = "DELETE FROM cart WHERE id = 1";
  static final String ADD_ROW = "INSERT INTO cart (id, total) VALUES (9, 10)";
  static final String ADD_LINE = "INSERT INTO cart_line VALUES (3, 1, 5)";
  static final String SAVE = "UPDATE cart SET total = 1 WHERE id = 1";
  static final String RAISE = "UPDATE cart SET total = total + 1 WHERE id = 1";
  static final String UPSERT =
      "INSERT INTO cart AS c (id, total) VALUES (%d, 1) ON CONFLICT (id) DO UPDATE SET total = %s";

  private static final String CARTS =
      """
      CREATE SEQUENCE ids START 100;
      CREATE TABLE many (id int PRIMARY KEY, code int, n int, body text);
      CREATE TABLE cart (id int PRIMARY KEY, owner text, total int, version int, note text, updated_at timestamptz);
      CREATE TABLE cart_line (id int PRIMARY KEY, cart int, total int);
      CREATE TABLE cart_lot (id numeric PRIMARY KEY, net int, gross int GENERATED ALWAYS AS (net * 2) STORED);
            CREATE TABLE cart_tag (id int PRIMARY KEY, name text UNIQUE, total int);
      CREATE VIEW cart_ranks AS SELECT id FROM cart ORDER BY total, id;
      CREATE VIEW cart_view AS SELECT id, total FROM cart;
      CREATE FUNCTION cart_set(key int, n int) RETURNS int LANGUAGE plpgsql
        AS $$ BEGIN UPDATE cart SET total = n WHERE id = key; RETURN n; END $$;
      CREATE FUNCTION cart_log(n int) RETURNS void LANGUAGE plpgsql
        AS $$ BEGIN INSERT INTO cart_line VALUES (n, 0, 0); END $$;
      CREATE TABLE cart_order (total int PRIMARY KEY);
      CREATE FUNCTION cart_obey() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN UPDATE cart SET total = NEW.total WHERE id = 1; RETURN NEW; END $$;
      CREATE TRIGGER obey AFTER INSERT ON cart_order FOR EACH ROW EXECUTE FUNCTION cart_obey();
      """;

  /** These have cascades, triggers and routines, most of which write to a cart. */
  private static final String REACTIONS =
      """
      CREATE EXTENSION hstore;
      CREATE EXTENSION pgcrypto;
      CREATE TABLE parent (id int PRIMARY KEY, note text);
      CREATE TABLE child (id int PRIMARY KEY, total int,
        parent int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE);
      CREATE TABLE toy (id int PRIMARY KEY, total int, child int REFERENCES child ON DELETE SET NULL);
      CREATE TABLE bag (owner text, total int);
      ALTER TABLE bag REPLICA IDENTITY FULL;
      CREATE TABLE setting (tenant int DEFAULT 1, name text, total int, PRIMARY KEY (tenant, name));
      CREATE TABLE receipt (id serial, tenant int DEFAULT 1, total int, PRIMARY KEY (tenant, id));
      CREATE TABLE voucher (id text PRIMARY KEY DEFAULT gen_random_uuid(), total int);
      CREATE TABLE sale (total int) PARTITION BY RANGE (total);
      CREATE TABLE small PARTITION OF sale FOR VALUES FROM (0) TO (100);
      CREATE TRIGGER obey AFTER INSERT ON small FOR EACH ROW EXECUTE FUNCTION cart_obey();
      CREATE VIEW sales AS TABLE sale;
      CREATE VIEW saving AS SELECT cart_set(1, 1);
      CREATE FUNCTION look() RETURNS int RETURN (TABLE saving);
      CREATE FUNCTION reverse(bag) RETURNS int RETURN cart_set(1, 1);
      CREATE FUNCTION steady_save() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN cart_set(1, 1); END';
      CREATE TABLE ticket (id int DEFAULT cart_set(1, 1));
      CREATE TABLE item (id int PRIMARY KEY, total int, gross int, note text, version int, seen timestamptz);
      CREATE FUNCTION count_item() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE cart SET total = total + NEW.total - OLD.total WHERE id = NEW.id;
        INSERT INTO receipt (total) VALUES (NEW.total);
        PERFORM cart_log(nextval('ids')::int);
        NEW.version := OLD.version + 1; NEW.seen = now(); RETURN NEW; END $$;
      CREATE TRIGGER count BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION count_item();
      CREATE FUNCTION copy_gross() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN NEW.total := NEW.gross; RETURN NEW; END $$;
      CREATE TRIGGER copy BEFORE UPDATE OF gross ON item FOR EACH ROW EXECUTE FUNCTION copy_gross();
      CREATE FUNCTION parse_note() RETURNS trigger LANGUAGE plpgsql
        AS $$ DECLARE n int; BEGIN SELECT 1, length(NEW.note) INTO n, NEW.total; RETURN NEW; END $$;
      CREATE TRIGGER parse BEFORE UPDATE OF note ON item FOR EACH ROW EXECUTE FUNCTION parse_note();
      CREATE FUNCTION spare() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN PERFORM cart_set(1, 1); RETURN NULL; END $$;
      CREATE TRIGGER spare BEFORE DELETE ON item FOR EACH ROW EXECUTE FUNCTION spare();
      CREATE FUNCTION compute() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN EXECUTE format('UPDATE %I SET total = 1', 'cart'); RETURN NULL; END $$;
      CREATE TRIGGER compute AFTER INSERT ON toy EXECUTE FUNCTION compute();
      CREATE TABLE event (kind int);
      CREATE TABLE tagged (id int PRIMARY KEY, tags hstore);
      CREATE FUNCTION branch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF NEW.kind = 1 THEN UPDATE cart SET total = NEW.kind WHERE id = 1;
        ELSIF NEW.kind = 2 THEN DELETE FROM cart_line WHERE cart = 1;
        ELSIF NEW.kind = 3 THEN INSERT INTO bag VALUES ('o1', 1);
        ELSIF NEW.kind = 4 THEN UPDATE child SET total = total + 1;
        END IF; RETURN NULL; END $$;
      CREATE TRIGGER branch AFTER INSERT ON event FOR EACH ROW EXECUTE FUNCTION branch();
      CREATE FUNCTION swap() RETURNS trigger LANGUAGE plpgsql
        AS $$ DECLARE other record; BEGIN other := NEW; other.total := 1; RETURN other; END $$;
      CREATE TRIGGER swap BEFORE UPDATE OF name ON setting FOR EACH ROW EXECUTE FUNCTION swap();
      CREATE TRIGGER late AFTER UPDATE ON setting FOR EACH ROW EXECUTE FUNCTION swap();
      CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN RETURN CASE WHEN TG_OP = 'DELETE' THEN OLD ELSE coalesce(NEW, OLD) END; END $$;
      CREATE TRIGGER pass BEFORE UPDATE ON setting FOR EACH ROW EXECUTE FUNCTION pass();
      CREATE TABLE shelf (id int PRIMARY KEY, total int) PARTITION BY RANGE (id);
      CREATE TABLE low PARTITION OF shelf (FOREIGN KEY (id) REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE) DEFAULT;
      CREATE TABLE stub (id int DEFAULT steady_save());
      CREATE FUNCTION cart_total(cart_line) RETURNS int STABLE LANGUAGE sql AS 'SELECT total FROM cart WHERE id = $1.cart';
      """;

  static final String RESET =
      """
      DELETE FROM many; DELETE FROM receipt; DELETE FROM voucher; DELETE FROM cart_order;
      DELETE FROM parent; DELETE FROM toy; DELETE FROM bag; DELETE FROM setting;
      INSERT INTO item VALUES (1, 0, 0, '', 0) ON CONFLICT DO NOTHING;
      INSERT INTO parent VALUES (1), (2);
      INSERT INTO child VALUES (1, 0, 1), (2, 0, 2);
      INSERT INTO toy VALUES (1, 0, 2);
      INSERT INTO shelf VALUES (1, 0);
      DELETE FROM tagged; INSERT INTO tagged VALUES (1, 'n=>5');
      INSERT INTO bag VALUES ('o1', 0);
      INSERT INTO setting VALUES (1, 'a', 0);
      INSERT INTO receipt (total) VALUES (0);
      INSERT INTO voucher (total) VALUES (0);
            DELETE FROM cart; DELETE FROM cart_line; DELETE FROM cart_lot;
      INSERT INTO cart_lot VALUES (1, 0);
      INSERT INTO cart SELECT g, 'o' || g, 0, 1, '', '2020-01-01' FROM generate_series(1, 3) g;
      INSERT INTO cart_line VALUES (1, 1, 5), (2, 1, 5)""";

  private static final int ROLES_AT_ONCE = 50;

  final Fronted fronted;
  private int roles;

  Shop(Path dir, int roundTripMillis) throws Exception {
    fronted = Fronted.start(dir, roundTripMillis, 16, CARTS + REACTIONS);
    fronted.trustEveryone();
  }

  /** Puts the rows back, runs some more statements at home, and connects. */
  Visit visit(String... preparations) throws Exception {
    Visit visit = new Visit(fronted, newRole());
    visit.atHome(RESET);
    for (String sql : preparations) {
      visit.atHome(sql);
    }
    return visit;
  }

  /**
   * A role's connections to one cache answer for each other's reads, so no two visits share one.
   */
  String newRole() throws SQLException {
    if (roles % ROLES_AT_ONCE == 0) {
      fronted.direct(
          IntStream.range(roles, roles + ROLES_AT_ONCE)
              .mapToObj(number -> "CREATE ROLE clerk" + number + " LOGIN IN ROLE app;")
              .collect(Collectors.joining()));
    }
    return "clerk" + roles++;
  }

  /** Undoes every migration. */
  void rebuild() throws SQLException {
    fronted.direct(
        "SET ROLE app; DROP SCHEMA public CASCADE; CREATE SCHEMA public;" + CARTS + REACTIONS);
  }

  @Override
  public void close() throws IOException {
    fronted.close();
  }
}
