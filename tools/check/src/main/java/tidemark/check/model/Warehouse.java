package tidemark.check.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the database should hold, and what each statement should answer, written without any of the
 * product's code. It is immutable, and a change shares the shelves that it leaves alone, so that
 * the judge can keep several possible states at once.
 */
public record Warehouse(List<Integer> zones, List<List<Item>> shelves) {
  public static final int SHELVES = 400;
  public static final int SLOTS = 128;
  public static final int ZONES = SHELVES / 4;
  public static final int TAGS = 2000;
  public static final int AMOUNTS = 1000;
  public static final int FILLED_SLOTS = 48;
  public static final Warehouse EMPTY =
      new Warehouse(List.of(), Collections.nCopies(SHELVES, List.of()));

  private static final int TOP = 3;

  /** By the last column. Sorting is stable, so ties stay in the order of their keys. */
  private static final Comparator<List<Long>> DESCENDING =
      Comparator.comparingLong(row -> -row.getLast());

  /** A row. A shelf's are in the order of their slots. */
  public record Item(int shelf, int slot, int tag, int amount) {}

  /**
   * The state after a statement, and its rows. A change answers with the number of rows changed.
   */
  public record Result(Warehouse state, List<List<Long>> rows) {}

  /** Gives null if the statement would break a primary key. */
  public @Nullable Result run(Statement s) {
    return switch (s.form()) {
      case POINT -> answer(slots(s.arg(1), s.arg(2), s.arg(2)).map(i -> row(i.tag, i.amount)));
      case RANGE ->
          answer(slots(s.arg(1), s.arg(2), s.arg(3)).map(i -> row(i.slot, i.tag, i.amount)));
      case FILTER -> answer(shelf(s.arg(1)).filter(i -> i.amount < s.arg(2)).map(i -> row(i.slot)));
      case TAGGED -> answer(tagged(s.arg(1)).map(i -> row(i.shelf, i.slot, i.amount)));
      case TOTAL ->
          answer(
              Stream.of(
                  row(
                      span(s.arg(1), s.arg(2)).count(),
                      span(s.arg(1), s.arg(2)).mapToLong(Item::amount).sum())));
      case LAST_SLOTS ->
          answer(shelves.get(s.arg(1)).reversed().stream().limit(TOP).map(i -> row(i.slot, i.tag)));
      case LARGEST ->
          answer(
              shelf(s.arg(1))
                  .sorted(Comparator.comparingInt(i -> -i.amount))
                  .limit(TOP)
                  .map(i -> row(i.slot, i.amount)));
      case ZONE_JOIN -> answer(cheapestShelves(s.arg(1), s.arg(1), 0, SLOTS, 1));
      case TAG_JOIN -> answer(tagged(s.arg(1)).map(i -> row(i.shelf, i.slot, zones.get(i.shelf))));
      case CHEAPEST_SHELVES -> answer(cheapestShelves(s.arg(1), s.arg(2), s.arg(3), s.arg(4), 2));
      case FULLEST_SHELVES ->
          answer(
              IntStream.rangeClosed(s.arg(1), s.arg(2))
                  .mapToObj(n -> row(n, zones.get(n), slots(n, s.arg(3), s.arg(4)).count()))
                  .sorted(DESCENDING)
                  .skip(1)
                  .limit(TOP));
      case DEAREST_ITEMS ->
          answer(
              span(s.arg(1), s.arg(2))
                  .map(i -> row(i.shelf, i.slot, i.amount))
                  .sorted(DESCENDING)
                  .limit(TOP));
      case FARTHEST_ITEMS ->
          answer(
              tagged(s.arg(1), s.arg(2))
                  .map(i -> row(i.shelf, i.slot, zones.get(i.shelf)))
                  .sorted(DESCENDING)
                  .limit(TOP));
      case EVERYTHING ->
          answer(span(0, SHELVES - 1).map(i -> row(i.shelf, i.slot, i.tag, i.amount)));
      case RECEIPTS, ALL_RECEIPTS, STATUS ->
          throw new IllegalArgumentException("receipts and labels are judged apart");
      case SIGN -> changed(this, 1);
      case CREATE_INDEX, DROP_INDEX -> changed(this, 0);
      case BUILD_SHELVES ->
          changed(
              new Warehouse(IntStream.range(0, SHELVES).map(n -> n / 4).boxed().toList(), shelves),
              SHELVES);
      case REZONE -> rezone(s.arg(1), s.arg(2));
      case INSERT -> replace(List.of(), List.of(new Item(s.arg(1), s.arg(2), s.arg(3), s.arg(4))));
      case PUT ->
          replace(point(s).toList(), List.of(new Item(s.arg(1), s.arg(2), s.arg(3), s.arg(4))));
      case ADD -> update(point(s), i -> new Item(i.shelf, i.slot, i.tag, i.amount + s.arg(3)));
      case RETAG -> update(point(s), i -> new Item(i.shelf, i.slot, s.arg(3), i.amount));
      case MOVE -> update(point(s), i -> new Item(s.arg(3), s.arg(4), i.tag, i.amount));
      case DELETE -> replace(point(s).toList(), List.of());
      case FILL -> replace(List.of(), missingStock(s.arg(1), s.arg(2)));
      case REPRICE ->
          update(
              span(s.arg(1), s.arg(2)).filter(i -> i.amount >= s.arg(3)),
              i -> new Item(i.shelf, i.slot, i.tag, (i.amount + s.arg(4)) % AMOUNTS));
      case REPRICE_LISTED ->
          update(
              s.args().stream().flatMap(n -> shelf(n.intValue())),
              i -> new Item(i.shelf, i.slot, i.tag, (i.amount + 7) % AMOUNTS));
      case REPRICE_TAGS ->
          update(
              tagged(s.arg(1), s.arg(2)),
              i -> new Item(i.shelf, i.slot, i.tag, (i.amount + s.arg(3)) % AMOUNTS));
      case ROTATE_TAGS ->
          update(
              span(s.arg(1), s.arg(2)),
              i -> new Item(i.shelf, i.slot, (i.tag + 1) % TAGS, i.amount));
      case SHIFT ->
          update(
              span(s.arg(1), s.arg(2)).filter(i -> i.slot < SLOTS / 2),
              i -> new Item(i.shelf, i.slot + SLOTS / 2, i.tag, i.amount));
      case CLEAR ->
          replace(span(s.arg(1), s.arg(2)).filter(i -> i.slot >= s.arg(3)).toList(), List.of());
    };
  }

