package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.e2e.postgres.Shop.ADD;
import static tidemark.e2e.postgres.Shop.ADD_LINE;
import static tidemark.e2e.postgres.Shop.ADD_ROW;
import static tidemark.e2e.postgres.Shop.KEPT;
import static tidemark.e2e.postgres.Shop.LINES;
import static tidemark.e2e.postgres.Shop.MISSING;
import static tidemark.e2e.postgres.Shop.RAISE;
import static tidemark.e2e.postgres.Shop.REMOVE;
import static tidemark.e2e.postgres.Shop.ROW;
import static tidemark.e2e.postgres.Shop.ROWS;
import static tidemark.e2e.postgres.Shop.SAVE;
import static tidemark.e2e.postgres.Shop.TAKE;
import static tidemark.e2e.postgres.Shop.TOTAL;
import static tidemark.e2e.postgres.Shop.UPSERT;
import static tidemark.e2e.postgres.Visit.firstErrorIn;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Which writes a stale read refuses. In each story a transaction reads in the site, which lacks a
 * commit, and goes on to write. Every story is sent in every form.
 */
class StaleRowsTest extends ShopTest {
  private static final String JOINED =
      "SELECT c.id, c.total, l.id, l.total FROM cart c JOIN cart_line l ON l.cart = c.id WHERE c.owner = 'o1' ORDER BY 3";
  private static final String SUMMED =
      "SELECT c.id, c.total, sum(l.total) FROM cart c JOIN cart_line l ON l.cart = c.id GROUP BY c.id, c.total";
  private static final String ADD_TO_BOTH = "UPDATE cart SET total = total + 10 WHERE id IN (1, 3)";
  private static final String ADD_MANY =
      "INSERT INTO cart_line SELECT g, 1, 5 FROM generate_series(10, 400) g";
  private static final String BY_TOTAL = "SELECT id FROM cart ORDER BY total";
  private static final String STAMP =
      "UPDATE cart SET updated_at = (CASE WHEN id = 1 THEN '%s-01-01 00:00:00+00'::timestamptz ELSE NULL END)::timestamptz WHERE id IN (1)";
  private static final String CLAIM = "UPDATE cart SET updated_at = now() WHERE id = 1";
  private static final String BY_OWNER = "SELECT total FROM cart WHERE owner = 'o1'";
  private static final String CHILD = "SELECT * FROM child WHERE id = 1";
  private static final String ADD_TO_CHILD = "UPDATE child SET total = 10 WHERE id = 1";
  private static final String TOY = "SELECT * FROM toy";
  private static final String ITEM = "SELECT * FROM item";
  private static final String ADD_TO_ITEM = "UPDATE item SET total = total + 10";
  private static final String BAG = "SELECT total FROM bag WHERE owner = 'o1'";
  private static final String REMOVE_PARENT = "DELETE FROM parent WHERE id = 1";
  private static final String SETTING = "SELECT * FROM setting";
  private static final String ADD_TO_SETTING = "UPDATE setting SET total = total + 10";
  private static final String SWAP = "UPDATE cart SET owner = 'o' || 3 - id WHERE id < 3";
  private static final String SAVE_OWNER = "UPDATE cart SET owner = 'o1' WHERE id = 1";
  private static final String OWNERS =
      "SELECT l.id, l.total, c.owner FROM cart_line l JOIN cart c USING (id) ORDER BY l.id";
  private static final String BUMP =
      "UPDATE cart SET total = total + 1, updated_at = %s WHERE id = 1";

  record Story(String read, String change, List<String> writes) {}

  private static Story story(String read, String change, String... writes) {
    return new Story(read, change, List.of(writes));
  }

  @ParameterizedTest
  @MethodSource("changesOfStaleRows")
  void aWriteThatChangesAStaleRowIsRefused(Story story) throws Exception {
    play(story, REFUSED);
  }

  @ParameterizedTest
  @MethodSource("changesOfOtherRows")
  void aWriteThatChangesNoStaleRowCommits(Story story) throws Exception {
    play(story, "");
  }

  @ParameterizedTest
  @MethodSource("additions")
  void addingToANumberOfAStaleRowCommits(Story story) throws Exception {
    play(story, "");
  }

  @ParameterizedTest
  @MethodSource("additionsThatAreNotExempt")
  void anAdditionIsRefusedIfItDoesMoreOrTheReadChoseByItsColumn(Story story) throws Exception {
    play(story, REFUSED);
  }

