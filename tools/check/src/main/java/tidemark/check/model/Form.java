package tidemark.check.model;

import java.util.List;

/**
 * The statements that the check sends. Every value is a bigint, and every query has a total order,
 * so that an answer is just a list of lists of numbers. {@link Warehouse} says what each means.
 */
public enum Form {
  POINT("SELECT tag, amount FROM check_items WHERE shelf = $1 AND slot = $2"),
  RANGE(
      "SELECT slot, tag, amount FROM check_items WHERE shelf = $1 AND slot BETWEEN $2 AND $3 ORDER BY slot"),
  FILTER("SELECT slot FROM check_items WHERE shelf = $1 AND amount < $2 ORDER BY slot"),
  TAGGED("SELECT shelf, slot, amount FROM check_items WHERE tag = $1 ORDER BY shelf, slot"),
  /** The cast matters: before a result of unbounded size, pgjdbc ends its pipeline with a Sync. */
  TOTAL(
      "SELECT count(*), coalesce(sum(amount), 0)::bigint FROM check_items WHERE shelf BETWEEN $1 AND $2"),
  /** A top-N that an index gives, so that the scan stops early. */
  LAST_SLOTS("SELECT slot, tag FROM check_items WHERE shelf = $1 ORDER BY slot DESC LIMIT 3"),
  LARGEST(
      "SELECT slot, amount FROM check_items WHERE shelf = $1 ORDER BY amount DESC, slot LIMIT 3"),
  ZONE_JOIN(
      "SELECT s.id, count(*), min(i.amount) FROM check_shelves s JOIN check_items i ON i.shelf = s.id WHERE s.zone = $1 GROUP BY s.id ORDER BY 3, 1 LIMIT 3"),
  TAG_JOIN(
      "SELECT i.shelf, i.slot, s.zone FROM check_items i LEFT JOIN check_shelves s ON s.id = i.shelf WHERE i.tag = $1 ORDER BY 1, 2"),
  /** This and the next three are wide enough for a cache to patch their results. */
  CHEAPEST_SHELVES(
      "SELECT s.id, count(*), min(i.amount) FROM check_shelves s JOIN check_items i ON i.shelf = s.id WHERE s.zone BETWEEN $1 AND $2 AND i.slot BETWEEN $3 AND $4 GROUP BY s.id HAVING count(*) > 1 ORDER BY 3, 1 LIMIT 3"),
  FULLEST_SHELVES(
      "SELECT s.id, s.zone, count(i.slot) FROM check_shelves s LEFT JOIN check_items i ON i.shelf = s.id AND i.slot BETWEEN $3 AND $4 WHERE s.id BETWEEN $1 AND $2 GROUP BY s.id ORDER BY 3 DESC, 1 LIMIT 3 OFFSET 1"),
  DEAREST_ITEMS(
      "SELECT shelf, slot, amount FROM check_items WHERE shelf BETWEEN $1 AND $2 ORDER BY amount DESC, shelf, slot LIMIT 3"),
  FARTHEST_ITEMS(
      "SELECT i.shelf, i.slot, s.zone FROM check_items i JOIN check_shelves s ON s.id = i.shelf WHERE i.tag BETWEEN $1 AND $2 ORDER BY 3 DESC, 1, 2 LIMIT 3"),
  EVERYTHING("SELECT shelf, slot, tag, amount FROM check_items ORDER BY shelf, slot"),
  /** Takes any number of arguments. */
  RECEIPTS("SELECT id, times FROM check_receipts WHERE id IN ($*) ORDER BY id"),
  ALL_RECEIPTS("SELECT id, times FROM check_receipts ORDER BY id"),
  /** Follows each read of a pipeline, since the driver shows only the last one's status. */
  STATUS(
      "SELECT ('0' || current_setting('tidemark.snapshot'))::bigint, CASE current_setting('tidemark.source') WHEN 'node' THEN 0 WHEN 'site' THEN 1 WHEN 'home' THEN 2 ELSE 3 END"),

