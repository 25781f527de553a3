package tidemark.conformance;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.util.ArrayList;
import java.util.List;

/**
 * A story on tables large enough to be held in many blocks, whose writes are sometimes large enough
 * to travel as one bulk change. {@link Scenario}'s tables are too small for either.
 */
final class LargeScenario {
  private static final int SHOPS = 300;
  private static final int ROUNDS = 60;

  private static final List<String> SET_UP =
      List.of(
          "create table shops (id int primary key, region text not null)",
          "create table offers (shop int, id int, tag text, price numeric(9,2), day date, primary key (shop, id))",
          "create index on offers (tag)",
          "create index on offers (day, price)",
          "insert into shops select n, 'r' || n % 7 from generate_series(0, 299) n",
          """
          insert into offers select n % 300, n / 300, 'tag' || n * 7 % 500, n * 13 % 9000 / 100.0,
            date '2027-01-01' + n % 90 from generate_series(0, 29999) n""");

  private final long seed;
  private final Dice dice;
  private final Comparison comparison;

  LargeScenario(long seed, Comparison comparison) {
    this.seed = seed;
    this.comparison = comparison;
    dice = new Dice(seed);
  }

  void play() {
    SET_UP.forEach(sql -> assertInstanceOf(Outcome.Success.class, run(sql), sql));
    List<String> queries = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      queries.add(query());
      run(queries.getLast());
      run(write());
      dice.some(queries, 5, 5).forEach(this::run);
    }
    run("drop table shops, offers");
  }

  private String query() {
    return switch (dice.between(0, 8)) {
      case 6, 7 ->
          "select * from (select day, price, shop from offers where %s union %s select day, price, id from offers where %s) u where shop %% 3 > 0 order by %s limit %d"
              .formatted(
                  condition(),
                  dice.pick("all", "", "all select null, 1, 2 union all"),
                  condition(),
                  dice.pick("1, 2, 3", "1 desc, 2 desc, 3", "1, 3 desc, 2", "3, 2 nulls first, 1"),
                  dice.between(0, 300));
      case 8 ->
          "select count(*), sum(id) from offers where %s and (shop, price) %s (select shop, %s)"
              .formatted(
                  condition(),
                  dice.pick("in", "in", "not in"),
                  dice.pick(
                      "max(price) from offers group by shop",
                      "price from offers where " + condition()));
      case 0 -> "select count(*), sum(price), min(tag), max(day) from offers where " + condition();
      case 1 ->
          "select * from offers where " + condition() + " order by shop desc, id desc limit 20";
      case 2 ->
          "select * from offers where day >= " + day() + " order by day, price, shop, id limit 30";
      case 3 ->
          "select region, count(*), avg(price) from offers join shops s on s.id = shop where "
              + condition()
              + " group by region order by region";
      case 4 ->
          "select s.id, count(o.id) from shops s left join offers o on shop = s.id and "
              + condition()
              + " where region = 'r"
              + dice.between(0, 7)
              + "' group by s.id order by s.id";
      default -> "select tag, price from offers where shop = " + shop() + " order by id";
    };
  }

  private String write() {
    return switch (dice.between(0, 7)) {
      case 0, 1 -> "update offers set price = price + 0.25 where " + condition();
      case 2 -> "update offers set day = day + 1, tag = " + tag() + " where " + condition();
      case 3 -> "delete from offers where " + condition() + " and id % 3 = " + dice.between(0, 2);
      case 4 ->
          "insert into offers select n %% 300, n / 300 + %d, %s, 1, %s from generate_series(0, %d) n on conflict (shop, id) do update set price = offers.price + 1"
              .formatted(dice.between(0, 120), tag(), day(), dice.between(0, 4000));
      case 5 -> "update shops set region = 'r" + dice.between(0, 7) + "' where id = " + shop();
      default ->
          "update offers set price = null, tag = "
              + tag()
              + " where shop = "
              + shop()
              + " and id < 3";
    };
  }

  private String condition() {
    int shop = shop();
    return switch (dice.between(0, 5)) {
      case 0 -> "shop between " + shop + " and " + (shop + dice.between(0, 150));
      case 1 -> "shop in (" + dice.list(1, 4, () -> Integer.toString(shop())) + ")";
      case 2 -> "tag like 'tag" + dice.between(1, 49) + "%'";
      case 3 -> "day = " + day();
      case 4 -> "tag = " + tag();
      default -> "price > " + dice.between(0, 90);
    };
  }

  private int shop() {
    return dice.between(0, SHOPS);
  }

  private String tag() {
    return "'tag" + dice.between(0, 520) + "'";
  }

  private String day() {
    return "date '2027-01-01' + " + dice.between(0, 95);
  }

  private Outcome run(String sql) {
    return comparison.run(Step.of(sql), "seed " + seed);
  }
}