  /**
   * A role for each form misses the same commit. The first writes while the site still lacks it,
   * and the rest once it has come.
   */
  private void play(Story story, String error) throws Exception {
    List<Form> forms = new ArrayList<>(List.of(Form.values()));
    Collections.rotate(forms, story.toString().length());
    Map<Form, String> roles = new EnumMap<>(Form.class);
    for (Form form : forms) {
      roles.put(form, shop.newRole());
    }
    try (Visit visit = shop.visit()) {
      Map<Form, RawClient> clients = readStale(story, roles, visit);
      String before = visit.rows();
      for (Form form : forms) {
        boolean isLogHeld = form == forms.getFirst();
        Callable<List<String>> write = () -> Visit.finish(clients.get(form), story.writes, form);
        List<String> replies = isLogHeld ? visit.aheadOfLog(write) : write.call();
        String play =
            "%s as %s%s: %s".formatted(story, form, isLogHeld ? " with the log held" : "", replies);
        assertEquals(error, firstErrorIn(replies), play);
        clients.get(form).run("ROLLBACK");
        if (error.isEmpty()) {
          visit.atHome(Shop.RESET + ";" + story.change);
        } else {
          visit.assertNamesTheMissedCommit(replies);
          assertEquals(before, visit.rows(), play);
        }
      }
    }
  }

  private Map<Form, RawClient> readStale(Story story, Map<Form, String> roles, Visit visit)
      throws Exception {
    Map<Form, RawClient> clients = new EnumMap<>(Form.class);
    long token = visit.gate.releaseLog();
    for (Form form : roles.keySet()) {
      visit.warm(roles.get(form), token, form.ofReads(), List.of(story.read));
      clients.put(form, visit.connect(roles.get(form)));
    }
    // The site breaks ties by key, and PostgreSQL by the places that a vacuum has freed.
    List<String> old = visit.rowsAtHome(story.read + (story.read.equals(BY_TOTAL) ? ", id" : ""));
    visit.commitUnseen(story.change);
    for (Form form : roles.keySet()) {
      List<String> replies = form.ofReads().send(clients.get(form), List.of("BEGIN", story.read));
      assertEquals(old, Visit.rowsOf(story.read, replies), "the stale answer to " + story.read);
    }
    shop.fronted.awaitProof("eu");
    return clients;
  }

