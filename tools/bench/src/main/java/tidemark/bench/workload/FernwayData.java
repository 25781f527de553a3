package tidemark.bench.workload;

import java.util.ArrayList;
import java.util.List;
import tidemark.bench.model.TextRows;

/** Fernway's tables as loaded. Ids count from 1. */
final class FernwayData {
  static final int NIGHTS = 365;
  static final int MAX_STAY = 7;
  static final int MAX_FREE_ROOMS = 20;

  // Each block of users shares half as many bookings, so a user has from none to four.
  private static final int USERS_PER_BLOCK = 8;
  private static final int BOOKINGS_PER_BLOCK = 4;
  private static final String[] COUNTRIES = {"US", "GB", "DE", "FR", "JP", "BR", "IN", "AU"};
  private static final String[] STYLES = {"Hotel", "Inn", "Lodge", "Suites", "House", "Resort"};

  final int cities;
  final int hotelsPerCity;
  final int hotels;
  final int users;
  final int bookings;
  private final Noise noise;
  private final Shuffle hotelOfPlace;
  private final Shuffle bookingOfSlot;

  FernwayData(double scale, long seed) {
    cities = (int) Math.max(2, Math.round(2000 * scale));
    hotelsPerCity = (int) Math.max(10, Math.round(200_000 * scale / cities));
    hotels = cities * hotelsPerCity;
    int blocks = (int) Math.max(10, Math.round(40e6 * scale / USERS_PER_BLOCK));
    users = blocks * USERS_PER_BLOCK;
    bookings = blocks * BOOKINGS_PER_BLOCK;
    noise = new Noise(seed);
    hotelOfPlace = new Shuffle(hotels, seed + 1);
    bookingOfSlot = new Shuffle(bookings, seed + 2);
  }

  List<Workload.Table> tables() {
    return List.of(
        new Workload.Table(
            "hotels",
            List.of(
                """
            CREATE TABLE hotels (id integer PRIMARY KEY, city_id integer NOT NULL, name text NOT NULL,
              stars smallint NOT NULL, address text NOT NULL)""",
                "CREATE INDEX hotels_by_city ON hotels (city_id)"),
            hotels,
            1,
            (index, out) -> out.add(hotel(index + 1))),
        new Workload.Table(
            "nights",
            List.of(
                """
            CREATE TABLE nights (hotel_id integer, night date, price_cents integer NOT NULL,
              free_rooms smallint NOT NULL CHECK (free_rooms >= 0), PRIMARY KEY (hotel_id, night))""",
                "CREATE INDEX nights_by_price ON nights (hotel_id, price_cents)"),
            hotels,
            NIGHTS,
            (index, out) -> writeNights(index + 1, out)),
        new Workload.Table(
            "users",
            List.of(
                """
            CREATE TABLE users (id integer PRIMARY KEY, name text NOT NULL, email text NOT NULL UNIQUE,
              country text NOT NULL)"""),
            users,
            1,
            (index, out) -> out.add(user(index + 1))),
        new Workload.Table(
            "bookings",
            List.of(
                """
            CREATE TABLE bookings (id bigint PRIMARY KEY, user_id integer NOT NULL, hotel_id integer NOT NULL,
              check_in date NOT NULL, nights smallint NOT NULL, total_cents integer NOT NULL)""",
                "CREATE INDEX bookings_by_user ON bookings (user_id)",
                "CREATE INDEX bookings_by_hotel ON bookings (hotel_id, check_in)"),
            bookings,
            1,
            (index, out) -> out.add(booking(bookingOfSlot.invert(index)))));
  }

  Object[] hotel(int id) {
    return new Object[] {
      id,
      hotelOfPlace.invert(id - 1L) / hotelsPerCity + 1,
      hotelName(id),
      1 + noise.below(5, id, 0),
      (1 + noise.below(300, id, 1)) + " " + noise.name(id, 2) + " Street"
    };
  }

  String hotelName(int id) {
    return noise.name(id, 3) + " " + STYLES[noise.below(STYLES.length, id, 4)];
  }

  int hotelInCity(int city, int index) {
    return hotelOfPlace.apply((city - 1L) * hotelsPerCity + index) + 1;
  }

  Object[] user(int id) {
    return new Object[] {
      id,
      noise.name(id, 5) + " " + noise.name(id, 6),
      noise.word(id, 5) + id + "@example.com",
      COUNTRIES[noise.below(COUNTRIES.length, id, 7)]
    };
  }

  List<Object[]> bookingsOf(int user) {
    List<Object[]> rows = new ArrayList<>();
    int firstSlot = (user - 1) / USERS_PER_BLOCK * BOOKINGS_PER_BLOCK;
    for (int slot = firstSlot; slot < firstSlot + BOOKINGS_PER_BLOCK; slot++) {
      if (userOfSlot(slot) == user) {
        rows.add(booking(slot));
      }
    }
    return rows;
  }

  int usualPrice(int hotel) {
    return 4000 + noise.below(26_000, hotel, 8);
  }

  static int cell(int hotel, int night) {
    return (hotel - 1) * NIGHTS + night;
  }

  /** A night as loaded, in the form of {@link Pair}: its price and its free rooms. */
  long night(int hotel, int night) {
    return nightOfCell(cell(hotel, night), usualPrice(hotel));
  }

  long nightOfCell(int cell, int usualPrice) {
    return Pair.of(
        usualPrice + noise.below(4000, cell, 9), noise.below(MAX_FREE_ROOMS + 1, cell, 10));
  }

  private void writeNights(int hotel, TextRows out) {
    for (int night = 0; night < NIGHTS; night++) {
      long state = night(hotel, night);
      out.add(hotel, Days.text(night), Pair.price(state), Pair.count(state));
    }
  }

  private int userOfSlot(int slot) {
    return slot / BOOKINGS_PER_BLOCK * USERS_PER_BLOCK + noise.below(USERS_PER_BLOCK, slot, 11) + 1;
  }

  private Object[] booking(int slot) {
    int hotel = 1 + noise.below(hotels, slot, 12);
    int stay = 1 + noise.below(MAX_STAY, slot, 13);
    return new Object[] {
      bookingOfSlot.apply(slot) + 1L,
      userOfSlot(slot),
      hotel,
      Days.text(noise.below(NIGHTS - MAX_STAY, slot, 14)),
      stay,
      stay * usualPrice(hotel)
    };
  }
}
