package tidemark.bench.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tidemark.bench.model.Changes;
import tidemark.bench.model.Model;
import tidemark.bench.model.Read;
import tidemark.bench.model.Write;
import tidemark.bench.pg.Call;
import tidemark.bench.pg.Sql;

/** The standard load: a travel site's hotels, nightly prices, users and bookings. */
public final class Fernway implements Workload {
  /** The bulk update covers this many nights of each of its hotels. */
  public static final int BULK_NIGHTS = 300;

  private static final int SEARCH_LIMIT = 20;
  private static final long FULL = Long.MAX_VALUE;
  private static final int HOTELS_PER_SURVEY = 50;
  private static final int USERS_PER_SURVEY = 50_000;

  private static final Sql HOTEL =
      new Sql("hotel", "SELECT id, city_id, name, stars, address FROM hotels WHERE id = $1");
  private static final Sql AVAILABILITY =
      new Sql(
          "availability",
          """
      SELECT night, price_cents, free_rooms FROM nights
      WHERE hotel_id = $1 AND night >= $2 AND night < $3 ORDER BY night""");
  private static final Sql SEARCH =
      new Sql(
          "search",
          """
      SELECT h.id, h.name, sum(n.price_cents) AS total
      FROM hotels h JOIN nights n ON n.hotel_id = h.id
      WHERE h.city_id = $1 AND n.night >= $2 AND n.night < $3 AND n.free_rooms > 0
      GROUP BY h.id, h.name HAVING count(*) = $4 ORDER BY total, h.id LIMIT 20""");
  private static final Sql PROFILE =
      new Sql("profile", "SELECT id, name, email, country FROM users WHERE id = $1");
  private static final Sql BOOKINGS =
      new Sql(
          "bookings",
          "SELECT id, user_id, hotel_id, check_in, nights, total_cents FROM bookings WHERE user_id = $1 ORDER BY id");
  private static final Sql SET_PRICE =
      new Sql("price", "UPDATE nights SET price_cents = $3 WHERE hotel_id = $1 AND night = $2");
  private static final Sql SET_PRICES =
      new Sql(
          "prices",
          "UPDATE nights SET price_cents = $4 WHERE hotel_id = $1 AND night >= $2 AND night < $3");
  private static final Sql TAKE_MANY =
      new Sql(
          "many",
          "UPDATE nights SET free_rooms = free_rooms - $3 WHERE hotel_id = $1 AND night = $2");
  private static final Sql SET_STOCK =
      new Sql("stock", "UPDATE nights SET free_rooms = $3 WHERE hotel_id = $1 AND night = $2");
  private static final Sql TAKE_ROOMS =
      new Sql(
          "take",
          """
      UPDATE nights SET free_rooms = free_rooms - 1
      WHERE hotel_id = $1 AND night >= $2 AND night < $3 AND free_rooms > 0""");
  private static final Sql BOOK =
      new Sql("book", "INSERT INTO bookings VALUES ($1, $2, $3, $4, $5, $6)");
  private static final Sql RAISE_PRICES =
      new Sql(
          "bulk",
          "UPDATE nights SET price_cents = price_cents + 1 WHERE hotel_id <= $1 AND night < $2");

  private static final int PRICE = 0;
  private static final int STOCK = 1;
  private static final int BOOKING = 2;
  private static final int BULK = 3;
  private static final int PRICES = 4;
  private static final int OVERBOOKING = 5;

  private final FernwayData data;
  private final long seed;

  public Fernway(double scale, long seed) {
    this.data = new FernwayData(scale, seed);
    this.seed = seed;
  }

  @Override
  public List<Table> tables() {
    return data.tables();
  }

  @Override
  public List<Sql> statements() {
    return List.of(
        HOTEL,
        AVAILABILITY,
        SEARCH,
        PROFILE,
        BOOKINGS,
        SET_PRICE,
        SET_PRICES,
        SET_STOCK,
        TAKE_MANY,
        TAKE_ROOMS,
        BOOK,
        RAISE_PRICES,
        BEGIN,
        COMMIT);
  }

  @Override
  public int users() {
    return data.users;
  }

  public int hotels() {
    return data.hotels;
  }

  @Override
  public int cells() {
    return data.hotels * FernwayData.NIGHTS;
  }

  @Override
  public Traffic traffic(RandomGenerator random) {
    return new FernwayTraffic(this, data, seed, random);
  }