  static List<Story> changesOfStaleRows() {
    return List.of(
        story(ROW, CLAIM, CLAIM),
        story(TOTAL, ADD, "TRUNCATE cart"),
        story(TOTAL, ADD, "SET LOCAL ROLE app", SAVE),
        story(TOTAL, ADD, "SELECT query_to_xml('SELECT cart_set(1, 1)', true, true, '')"),
        story(ROW, REMOVE, "UPDATE cart_line SET total = 1", "INSERT INTO cart_view VALUES (1, 1)"),
        story(TOY, "UPDATE toy SET total = 1", "DELETE FROM parent"),
        story(
            "SELECT total FROM receipt",
            "DELETE FROM receipt",
            "INSERT INTO receipt (total) VALUES (0)"),
        story(
            "SELECT total FROM voucher",
            "DELETE FROM voucher",
            "INSERT INTO voucher VALUES (DEFAULT, 0)"),
        story(ROW, ADD, "UPDATE cart SET note = 'x' WHERE id = 1"),
        story(TOTAL, ADD, "UPDATE cart SET version = 9 WHERE id = 1"),
        story(BY_TOTAL, ADD, "UPDATE cart SET note = 'x' WHERE id = 1"),
        story(ROW, ADD, STAMP.formatted(2100)),
        story(
            "SELECT * FROM cart c LEFT JOIN cart_line l ON l.cart = c.id WHERE l.id IS NULL ORDER BY 1",
            "INSERT INTO cart_line VALUES (3, 2, 5)",
            "INSERT INTO cart_line VALUES (4, 2, 5)"),
        story("SELECT * FROM cart WHERE updated_at < '2021-01-01' ORDER BY id", CLAIM, CLAIM),
        story("SELECT id FROM cart ORDER BY updated_at, id LIMIT 1", CLAIM, CLAIM),
        story(
            ROW,
            ADD,
            "INSERT INTO cart (id, updated_at) VALUES (1, '2100-01-01') ON CONFLICT (id) DO UPDATE SET updated_at = excluded.updated_at"),
        story(TOTAL, ADD, "UPDATE cart SET total = least(total + 1, 1) WHERE id = 1"),
        story(
            "SELECT * FROM receipt WHERE total = 7",
            "INSERT INTO receipt (total) VALUES (7)",
            "INSERT INTO receipt (total) VALUES (7)"),
        story(
            "SELECT tags AS shown FROM tagged",
            "UPDATE tagged SET tags = 'n=>15'",
            "UPDATE tagged SET tags = tags || 'n=>6'"),
        story(ROW, REMOVE, "UPDATE cart SET id = 1 WHERE id = 2"),
        story(OWNERS, SWAP, SAVE_OWNER),
        story("SELECT id::text, owner FROM cart ORDER BY 1", SWAP, SAVE_OWNER),
        story("SELECT id, lag(total) OVER (ORDER BY id) FROM cart ORDER BY id", ADD, SAVE),
        story(
            "SELECT * FROM (WITH c AS (SELECT id, total FROM cart) SELECT a.id, b.total FROM c a JOIN c b ON a.id = b.id + 2) s",
            ADD,
            SAVE),
        story("SELECT l.cart_total AS shown FROM cart_line l WHERE id = 1", ADD, SAVE),
        story("SELECT c.to_jsonb -> 'total' AS shown FROM cart c WHERE id = 1", ADD, SAVE),
        story(
            "SELECT to_json(CASE WHEN id > 0 THEN l END) AS shown FROM cart_line l WHERE id = 1",
            "UPDATE cart_line SET total = 10",
            "UPDATE cart_line SET total = 6"),
        story("SELECT c.total AS shown FROM cart * c WHERE c.id = 1", ADD, SAVE),
        story(
            "SELECT j.net AS shown FROM (cart JOIN cart_lot USING (id)) j",
            "UPDATE cart_lot SET net = 5",
            "UPDATE cart_lot SET net = 1"),
        story(TOTAL, ADD, "INSERT INTO event VALUES (1)"),
        story(LINES, ADD_LINE, "INSERT INTO event VALUES (2)"),
        story(BAG, "DELETE FROM bag", "INSERT INTO event VALUES (3)"),
        story(SETTING, ADD_TO_SETTING, "UPDATE setting SET name = 'a'"),
        story("SELECT * FROM shelf", "UPDATE shelf SET total = 10", REMOVE_PARENT),
        story(TOTAL, ADD, "INSERT INTO stub DEFAULT VALUES"),
        story(TOTAL, ADD, "INSERT INTO cart_order VALUES (nextval('ids'))"),
        story(TOTAL, ADD, "INSERT INTO sales VALUES (1)"),
        story(TOTAL, ADD, "INSERT INTO ticket DEFAULT VALUES"),
        story(TOTAL, ADD, "SELECT * FROM saving"),
        story(TOTAL, ADD, "SELECT look()"),
        story(TOTAL, ADD, "DELETE FROM item"),
        story(TOTAL, ADD, "SELECT reverse(NULL::bag)"),
        story(TOTAL, ADD, "SELECT steady_save()"),
        story(TOTAL, ADD, "INSERT INTO toy SELECT 5 WHERE false"),
        story(ITEM, ADD_TO_ITEM, "UPDATE item SET gross = 1"),
        story(ITEM, ADD_TO_ITEM, "UPDATE item SET note = 'x'"),
        story(CHILD, ADD_TO_CHILD, REMOVE_PARENT),
        story(TOY, "UPDATE toy SET child = 1", REMOVE_PARENT),
        story(BY_OWNER, REMOVE, "INSERT INTO cart VALUES (1, 'o1', 0)"),
        story(BY_OWNER, REMOVE, "INSERT INTO cart VALUES (1, 'o7', 1)"),
        story("SELECT max(total) FROM cart WHERE id = 1", REMOVE, "INSERT INTO cart VALUES (1)"),
        story(
            "SELECT array_agg(id ORDER BY id) AS shown FROM cart",
            REMOVE,
            "INSERT INTO cart VALUES (1)"),
        story(BAG, "DELETE FROM bag", "INSERT INTO bag VALUES ('o1', 1)"),
        story(
            "SELECT * FROM setting",
            "DELETE FROM setting",
            "INSERT INTO setting (name) VALUES ('a')"),
        story(
            "SELECT * FROM setting",
            "DELETE FROM setting",
            "INSERT INTO setting VALUES (DEFAULT, 'a')"),
        story(TOTAL, ADD, "UPDATE cart SET total = total * 0 + 1 WHERE id = 1"),
        story(ROW, ADD, "UPDATE cart SET updated_at = least(now(), to_timestamp(1)) WHERE id = 1"),
        story(ROW, ADD, "UPDATE cart SET updated_at = NULL WHERE id = 1"),
        story(ROW, ADD, "UPDATE cart SET updated_at = '2020-01-01'::timestamp WHERE id = 1"),
        story(ROW, ADD, "UPDATE cart SET updated_at = coalesce('2020-01-01', now()) WHERE id = 1"),
        story(
            "SELECT id, extract(year FROM updated_at) FROM cart WHERE id = 1",
            ADD,
            STAMP.formatted(2020)),
        story("SELECT id FROM cart_ranks", ADD, SAVE),
        story(ROW, REMOVE, "INSERT INTO cart_view VALUES (1, 1)"),
        story(ROW, REMOVE, "DO $$ BEGIN INSERT INTO cart (id) VALUES (1); END $$"),
        story(
            ROW,
            ADD,
            "INSERT INTO cart (id, updated_at) VALUES (1, '2020-01-01') ON CONFLICT (id) DO UPDATE SET updated_at = excluded.updated_at"),
        story(ROW, ADD, "UPDATE cart SET updated_at = to_timestamp(1577836800) WHERE id = 1"),
        story(TOTAL, ADD, SAVE),
        story(
            ROW,
            ADD,
            "UPDATE \"public\".\"cart\" SET \"note\" = 'x', \"total\" = 1 WHERE (\"public\".\"cart\".\"id\" = 1 AND 1=1)"),
        story(
            ROW,
            ADD,
            "UPDATE cart SET total = CASE WHEN id = 1 THEN 1 ELSE total END WHERE id IN (1, 2)"),
        story(ROW, ADD, "UPDATE cart SET total = coalesce(1, total) WHERE id = 2 OR id = 1"),
        story(
            ROW,
            ADD,
            "UPDATE cart c SET total = v.total + 1 FROM (VALUES (1, 0)) v (id, total) WHERE c.id = v.id"),
        story(ROW, ADD, "UPDATE cart SET (total, note) = (1, '') WHERE id BETWEEN 0 AND 1"),
        story(ROW, ADD, "UPDATE cart SET updated_at = '2020-01-01 00:00:00+00' WHERE id = 1"),
        story(
            ROW,
            ADD,
            "UPDATE cart SET version = version + 5 WHERE id = 1",
            "UPDATE cart SET total = 1 WHERE version = 7"),
        story(TOTAL, ADD, "WITH saved AS (" + SAVE + " RETURNING id) SELECT count(*) FROM saved"),
        story(
            TOTAL,
            ADD,
            "MERGE INTO cart c USING (SELECT 1 AS id) s ON c.id = s.id WHEN MATCHED THEN UPDATE SET total = 1"),
        story(TOTAL, ADD, UPSERT.formatted(1, "excluded.total")),
        story(TOTAL, ADD, REMOVE, "INSERT INTO cart (id, total) VALUES (1, 1)"),
        story(TOTAL, ADD, "UPDATE cart_view SET total = 1 WHERE id = 1"),
        story(TOTAL, ADD, "SELECT cart_set(1, 1)"),
        story(TOTAL, ADD, "DO $$ BEGIN " + SAVE + "; END $$"),
        story(TOTAL, ADD, "SAVEPOINT a", SAVE, "RELEASE a"),
        story(TOTAL, ADD, "SELECT 1 FROM cart WHERE id = 1 FOR UPDATE", SAVE),
        story("SELECT total FROM cart_view WHERE id = 1", ADD, SAVE),
        story("SELECT total + 1 FROM cart WHERE owner = 'o1'", ADD, SAVE),
        story(
            "SELECT a.id, b.total FROM cart a JOIN cart b ON b.id = a.id - 1 WHERE a.id = 2",
            ADD,
            SAVE),
        story("SELECT id FROM cart WHERE total = 0 ORDER BY id LIMIT 1", ADD, SAVE),
        story(ROWS, ADD, SAVE),
        story(JOINED, ADD, SAVE),
        story(KEPT, ADD, SAVE),
        story(MISSING, ADD_ROW, UPSERT.formatted(9, "1")),
        story(
            LINES,
            ADD_LINE,
            "DELETE FROM cart_line WHERE cart = 1",
            "INSERT INTO cart_line VALUES (1, 1, 6), (2, 1, 5)"),
        story(ROW, REMOVE, SAVE, "INSERT INTO cart (id, total) VALUES (1, 1)"),
        story(ROW, REMOVE, "INSERT INTO cart (id, total) SELECT * FROM unnest(ARRAY[1], ARRAY[1])"),
        story(
            "SELECT id, net FROM cart_lot",
            "DELETE FROM cart_lot",
            "INSERT INTO cart_lot VALUES (1, 1)"),
        story(
            "SELECT gross AS shown FROM cart_lot",
            "UPDATE cart_lot SET net = 5",
            "UPDATE cart_lot SET net = 1"),
        story(
            "SELECT id, gross AS shown FROM cart_lot",
            "UPDATE cart_lot SET net = 5",
            "UPDATE cart_lot SET net = 1"),
        story(TOTAL, ADD, "INSERT INTO cart_line VALUES (8, 0, cart_set(1, 1))"),
        // Each new value is one that another row had already.
        story(
            "SELECT owner, total + id FROM cart ORDER BY owner",
            "UPDATE cart SET total = 4 - 2 * id",
            SAVE),
        story(BY_TOTAL, ADD, SAVE),
        story(BY_TOTAL + ", id", ADD, SAVE),
        story(LINES, ADD_MANY, "UPDATE cart_line SET total = 1 WHERE id = 400"),
        story(ROW, ADD, STAMP.formatted(2020)),
        story(
            ROW,
            ADD,
            "UPDATE cart SET updated_at = v.at FROM (SELECT timestamptz '2020-01-01' AS at) v WHERE id = 1"));
  }

