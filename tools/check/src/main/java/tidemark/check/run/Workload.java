package tidemark.check.run;

import static tidemark.check.model.Warehouse.AMOUNTS;
import static tidemark.check.model.Warehouse.FILLED_SLOTS;
import static tidemark.check.model.Warehouse.SHELVES;
import static tidemark.check.model.Warehouse.SLOTS;
import static tidemark.check.model.Warehouse.TAGS;
import static tidemark.check.model.Warehouse.ZONES;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;

/**
 * Draws statements. Most fall on a few shelves, slots and tags, so that cached results are read
 * again and written under. The hot slots straddle the last filled one, where ranges are often
 * empty.
 */
final class Workload {
  private static final int HOT_SHELVES = 16;
  private static final int HOT_SLOTS = 8;
  private static final int HOT_TAGS = 16;
  private static final int BULK_SHELVES = 64;
  private static final int SEARCHED_SHELVES = 40;
  private static final int SEARCHED_TAGS = 8;

  /** What a statement is about, so that a read can be aimed at a write. */
  record Spot(int shelf, int slot, int tag) {}

  private final RandomGenerator random;

  Workload(RandomGenerator random) {
    this.random = random;
  }

  /** A spot that is hot in this many cases out of 100. */
  Spot spot(int hotPercent) {
    return random.nextInt(100) < hotPercent
        ? new Spot(
            random.nextInt(HOT_SHELVES) * (SHELVES / HOT_SHELVES),
            FILLED_SLOTS - HOT_SLOTS / 2 + random.nextInt(HOT_SLOTS),
            random.nextInt(HOT_TAGS) * (TAGS / HOT_TAGS))
        : new Spot(random.nextInt(SHELVES), random.nextInt(SLOTS), random.nextInt(TAGS));
  }

  /** Another slot of the same shelf. */
  Spot beside(Spot spot) {
    return new Spot(spot.shelf(), spot.slot() ^ random.nextInt(4), spot.tag());
  }

  Statement query(Spot at) {
    return switch (random.nextInt(12)) {
      case 0, 1, 2 -> Statement.of(Form.POINT, at.shelf(), at.slot());
      case 3, 4 -> Statement.of(Form.RANGE, at.shelf(), at.slot() & ~3, at.slot() | 3);
      case 5 -> Statement.of(Form.FILTER, at.shelf(), AMOUNTS / 5);
      case 6 -> Statement.of(Form.TAGGED, at.tag());
      case 7 -> Statement.of(Form.TOTAL, at.shelf() & ~3, at.shelf() | 3);
      case 8 -> Statement.of(Form.LAST_SLOTS, at.shelf());
      case 9 -> Statement.of(Form.LARGEST, at.shelf());
      case 10 -> Statement.of(Form.ZONE_JOIN, at.shelf() / 4);
      default -> Statement.of(Form.TAG_JOIN, at.tag());
    };
  }

  /** One of a hundred wide queries. Those of one area read the same shelves, at other slots. */
  Statement search(Spot at) {
    int first = at.shelf() - at.shelf() % SEARCHED_SHELVES;
    int last = first + SEARCHED_SHELVES - 1;
    int firstSlot = FILLED_SLOTS - HOT_SLOTS / 2 + 2 * random.nextInt(-1, 3);
    int lastSlot = firstSlot + HOT_SLOTS;
    int tag = at.tag() - at.tag() % (TAGS / HOT_TAGS);
    return switch (random.nextInt(6)) {
      case 0, 1 -> Statement.of(Form.CHEAPEST_SHELVES, first / 4, last / 4, firstSlot, lastSlot);
      case 2, 3 -> Statement.of(Form.FULLEST_SHELVES, first, last, firstSlot, lastSlot);
      case 4 -> Statement.of(Form.DEAREST_ITEMS, first, last);
      default -> Statement.of(Form.FARTHEST_ITEMS, tag, tag + SEARCHED_TAGS - 1);
    };
  }

  /** Changes many rows, each by itself. Two of these often overlap. */
  Statement rewrite() {
    int first = random.nextInt(SHELVES / 2);
    int last = first + random.nextInt(BULK_SHELVES / 4, SHELVES / 2);
    int rise = random.nextInt(1, AMOUNTS);
    long tagsPerShelf = TAGS / SHELVES;
    return switch (random.nextInt(12)) {
      case 0 -> Statement.of(Form.CLEAR, first, last, FILLED_SLOTS - random.nextInt(16));
      case 1, 2 -> Statement.of(Form.ROTATE_TAGS, first, last);
      case 3, 4, 5 ->
          Statement.of(Form.REPRICE_TAGS, first * tagsPerShelf, last * tagsPerShelf, rise);
      case 6, 7 ->
          new Statement(Form.REPRICE_LISTED, LongStream.rangeClosed(first, last).boxed().toList());
      case 8 -> Statement.of(Form.REPRICE, 0, SHELVES - 1, 0, rise);
      default -> Statement.of(Form.REPRICE, first, last, random.nextInt(AMOUNTS / 4), rise);
    };
  }

  Statement change(Spot at) {
    Spot other = spot(60);
    return switch (random.nextInt(14)) {
      case 0, 1, 2 -> put(at, random.nextInt(AMOUNTS));
      case 3 -> Statement.of(Form.INSERT, at.shelf(), at.slot(), at.tag(), random.nextInt(AMOUNTS));
      case 4, 5, 6, 7 -> Statement.of(Form.ADD, at.shelf(), at.slot(), random.nextInt(1, 100));
      case 8 -> Statement.of(Form.RETAG, at.shelf(), at.slot(), at.tag());
      case 9 -> Statement.of(Form.MOVE, at.shelf(), at.slot(), other.shelf(), other.slot());
      case 10 ->
          Statement.of(
              Form.REZONE,
              at.shelf(),
              random.nextBoolean() ? at.shelf() / 4 : random.nextInt(ZONES));
      default -> Statement.of(Form.DELETE, at.shelf(), at.slot());
    };
  }

  Statement put(Spot at, long amount) {
    return Statement.of(Form.PUT, at.shelf(), at.slot(), at.tag(), amount);
  }

  /** Some thousands of rows around the spot: updated, rekeyed, deleted or inserted. */
  List<Statement> bulk(Spot at) {
    int first = Math.clamp(at.shelf() - random.nextInt(BULK_SHELVES), 0, SHELVES - BULK_SHELVES);
    int last = first + BULK_SHELVES - 1;
    Statement fill = Statement.of(Form.FILL, first, last);
    return switch (random.nextInt(10)) {
      case 0, 1, 2, 3 ->
          List.of(
              Statement.of(
                  Form.REPRICE,
                  first,
                  last,
                  random.nextInt(AMOUNTS / 4),
                  random.nextInt(1, AMOUNTS)));
      case 4 -> List.of(Statement.of(Form.ROTATE_TAGS, first, last));
      case 5 ->
          List.of(
              Statement.of(Form.CLEAR, first, last, SLOTS / 2),
              Statement.of(Form.SHIFT, first, last));
      case 6 -> List.of(Statement.of(Form.CLEAR, first, last, 0));
      case 7 -> List.of(Statement.of(Form.CLEAR, first, last, 0), fill);
      default -> List.of(fill);
    };
  }
}