  Read hotel(int hotel) {
    return new Read(HOTEL.with(hotel), (_, out) -> out.add(data.hotel(hotel)));
  }

  Read profile(int user) {
    return new Read(PROFILE.with(user), (_, out) -> out.add(data.user(user)));
  }

  Read bookings(int user) {
    return new Read(
        BOOKINGS.with(user),
        (model, out) -> {
          List<Object[]> rows = data.bookingsOf(user);
          rows.addAll(model.inserted(user));
          rows.sort(Comparator.comparingLong(row -> (Long) row[0]));
          rows.forEach(out::add);
        });
  }

  public Read availability(int hotel, int checkIn, int stay) {
    return new Read(
        AVAILABILITY.with(hotel, Days.text(checkIn), Days.text(checkIn + stay)),
        (model, out) -> {
          for (int night = checkIn; night < checkIn + stay; night++) {
            long state = night(model, hotel, night);
            out.add(Days.text(night), Pair.price(state), Pair.count(state));
          }
        });
  }

  public Read search(int city, int checkIn, int stay) {
    return new Read(
        SEARCH.with(city, Days.text(checkIn), Days.text(checkIn + stay), stay),
        (model, out) -> {
          long[] offers = new long[data.hotelsPerCity];
          Arrays.setAll(
              offers, index -> offer(model, data.hotelInCity(city, index), checkIn, stay));
          Arrays.sort(offers);
          for (int i = 0; i < Math.min(SEARCH_LIMIT, offers.length) && offers[i] != FULL; i++) {
            int hotel = Pair.count(offers[i]);
            out.add(hotel, data.hotelName(hotel), Pair.price(offers[i]));
          }
        });
  }

  /** The stay's total paired with the hotel, which sorts as the search does, or {@link #FULL}. */
  private long offer(Model model, int hotel, int checkIn, int stay) {
    long total = 0;
    int usualPrice = data.usualPrice(hotel);
    for (int night = checkIn; night < checkIn + stay; night++) {
      int cell = FernwayData.cell(hotel, night);
      long state = model.get(cell, data.nightOfCell(cell, usualPrice));
      if (Pair.count(state) == 0) {
        return FULL;
      }
      total += Pair.price(state);
    }
    return Pair.of(total, hotel);
  }

  public Write setPrice(int hotel, int night, int cents) {
    return write(PRICE, hotel, night, cents);
  }

  Write setPrices(int hotel, int first, int nights, int cents) {
    return write(PRICES, hotel, first, nights, cents);
  }

  Write overbook(int hotel, int night) {
    return write(OVERBOOKING, hotel, night, FernwayData.MAX_FREE_ROOMS + 1);
  }

  Write setStock(int hotel, int night, int rooms) {
    return write(STOCK, hotel, night, rooms);
  }

  Write book(int hotel, int checkIn, int stay, int user, long id) {
    return write(BOOKING, hotel, checkIn, stay, user, id);
  }

  /** One statement that changes the first nights of each hotel up to {@code lastHotel}. */
  public Write raisePrices(int lastHotel, int nights) {
    return write(BULK, lastHotel, nights, 0);
  }

  /** Whether {@link #raisePrices} may change the read's answer. */
  public boolean dependsOnPrices(Read read, int lastHotel) {
    Call call = read.call();
    return call.sql().equals(SEARCH)
        || (call.sql().equals(AVAILABILITY) && (Integer) call.parameters()[0] <= lastHotel);
  }

  public int hotelInCity(int city) {
    return data.hotelInCity(city, 0);
  }

