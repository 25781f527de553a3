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

/**
 * A stock broker. Keys are text, UUIDs and pairs of them; a few rows take most of the writes; and a
 * portfolio joins one account's rows to prices that lie in other partitions and change constantly.
 */
final class Brokerage implements Workload {
  private static final int HOLDINGS = 4;
  private static final int PER_SECTOR = 50;
  private static final int SYMBOL_LETTERS = 5;
  private static final int LISTED = 10;

  private static final Sql QUOTE =
      new Sql(
          "quote", "SELECT symbol, name, sector, price_cents FROM instruments WHERE symbol = $1");
  private static final Sql SECTOR =
      new Sql(
          "sector",
          "SELECT symbol, price_cents FROM instruments WHERE sector = $1 ORDER BY price_cents DESC, symbol LIMIT 10");
  private static final Sql ACCOUNT =
      new Sql("account", "SELECT id, email, name FROM accounts WHERE email = $1");
  private static final Sql PORTFOLIO =
      new Sql(
          "portfolio",
          """
      SELECT h.symbol, h.shares, h.shares * i.price_cents FROM holdings h
      JOIN instruments i ON i.symbol = h.symbol WHERE h.account = $1 ORDER BY h.symbol""");
  private static final Sql ORDERS =
      new Sql(
          "orders",
          "SELECT id, symbol, shares FROM orders WHERE account = $1 ORDER BY id DESC LIMIT 10");
  private static final Sql TICK =
      new Sql("tick", "UPDATE instruments SET price_cents = $2 WHERE symbol = $1");
  private static final Sql RALLY =
      new Sql(
          "rally",
          "UPDATE instruments SET price_cents = price_cents + $3 WHERE symbol BETWEEN $1 AND $2");
  private static final Sql ADD_SHARES =
      new Sql("add", "UPDATE holdings SET shares = shares + $3 WHERE account = $1 AND symbol = $2");
  private static final Sql ORDER = new Sql("order", "INSERT INTO orders VALUES ($1, $2, $3, $4)");

  private static final int PRICE_TICK = 0;
  private static final int PURCHASE = 1;
  private static final int RISE = 2;

  private final long seed;
  private final Noise noise;
  private final Uuids accountIds;
  private final int accounts;
  private final int sectors;
  private final int instruments;

  Brokerage(double scale, long seed) {
    this.seed = seed;
    noise = new Noise(seed);
    accountIds = new Uuids(noise, 0);
    accounts = (int) Math.max(100, 10e6 * scale);
    sectors = (int) Math.max(2, 4000 * scale);
    instruments = sectors * PER_SECTOR;
  }

  @Override
  public List<Table> tables() {
    return List.of(
        new Table(
            "instruments",
            List.of(
                """
            CREATE TABLE instruments (symbol text PRIMARY KEY, name text NOT NULL, sector text NOT NULL,
              price_cents bigint NOT NULL CHECK (price_cents > 0))""",
                "CREATE INDEX instruments_by_sector ON instruments (sector)",
                "CREATE INDEX instruments_by_price ON instruments (price_cents)"),
            instruments,
            1,
            (i, out) -> out.add(symbol(i), noise.name(i, 2), sector(i % sectors), firstPrice(i))),
        new Table(
            "accounts",
            List.of(
                "CREATE TABLE accounts (id uuid PRIMARY KEY, email text NOT NULL UNIQUE, name text NOT NULL)"),
            accounts,
            1,
            (i, out) -> out.add(account(i + 1))),
        new Table(
            "holdings",
            List.of(
                "CREATE TABLE holdings (account uuid, symbol text, shares bigint NOT NULL, PRIMARY KEY (account, symbol))",
                "CREATE INDEX holdings_by_symbol ON holdings (symbol)"),
            accounts,
            HOLDINGS,
            (i, out) ->
                IntStream.range(0, HOLDINGS)
                    .forEach(
                        slot ->
                            out.add(
                                accountIds.of(i + 1),
                                symbol(held(i + 1, slot)),
                                firstShares(i + 1, slot)))),
        new Table(
            "orders",
            List.of(
                """
            CREATE TABLE orders (account uuid, id bigint, symbol text NOT NULL, shares bigint NOT NULL,
              PRIMARY KEY (account, id))""",
                "CREATE INDEX orders_by_symbol ON orders (symbol, id)"),
            accounts,
            1,
            (i, out) ->
                out.add(
                    accountIds.of(i + 1), i + 1, symbol(held(i + 1, 0)), firstShares(i + 1, 0))));
  }