  private Stream<Item> shelf(int shelf) {
    return shelves.get(shelf).stream();
  }

  private Stream<Item> slots(int shelf, int first, int last) {
    return shelf(shelf).filter(i -> i.slot >= first && i.slot <= last);
  }

  private Stream<Item> point(Statement s) {
    return slots(s.arg(1), s.arg(2), s.arg(2));
  }

  private Stream<Item> span(int firstShelf, int lastShelf) {
    return shelves.subList(firstShelf, lastShelf + 1).stream().flatMap(List::stream);
  }

  private Stream<Item> tagged(int tag) {
    return tagged(tag, tag);
  }

  private Stream<Item> tagged(int firstTag, int lastTag) {
    // Plain loops, since this scan is most of the time that judging takes.
    Stream.Builder<Item> found = Stream.builder();
    for (List<Item> shelf : shelves) {
      for (int i = 0; i < shelf.size(); i++) {
        if (shelf.get(i).tag >= firstTag && shelf.get(i).tag <= lastTag) {
          found.add(shelf.get(i));
        }
      }
    }
    return found.build();
  }

  private Stream<List<Long>> cheapestShelves(
      int firstZone, int lastZone, int firstSlot, int lastSlot, int minItems) {
    return IntStream.range(0, zones.size())
        .filter(n -> zones.get(n) >= firstZone && zones.get(n) <= lastZone)
        .mapToObj(n -> slots(n, firstSlot, lastSlot).toList())
        .filter(items -> items.size() >= minItems)
        .map(
            items ->
                row(
                    items.getFirst().shelf,
                    items.size(),
                    items.stream().mapToInt(Item::amount).min().orElseThrow()))
        .sorted(Comparator.comparing(List::getLast))
        .limit(TOP);
  }

  private List<Item> missingStock(int firstShelf, int lastShelf) {
    return IntStream.range(firstShelf * FILLED_SLOTS, (lastShelf + 1) * FILLED_SLOTS)
        .mapToObj(n -> new Item(n / FILLED_SLOTS, n % FILLED_SLOTS, n % TAGS, n * 37 % AMOUNTS))
        .filter(i -> slots(i.shelf, i.slot, i.slot).findAny().isEmpty())
        .toList();
  }

  private Result rezone(int shelf, int zone) {
    List<Integer> next = new ArrayList<>(zones);
    next.set(shelf, zone);
    return changed(new Warehouse(next, shelves), 1);
  }

  private @Nullable Result update(Stream<Item> matching, UnaryOperator<Item> change) {
    List<Item> old = matching.toList();
    return replace(old, old.stream().map(change).toList());
  }

  private @Nullable Result replace(List<Item> removed, List<Item> added) {
    Map<Integer, Map<Integer, Item>> touched = new HashMap<>();
    for (Item item : removed) {
      touched.computeIfAbsent(item.shelf, this::bySlot).remove(item.slot);
    }
    for (Item item : added) {
      if (touched.computeIfAbsent(item.shelf, this::bySlot).put(item.slot, item) != null) {
        return null;
      }
    }
    List<List<Item>> next = new ArrayList<>(shelves);
    touched.forEach((shelf, items) -> next.set(shelf, List.copyOf(items.values())));
    return changed(new Warehouse(zones, next), Math.max(removed.size(), added.size()));
  }

  private Map<Integer, Item> bySlot(int shelf) {
    Map<Integer, Item> items = new TreeMap<>();
    shelves.get(shelf).forEach(item -> items.put(item.slot, item));
    return items;
  }

  private Result answer(Stream<List<Long>> rows) {
    return new Result(this, rows.toList());
  }

  private static Result changed(Warehouse state, long count) {
    return new Result(state, List.of(row(count)));
  }

  private static List<Long> row(long... values) {
    return LongStream.of(values).boxed().toList();
  }
}