  static List<Story> changesOfOtherRows() {
    return List.of(
        story(TOTAL, ADD, "EXPLAIN " + SAVE),
        story(TOTAL, ADD, ROW + " FOR UPDATE", "UPDATE cart SET total = 1 WHERE id = 2"),
        story(LINES, ADD_LINE, "SELECT cart_log(8)"),
        story("SELECT owner FROM cart WHERE id = 1", ADD, SAVE_OWNER),
        story(ROW, TAKE, "UPDATE cart SET note = 'mine' WHERE note = ''"),
        story(TOTAL, ADD, "UPDATE cart SET note = crypt('x', gen_salt('md5')) WHERE id = 2"),
        story(
            TOTAL,
            ADD,
            "UPDATE cart SET note = v.delete FROM (VALUES ('x')) v (delete) WHERE id = 2"),
        story(CHILD, ADD_TO_CHILD, "DELETE FROM parent WHERE id = 2"),
        story(CHILD, ADD_TO_CHILD, "UPDATE parent SET id = 5 WHERE id = 2"),
        story(BAG, "DELETE FROM bag", "INSERT INTO bag VALUES ('o2', 0)"),
        story(TOTAL, ADD, SAVE + " AND total = 0"),
        story(ROW, ADD, "UPDATE cart SET total = 1, version = 2 WHERE id = 1 AND version = 1"),
        story(TOTAL, ADD_TO_BOTH, "UPDATE cart SET total = 1 WHERE id = 3"),
        story(TOTAL, ADD, "UPDATE cart SET total = 1 WHERE id = 1 + 500"),
        story(TOTAL, ADD, "UPDATE cart_line SET total = 1 WHERE id = 1"),
        story(TOTAL, ADD, "INSERT INTO cart (id, total) VALUES (7, 1)"),
        story(ROW, REMOVE, "INSERT INTO cart (id, total) VALUES (nextval('ids'), 1)"),
        story(ROWS, ADD, "UPDATE cart SET total = 1 WHERE id = 2"),
        story(KEPT, ADD, "UPDATE cart SET total = 1 WHERE id = 2"),
        story(SUMMED, ADD_LINE, SAVE),
        story(
            LINES,
            ADD_LINE,
            "UPDATE cart_line SET total = 1 WHERE id = 2",
            "DELETE FROM cart_line WHERE id = 1"),
        story(
            MISSING, ADD_ROW, "INSERT INTO cart (id, total) VALUES (9, 1) ON CONFLICT DO NOTHING"),
        story(
            MISSING,
            ADD_ROW,
            "CREATE FUNCTION pg_temp.attempt() RETURNS void LANGUAGE plpgsql AS $$ BEGIN "
                + ADD_ROW
                + "; EXCEPTION WHEN unique_violation THEN END $$",
            "SELECT pg_temp.attempt()",
            "DROP FUNCTION pg_temp.attempt()"),
        story(TOTAL, ADD, SAVE + " AND version = 1"),
        story(ROW, REMOVE, SAVE),
        story(TOTAL, ADD, "SELECT cart_log(8)"),
        story(OWNERS, "UPDATE cart_line SET total = 6 WHERE id = 1", SAVE_OWNER),
        story(
            "SELECT owner, count(c.id) FROM cart c GROUP BY owner ORDER BY owner",
            "INSERT INTO cart VALUES (8, 'o1'), (9, 'o2')",
            SAVE_OWNER),
        story("SELECT id, total, count(*) OVER () FROM cart ORDER BY id LIMIT 2", ADD_ROW, SAVE),
        story("SELECT count(*) FROM cart_line", ADD_MANY, "DELETE FROM cart_line WHERE id = 1"),
        story(BY_OWNER, ADD, "INSERT INTO cart VALUES (7, 'o7', 0)"),
        story(LINES, ADD_MANY, "UPDATE cart_line SET total = 1 WHERE id = 2"),
        story(JOINED, ADD, "UPDATE cart_line SET total = 1 WHERE id = 1"),
        story(JOINED, ADD_LINE, SAVE));
  }