  /** Part of every transaction that writes: it shows whether, and how often, that was applied. */
  SIGN(
      "INSERT INTO check_receipts VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET times = check_receipts.times + 1"),
  BUILD_SHELVES("INSERT INTO check_shelves SELECT n, n / 4 FROM generate_series(0, 399) n"),
  REZONE("UPDATE check_shelves SET zone = $2 WHERE id = $1"),
  INSERT("INSERT INTO check_items VALUES ($1, $2, $3, $4)"),
  PUT(
      "INSERT INTO check_items VALUES ($1, $2, $3, $4) ON CONFLICT (shelf, slot) DO UPDATE SET tag = excluded.tag, amount = excluded.amount"),
  ADD("UPDATE check_items SET amount = amount + $3 WHERE shelf = $1 AND slot = $2"),
  RETAG("UPDATE check_items SET tag = $3 WHERE shelf = $1 AND slot = $2"),
  MOVE("UPDATE check_items SET shelf = $3, slot = $4 WHERE shelf = $1 AND slot = $2"),
  DELETE("DELETE FROM check_items WHERE shelf = $1 AND slot = $2"),

  FILL(
      "INSERT INTO check_items SELECT n / 48, n % 48, n % 2000, n * 37 % 1000 FROM generate_series($1 * 48, $2 * 48 + 47) n ON CONFLICT DO NOTHING"),
  /** Moves rows into and out of other queries' filters, and out of its own. */
  REPRICE(
      "UPDATE check_items SET amount = (amount + $4) % 1000 WHERE shelf BETWEEN $1 AND $2 AND amount >= $3"),
  /** Takes any number of shelves. The database shares out a long list among its threads. */
  REPRICE_LISTED("UPDATE check_items SET amount = (amount + 7) % 1000 WHERE shelf IN ($*)"),
  REPRICE_TAGS("UPDATE check_items SET amount = (amount + $3) % 1000 WHERE tag BETWEEN $1 AND $2"),
  ROTATE_TAGS("UPDATE check_items SET tag = (tag + 1) % 2000 WHERE shelf BETWEEN $1 AND $2"),
  SHIFT("UPDATE check_items SET slot = slot + 64 WHERE shelf BETWEEN $1 AND $2 AND slot < 64"),
  CLEAR("DELETE FROM check_items WHERE shelf BETWEEN $1 AND $2 AND slot >= $3"),

  /** Changes plans and the catalog under running clients, and no answer. */
  CREATE_INDEX("CREATE INDEX IF NOT EXISTS check_by_amount ON check_items (shelf, amount)"),
  DROP_INDEX("DROP INDEX IF EXISTS check_by_amount");

  /** Makes the tables, empty. */
  public static final List<String> SCHEMA =
      List.of(
          "DROP TABLE IF EXISTS check_items, check_shelves, check_receipts",
          "CREATE TABLE check_receipts (id bigint PRIMARY KEY, times bigint NOT NULL)",
          "CREATE TABLE check_shelves (id bigint PRIMARY KEY, zone bigint NOT NULL)",
          "CREATE INDEX check_by_zone ON check_shelves (zone)",
          "CREATE TABLE check_items (shelf bigint, slot bigint, tag bigint NOT NULL, amount bigint NOT NULL, PRIMARY KEY (shelf, slot))",
          "CREATE INDEX check_by_tag ON check_items (tag)");

  private final String template;

  Form(String template) {
    this.template = template;
  }

  String template() {
    return template;
  }

  public boolean isQuery() {
    return template.startsWith("SELECT");
  }

  public boolean readsReceipts() {
    return this == RECEIPTS || this == ALL_RECEIPTS;
  }

  public boolean isMigration() {
    return this == CREATE_INDEX || this == DROP_INDEX;
  }

  /** Whether it replaces values of one row, which it names by its key. */
  public boolean replacesByKey() {
    return this == REZONE || this == PUT || this == RETAG || this == MOVE || this == DELETE;
  }

  public boolean canBreakKey() {
    return this == INSERT || this == MOVE;
  }
}
