package tidemark.bench.workload;

import java.util.random.RandomGenerator;
import tidemark.bench.model.Read;
import tidemark.bench.model.Write;

/** Fernway's mix of reads and writes, and their skew. */
final class FernwayTraffic implements Workload.Traffic {
  private static final double MEAN_DAYS_AHEAD = 30;
  private static final double SECONDS_PER_NEW_HOTEL = 1;
  private static final double SECONDS_PER_NEW_CITY = 10;

  private final Fernway fernway;
  private final FernwayData data;
  private final RandomGenerator random;
  private final Popularity viewedHotels;
  private final Popularity updatedHotels;
  private final Popularity cities;

  FernwayTraffic(Fernway fernway, FernwayData data, long seed, RandomGenerator random) {
    this.fernway = fernway;
    this.data = data;
    this.random = random;
    // One seed for both, so that the hotels viewed most are also those updated most.
    viewedHotels = new Popularity(data.hotels, 0.99, SECONDS_PER_NEW_HOTEL, seed + 3, random);
    updatedHotels = new Popularity(data.hotels, 0.7, SECONDS_PER_NEW_HOTEL, seed + 3, random);
    cities = new Popularity(data.cities, 0.99, SECONDS_PER_NEW_CITY, seed + 4, random);
  }

  @Override
  public Read read(int user, double seconds) {
    double draw = random.nextDouble();
    if (draw < 0.35) {
      return fernway.hotel(viewedHotels.next(seconds) + 1);
    }
    if (draw < 0.65) {
      return fernway.availability(viewedHotels.next(seconds) + 1, checkIn(), stay());
    }
    if (draw < 0.75) {
      return fernway.search(cities.next(seconds) + 1, checkIn(), stay());
    }
    return random.nextBoolean() ? fernway.profile(user) : fernway.bookings(user);
  }

  @Override
  public Write homeWrite(double seconds) {
    int hotel = updatedHotels.next(seconds) + 1;
    return random.nextBoolean()
        ? fernway.setPrice(hotel, checkIn(), data.usualPrice(hotel) + random.nextInt(4000))
        : fernway.setStock(hotel, checkIn(), random.nextInt(FernwayData.MAX_FREE_ROOMS + 1));
  }

  @Override
  public Write batch(int rows, double seconds) {
    int hotel = updatedHotels.next(seconds) + 1;
    int first = Math.min(checkIn(), FernwayData.NIGHTS - rows);
    return fernway.setPrices(hotel, first, rows, data.usualPrice(hotel) + random.nextInt(4000));
  }

  @Override
  public Write failingWrite(double seconds) {
    return random.nextBoolean()
        ? fernway.overbook(viewedHotels.next(seconds) + 1, checkIn())
        : userWrite(1 + random.nextInt(data.users), 1L + random.nextInt(data.bookings), seconds);
  }

  @Override
  public Write userWrite(int user, long newId, double seconds) {
    return fernway.book(viewedHotels.next(seconds) + 1, checkIn(), stay(), user, newId);
  }

  private int checkIn() {
    return (int) (random.nextExponential() * MEAN_DAYS_AHEAD)
        % (FernwayData.NIGHTS - FernwayData.MAX_STAY);
  }

  private int stay() {
    return 1 + random.nextInt(FernwayData.MAX_STAY);
  }
}