  @Override
  public List<Sql> statements() {
    return List.of(
        QUOTE, SECTOR, ACCOUNT, PORTFOLIO, ORDERS, TICK, RALLY, ADD_SHARES, ORDER, BEGIN, COMMIT);
  }

  @Override
  public int users() {
    return accounts;
  }

  @Override
  public int cells() {
    return instruments + accounts * HOLDINGS;
  }

  @Override
  public Traffic traffic(RandomGenerator random) {
    var viewed = new Popularity(instruments, 0.99, 1, seed + 1, random);
    var traded = new Popularity(instruments, 0.7, 1, seed + 1, random);
    var viewedSectors = new Popularity(sectors, 0.99, 10, seed + 2, random);
    return new Traffic() {
      @Override
      public Read read(int user, double seconds) {
        double draw = random.nextDouble();
        if (draw < 0.45) {
          return quote(viewed.next(seconds));
        }
        if (draw < 0.55) {
          return dearest(viewedSectors.next(seconds));
        }
        if (draw < 0.8) {
          return portfolio(user);
        }
        return random.nextBoolean()
            ? orders(user)
            : new Read(ACCOUNT.with(email(user)), (_, out) -> out.add(account(user)));
      }

      @Override
      public Write homeWrite(double seconds) {
        int instrument = traded.next(seconds);
        return write(PRICE_TICK, instrument, firstPrice(instrument) + random.nextInt(500));
      }

      @Override
      public Write batch(int rows, double seconds) {
        return write(RISE, Math.min(traded.next(seconds), instruments - rows), rows);
      }

      @Override
      public Write failingWrite(double seconds) {
        int account = 1 + random.nextInt(accounts);
        return random.nextBoolean()
            ? write(PRICE_TICK, viewed.next(seconds), 0)
            : userWrite(account, account, seconds);
      }

      @Override
      public Write userWrite(int user, long newId, double seconds) {
        return write(PURCHASE, user, random.nextInt(HOLDINGS), 1 + random.nextInt(100), newId);
      }
    };
  }

  private Read quote(int instrument) {
    return new Read(
        QUOTE.with(symbol(instrument)),
        (model, out) ->
            out.add(
                symbol(instrument),
                noise.name(instrument, 2),
                sector(instrument % sectors),
                price(model, instrument)));
  }

  private Read dearest(int sector) {
    // The sort is stable, and symbols rise with their numbers.
    return new Read(
        SECTOR.with(sector(sector)),
        (model, out) ->
            IntStream.range(0, PER_SECTOR)
                .mapToObj(place -> place * sectors + sector)
                .sorted(Comparator.comparingLong(instrument -> -price(model, instrument)))
                .limit(LISTED)
                .forEach(instrument -> out.add(symbol(instrument), price(model, instrument))));
  }

  private Read portfolio(int account) {
    return new Read(
        PORTFOLIO.with(accountIds.of(account)),
        (model, out) -> {
          for (int slot = 0; slot < HOLDINGS; slot++) {
            long shares = model.get(holdingCell(account, slot), firstShares(account, slot));
            out.add(
                symbol(held(account, slot)), shares, shares * price(model, held(account, slot)));
          }
        });
  }

  private Read orders(int account) {
    return new Read(
        ORDERS.with(accountIds.of(account)),
        (model, out) -> {
          List<Object[]> rows = model.inserted(account);
          rows.add(
              new Object[] {(long) account, symbol(held(account, 0)), firstShares(account, 0)});
          rows.stream()
              .sorted(Comparator.comparingLong(row -> -(Long) row[0]))
              .limit(LISTED)
              .forEach(out::add);
        });
  }

  @Override
  public Write write(long... words) {
    return switch ((int) words[0]) {
      case PRICE_TICK -> tick(words, (int) words[1], words[2]);
      case RISE -> rise(words, (int) words[1], (int) (words[1] + words[2] - 1));
      case PURCHASE -> purchase(words);
      default ->
          throw new IllegalArgumentException("not a brokerage write: " + Arrays.toString(words));
    };
  }

  private Write tick(long[] words, int instrument, long cents) {
    Call call = TICK.with(symbol(instrument), cents);
    return cents <= 0
        ? Write.excessive(words, call)
        : new Write(
            "tick", words, List.of(call), model -> setPrice(model, instrument, cents), null);
  }

  private Write rise(long[] words, int first, int last) {
    return new Write(
        "rally",
        words,
        List.of(RALLY.with(symbol(first), symbol(last), 1)),
        model ->
            IntStream.rangeClosed(first, last)
                .forEach(each -> model.update(each, firstPrice(each), old -> old + 1)),
        null);
  }

