package tidemark.conformance;

/** Writes nested queries from so few names that columns, labels and aliases hide one another. */
final class Shadows {
  private final Dice dice;

  Shadows(Dice dice) {
    this.dice = dice;
  }

  String query() {
    return select(2, dice.between(1, 3));
  }

  private String select(int depth, int width) {
    boolean grouped = dice.percent(15);
    return "select "
        + dice.maybe(8, "distinct ")
        + String.join(" , ", dice.repeat(width, width, () -> item(depth, grouped)))
        + (dice.percent(92) ? " from " + from(depth) : "")
        + (dice.percent(40) ? " where " + condition(depth) : "")
        + (grouped ? " group by " + key() : "")
        + (dice.percent(4) ? " having " + condition(0) : "")
        + (dice.percent(20) ? " order by " + key() + dice.maybe(50, " desc") : "");
  }

  private String item(int depth, boolean grouped) {
    if (dice.percent(6)) {
      return dice.maybe(50, alias() + " . ") + "*";
    }
    String value =
        dice.percent(grouped ? 60 : 8)
            ? dice.pick("max", "count") + " ( " + value(0) + " )"
            : value(depth);
    return value + dice.maybe(50, " as " + name());
  }

  private String from(int depth) {
    String first = relation(depth);
    return switch (dice.between(0, 9)) {
      case 0 -> first + " , " + relation(depth);
      case 1 ->
          from(0) + dice.maybe(50, " left") + " join " + relation(depth) + " on " + condition(0);
      case 2 -> from(0) + dice.maybe(50, " left") + " join " + first + " using ( " + name() + " )";
      default -> first;
    };
  }

  private String relation(int depth) {
    String alias = " " + alias() + dice.maybe(20, " ( " + name() + " )");
    return switch (dice.between(0, 9)) {
      case 0 -> "generate_series ( 1 , " + value(0) + " )" + alias;
      case 1 -> depth > 0 ? "( " + select(depth - 1, 2) + " )" + alias : "e";
      default -> dice.pick("t", "u") + dice.maybe(40, alias);
    };
  }

  private String condition(int depth) {
    return switch (depth > 0 ? dice.between(0, 3) : 0) {
      case 1 -> dice.maybe(30, "not ") + "exists ( " + select(depth - 1, 1) + " )";
      case 2 ->
          value(0) + dice.pick(" in", " not in", " > all") + " ( " + select(depth - 1, 1) + " )";
      default -> value(depth) + dice.pick(" = ", " < ", " <> ") + value(0);
    };
  }

  private String value(int depth) {
    return switch (dice.between(depth > 0 ? 0 : 2, 11)) {
      case 0, 1 -> "( " + select(depth - 1, 1) + " )";
      case 2, 3 -> Integer.toString(dice.between(1, 3));
      case 4 -> dice.maybe(15, "public . ") + alias() + " . " + name();
      case 5 -> name() + " + 1";
      default -> name();
    };
  }

  private String key() {
    return dice.percent(25) ? "1" : value(0);
  }

  private String name() {
    return dice.percent(85) ? dice.pick("id", "a") : dice.pick("b", "t", "x");
  }

  private String alias() {
    return dice.pick("t", "u", "x");
  }
}