  @Override
  public Write write(long... words) {
    int hotel = (int) words[1];
    int night = (int) words[2];
    int amount = (int) words[3];
    return switch ((int) words[0]) {
      case PRICE ->
          new Write(
              "price",
              words,
              List.of(SET_PRICE.with(hotel, Days.text(night), amount)),
              model -> update(model, hotel, night, old -> Pair.of(amount, Pair.count(old))),
              null);
      case STOCK ->
          new Write(
              "stock",
              words,
              List.of(SET_STOCK.with(hotel, Days.text(night), amount)),
              model -> update(model, hotel, night, old -> Pair.of(Pair.price(old), amount)),
              null);
      case PRICES ->
          new Write(
              "prices",
              words,
              List.of(
                  SET_PRICES.with(hotel, Days.text(night), Days.text(night + amount), words[4])),
              model ->
                  updateNights(
                      model,
                      hotel,
                      night,
                      night + amount,
                      old -> Pair.of(words[4], Pair.count(old))),
              null);
      case OVERBOOKING -> Write.excessive(words, TAKE_MANY.with(hotel, Days.text(night), amount));
      case BOOKING -> booking(words, hotel, night, amount);
      case BULK ->
          new Write(
              "bulk",
              words,
              List.of(RAISE_PRICES.with(hotel, Days.text(night))),
              model ->
                  IntStream.rangeClosed(1, hotel)
                      .forEach(
                          each -> updateNights(model, each, 0, night, old -> old + Pair.of(1, 0))),
              null);
      default ->
          throw new IllegalArgumentException("not a Fernway write: " + Arrays.toString(words));
    };
  }

  private Write booking(long[] words, int hotel, int checkIn, int stay) {
    int user = (int) words[4];
    Object[] row = {words[5], user, hotel, Days.text(checkIn), stay, stay * data.usualPrice(hotel)};
    Call takeRooms = TAKE_ROOMS.with(hotel, Days.text(checkIn), Days.text(checkIn + stay));
    List<Call> calls = List.of(BEGIN.with(), takeRooms, BOOK.with(row), COMMIT.with());
    if (words[5] < FIRST_NEW_ID) {
      return Write.duplicate(words, calls);
    }
    return new Write(
        "booking",
        words,
        calls,
        model -> {
          updateNights(model, hotel, checkIn, checkIn + stay, Pair::takeOne);
          model.insert(user, row);
        },
        bookings(user));
  }

  @Override
  public Read load(Write write) {
    long[] words = write.words();
    boolean isRange = words[0] == BOOKING || words[0] == PRICES;
    return availability((int) words[1], (int) words[2], isRange ? (int) words[3] : 1);
  }

  @Override
  public List<Survey> surveys() {
    List<Survey> surveys = new ArrayList<>();
    for (int first = 1; first <= data.hotels; first += HOTELS_PER_SURVEY) {
      surveys.add(nightsOfHotels(first, first + HOTELS_PER_SURVEY));
    }
    for (int first = 1; first <= data.users; first += USERS_PER_SURVEY) {
      surveys.add(newBookingsOfUsers(first, first + USERS_PER_SURVEY));
    }
    return surveys;
  }

  @Override
  public List<Survey> surveys(Write write) {
    long[] words = write.words();
    int hotel = (int) words[1];
    return switch ((int) words[0]) {
      case BULK ->
          IntStream.rangeClosed(1, hotel).mapToObj(each -> nightsOfHotels(each, each + 1)).toList();
      case BOOKING ->
          List.of(nightsOfHotels(hotel, hotel + 1), newBookingsOfUsers(words[4], words[4] + 1));
      default -> List.of(nightsOfHotels(hotel, hotel + 1));
    };
  }

  private Survey nightsOfHotels(int first, int until) {
    return new Survey(
        "SELECT hotel_id, night, price_cents, free_rooms FROM nights WHERE hotel_id >= %d AND hotel_id < %d"
            .formatted(first, until),
        (model, row) ->
            update(
                model,
                Integer.parseInt(row[0]),
                Days.parse(row[1]),
                _ -> Pair.of(Long.parseLong(row[2]), Long.parseLong(row[3]))));
  }

  private static Survey newBookingsOfUsers(long first, long until) {
    return new Survey(
        """
        SELECT id, user_id, hotel_id, check_in, nights, total_cents FROM bookings
        WHERE user_id >= %d AND user_id < %d AND id >= %d"""
            .formatted(first, until, FIRST_NEW_ID),
        (model, row) ->
            model.insert(
                Long.parseLong(row[1]),
                Long.valueOf(row[0]),
                row[1],
                row[2],
                row[3],
                row[4],
                row[5]));
  }

  private long night(Model model, int hotel, int night) {
    return model.get(FernwayData.cell(hotel, night), data.night(hotel, night));
  }

  private void update(Changes model, int hotel, int night, LongUnaryOperator change) {
    model.update(FernwayData.cell(hotel, night), data.night(hotel, night), change);
  }

  private void updateNights(
      Changes model, int hotel, int from, int until, LongUnaryOperator change) {
    for (int night = from; night < until; night++) {
      update(model, hotel, night, change);
    }
  }
}