  private Write purchase(long[] words) {
    int account = (int) words[1];
    int slot = (int) words[2];
    long shares = words[3];
    String id = accountIds.of(account);
    String symbol = symbol(held(account, slot));
    List<Call> calls =
        List.of(
            BEGIN.with(),
            ADD_SHARES.with(id, symbol, shares),
            ORDER.with(id, words[4], symbol, shares),
            COMMIT.with());
    if (words[4] < FIRST_NEW_ID) {
      return Write.duplicate(words, calls);
    }
    return new Write(
        "order",
        words,
        calls,
        model -> {
          updateShares(model, account, slot, old -> old + shares);
          model.insert(account, words[4], symbol, shares);
        },
        portfolio(account));
  }

  @Override
  public Read load(Write write) {
    int subject = (int) write.words()[1];
    return write.words()[0] == PURCHASE ? portfolio(subject) : quote(subject);
  }

  @Override
  public List<Survey> surveys() {
    List<Survey> surveys = new ArrayList<>(List.of(prices("true")));
    Uuids.ranges("account").forEach(range -> surveys.addAll(holdingsAndNewOrders(range)));
    return surveys;
  }

  @Override
  public List<Survey> surveys(Write write) {
    long[] words = write.words();
    int subject = (int) words[1];
    if (words[0] == PURCHASE) {
      return holdingsAndNewOrders("account = '" + accountIds.of(subject) + "'");
    }
    int last = words[0] == RISE ? subject + (int) words[2] - 1 : subject;
    return List.of(prices("symbol BETWEEN '%s' AND '%s'".formatted(symbol(subject), symbol(last))));
  }

  private Survey prices(String condition) {
    return new Survey(
        "SELECT symbol, price_cents FROM instruments WHERE " + condition,
        (model, row) -> setPrice(model, instrumentOf(row[0]), Long.parseLong(row[1])));
  }

  private List<Survey> holdingsAndNewOrders(String condition) {
    return List.of(
        new Survey(
            "SELECT account, symbol, shares FROM holdings WHERE " + condition,
            (model, row) ->
                updateShares(
                    model,
                    Uuids.numberOf(row[0]),
                    instrumentOf(row[1]) / (instruments / HOLDINGS),
                    _ -> Long.parseLong(row[2]))),
        new Survey(
            "SELECT account, id, symbol, shares FROM orders WHERE %s AND id >= %d"
                .formatted(condition, FIRST_NEW_ID),
            (model, row) ->
                model.insert(Uuids.numberOf(row[0]), Long.valueOf(row[1]), row[2], row[3])));
  }

  private Object[] account(int account) {
    return new Object[] {
      accountIds.of(account), email(account), noise.name(account, 3) + " " + noise.name(account, 4)
    };
  }

  private String email(int account) {
    return noise.word(account, 3) + account + "@example.com";
  }

  private String sector(int sector) {
    return noise.word(sector, 5) + "-" + sector;
  }

  /**
   * Each slot draws from its own quarter of the instruments, so an account's are distinct and in
   * order.
   */
  private int held(int account, int slot) {
    int quarter = instruments / HOLDINGS;
    return slot * quarter + noise.below(quarter, account, 10 + slot);
  }

  private long firstShares(int account, int slot) {
    return 1L + noise.below(500, account, 20 + slot);
  }

  private long firstPrice(int instrument) {
    return 500L + noise.below(5000, instrument, 6);
  }

  private long price(Model model, int instrument) {
    return model.get(instrument, firstPrice(instrument));
  }

  private void setPrice(Changes model, int instrument, long cents) {
    model.update(instrument, firstPrice(instrument), _ -> cents);
  }

  private void updateShares(Changes model, int account, int slot, LongUnaryOperator change) {
    model.update(holdingCell(account, slot), firstShares(account, slot), change);
  }

  private int holdingCell(int account, int slot) {
    return instruments + (account - 1) * HOLDINGS + slot;
  }

  private static String symbol(int instrument) {
    char[] letters = new char[SYMBOL_LETTERS];
    for (int i = SYMBOL_LETTERS - 1, rest = instrument; i >= 0; i--, rest /= 26) {
      letters[i] = (char) ('A' + rest % 26);
    }
    return new String(letters);
  }

  private static int instrumentOf(String symbol) {
    return symbol.chars().reduce(0, (number, letter) -> number * 26 + letter - 'A');
  }
}