  static List<Story> additions() {
    return List.of(
        story(TOTAL, ADD, "UPDATE cart SET total = total + CASE WHEN id = 1 THEN 1 ELSE 2 END"),
        story(SETTING, ADD_TO_SETTING, ADD_TO_SETTING),
        story(ITEM, ADD_TO_ITEM, ADD_TO_ITEM),
        story(TOTAL, ADD, "UPDATE cart SET total = total + 1 WHERE id = 1"),
        story(
            ROW,
            ADD,
            "UPDATE cart SET total = COALESCE(cart.total, 0) - 1, updated_at = now() WHERE cart.id = 1"),
        story(ROW, ADD, UPSERT.formatted(1, "c.total + excluded.total")),
        story(ROW, ADD, BUMP.formatted("timezone('utc', CURRENT_TIMESTAMP)")),
        story(TOTAL, ADD, RAISE, RAISE),
        story(KEPT, ADD, RAISE),
        story(TOTAL, ADD, RAISE, "SELECT cart_log(8)"),
        story(TOTAL, ADD, RAISE, "EXPLAIN " + SAVE),
        story(TOTAL, ADD, RAISE, "SELECT v.cart_log FROM (VALUES (random())) v (cart_log)"));
  }

  static List<Story> additionsThatAreNotExempt() {
    return List.of(
        story("SELECT * FROM cart WHERE total < 5 ORDER BY id", ADD, RAISE),
        story("SELECT * FROM cart ORDER BY total, id LIMIT 1", ADD, RAISE),
        story(
            "SELECT * FROM cart WHERE updated_at < '2021-01-01' ORDER BY id",
            ADD,
            BUMP.formatted("now()")),
        story("SELECT * FROM cart ORDER BY updated_at, id LIMIT 1", ADD, BUMP.formatted("now()")),
        story(ROW, ADD, BUMP.formatted("'2020-01-01'")),
        story(ROW, ADD, "UPDATE cart SET total = total + 1, note = 'mine' WHERE id = 1"),
        story(ROW, ADD, "UPDATE cart SET total = version + 1 WHERE id = 1"),
        story(
            ROW,
            ADD,
            "UPDATE cart SET updated_at = timezone('utc', CURRENT_TIMESTAMP) WHERE id = 1"),
        story(TOTAL, ADD, RAISE, SAVE),
        story(TOTAL, ADD, "UPDATE cart SET total = total + cart_set(1, 1) WHERE id = 2"),
        // Only a statement's own words can show that it adds, and a trigger's are not read.
        story(CHILD, ADD_TO_CHILD, "INSERT INTO event VALUES (4)"),
        story(TOTAL, ADD, ADD_TO_ITEM));
  }
}
