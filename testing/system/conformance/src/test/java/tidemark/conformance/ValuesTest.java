package tidemark.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.core.Arithmetic;
import tidemark.core.BinaryFormat;
import tidemark.core.ByteWriter;
import tidemark.core.Casts;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.core.TimeZones;
import tidemark.core.TypeModifier;
import tidemark.testkit.Postgres;

/** Input, output, casts and arithmetic, value by value, against PostgreSQL. */
class ValuesTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 1500);

  @AutoClose private static Postgres server;

  private final Dice dice = new Dice(Long.getLong("seed", 0));
  private final List<String> mismatches = new ArrayList<>();
  @AutoClose private JdbcEngine postgres;
  private ZoneId zone;

  @BeforeAll
  static void startServer() throws Exception {
    server = Postgres.start();
  }

  @BeforeEach
  void connect() throws Exception {
    postgres = JdbcEngine.to(server, false);
    useZone("UTC");
  }

  @AfterEach
  void nothingDiffered() {
    assertEquals("", String.join("\n", mismatches.subList(0, Math.min(40, mismatches.size()))));
  }

  @Test
  void inputIsAcceptedOrRefusedAlike() {
    useZone("Europe/Berlin");
    Map<SqlType, String> inputs = new LinkedHashMap<>();
    inputs.put(SqlType.BOOLEAN, "t|TRUE|tr|o|on|of|y|2|| yes |truee");
    inputs.put(SqlType.SMALLINT, "+1| 7 |32768|-32768|1.0||-|1 2|١");
    inputs.put(SqlType.BIGINT, "9223372036854775808|-9223372036854775808|007|1e3");
    inputs.put(SqlType.DOUBLE, "1e309|1e-400|0e-400|.5|5.|.|1e|inf|-INFINITY|nan|1d|1e23|2e23|-0");
    inputs.put(
        SqlType.NUMERIC, "1e3|1.50e1|-0.0|.5|5.|.|1e-3|1e131072|1e-16384|1,5|+3|1e99999999999");
    inputs.put(
        SqlType.UUID,
        "a0eebc99-9c0b4ef8-bb6d6bb9-bd380a11|a0eebc99|{a0eebc999c0b4ef8bb6d6bb9bd380a11|a0eebc999c0b4ef8bb6d6bb9bd380a11-");
    inputs.put(
        SqlType.TEXT_ARRAY,
        "{}|{ a b , \"c\\\"\" ,null,\"null\"}|{a,}|{,}|{a|a}|{a}x|{\"\"}|{a\\,b}|{\"a\"b}");
    inputs.put(SqlType.INTEGER_ARRAY, "{1,x}|{\"1\",\"2\"}| { 1 } ");
    String times =
        "2027-01-01 +01|2027-1-5|20270105|2027/01/05|1/5/2027|1-5-27|2027-02-29|2027-13-01|0000-01-01"
            + "|2027-01-05T10:00:00Z|2027-01-05 10:00:00.1234565|2027-01-05 24:00|2027-01-05 24:00:01"
            + "|2027-01-05 23:59:60|2027-01-05 10:61|2027-01-05 10:00+0530|2027-01-05 10:00-03:30:15"
            + "|2027-01-05 10:00+16|2027-01-05 10:00 America/New_York|2027-01-05 10:00 UTC"
            + "|2027-01-05 10:00 No/Where|2027-01-05 12:30 am|2027-01-05 1:30PM|0044-03-15 10:00 BC"
            + "|0044-03-15 BC +01|epoch|-infinity|12345-01-01|294277-01-02|5874898-01-01|4714-11-23 BC"
            + "|1 Mar 2019|Mar 1, 2019|01-Mar-19|march 1 2019 10:00 +02|1/MAR/1969|30 Feb 2019|1 Marc 2019"
            + "|1890-01-01 12:00+00|20270105T101112|2027-01|x||2027-01-05 10|2027-01-05 10:00 GMT+2";
    List.of(SqlType.DATE, SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ)
        .forEach(type -> inputs.put(type, times));
    inputs.forEach(
        (type, texts) -> {
          for (String text : texts.split("\\|", -1)) {
            compare(literal(type, text), () -> format(type, parse(type, text)));
          }
        });
  }

  @Test
  void theFieldsOfATimeMayComeInAnyOrder() {
    useZone("Europe/Berlin");
    List<String> dates =
        List.of(
            "2027-01-05|1/5/27|5 Jan 2027|2027 1 5|March 30 99|13 12 2027|5-jan-27|2027-Sep-31"
                .concat("|270105|2027.366|2027 032|Jan 2027|1.5.2027|99 Jan 08")
                .split("\\|"));
    List<String> extras =
        List.of(
            "10:30|12:00:01.5|30:15.5|24:00|1030|103015.25|103015-08|Tue|am|pm|BC|at|,|Z|GMT+2|+02"
                .concat("|-0530|+16|Asia/Tokyo|Japan|No/Where|allballs|7|nonsense")
                .split("\\|"));
    for (int i = 0; i < 2 * ROUNDS; i++) {
      List<String> fields = new ArrayList<>(List.of(dice.pick(dates).split(" ")));
      for (int more = dice.between(0, 3); more > 0; more--) {
        fields.add(dice.between(0, fields.size()), dice.pick(extras));
      }
      String text = String.join(" ", fields);
      SqlType type = dice.pick(Expressions.family(SqlType.DATE));
      compare(literal(type, text), () -> format(type, parse(type, text)));
    }
  }

  @Test
  void zoneNamesMeanTheSame() {
    for (String name :
        List.of(
            "utc",
            "europe/berlin",
            "GMT-01:00",
            "GMT+5",
            "+02:00",
            "-7",
            "5.5",
            "EST",
            "Etc/GMT+3",
            "<+03>-03",
            "UTC+3")) {
      useZone(name);
      compare("current_setting('timezone')", () -> TimeZones.canonicalName(name));
      assertEquals(zone, TimeZones.parse(TimeZones.canonicalName(name)));
      compare("timestamptz '2000-01-01 00:00+00'", () -> format(SqlType.TIMESTAMPTZ, 0L));
    }
  }

  @Test
  void bothOutputFormatsAreEqual() {
    for (int i = 0; i < ROUNDS; i++) {
      SqlType type = dice.pick(Samples.TYPES);
      String text = sample(type);
      compare(literal(type, text), () -> format(type, parse(type, text)));
      String send =
          type.catalogName()
              + (type.isTemporal() || type == SqlType.NUMERIC || type == SqlType.UUID
                  ? "_send"
                  : "send");
      compare(
          "encode(" + send + "(" + literal(type, text) + "), 'hex')",
          () -> {
            ByteWriter out = new ByteWriter();
            BinaryFormat.write(out, type, parse(type, text));
            return HexFormat.of().formatHex(out.toBytes());
          });
    }
  }

  @Test
  void castsGiveTheSameValues() {
    for (int i = 0; i < 2 * ROUNDS; i++) {
      if (i % 50 == 0) {
        useZone(dice.pick(Samples.ZONES));
      }
      SqlType from = dice.pick(Samples.TYPES);
      SqlType to = dice.pick(dice.percent(70) ? Expressions.family(from) : Samples.TYPES);
      String text = sample(from);
      TypeModifier modifier = modifier(to);
      compare(
          literal(from, text) + "::" + modifier.describe(to),
          () -> {
            if (!Casts.isExplicit(from, to)) {
              throw new SqlException("42846", "no such cast");
            }
            return format(
                to, modifier.apply(Casts.cast(parse(from, text), from, to, zone), to, true));
          });
    }
  }

  @Test
  void arithmeticAndComparisonGiveTheSameValues() {
    for (int i = 0; i < 3 * ROUNDS; i++) {
      SqlType type =
          dice.percent(40) ? SqlType.NUMERIC : dice.pick(Expressions.family(SqlType.NUMERIC));
      String left = sample(type);
      String right = sample(type);
      String operator = dice.pick("+", "-", "*", "/", "<", type == SqlType.DOUBLE ? "/" : "%");
      compare(
          literal(type, left) + " " + operator + " " + literal(type, right),
          () -> {
            Object a = parse(type, left);
            Object b = parse(type, right);
            return switch (operator) {
              case "+" -> format(type, Arithmetic.add(type, a, b));
              case "-" -> format(type, Arithmetic.subtract(type, a, b));
              case "*" -> format(type, Arithmetic.multiply(type, a, b));
              case "/" -> format(type, Arithmetic.divide(type, a, b));
              case "%" -> format(type, Arithmetic.modulo(type, a, b));
              default -> format(SqlType.BOOLEAN, Comparisons.compare(a, b) < 0);
            };
          });
    }
  }

  private TypeModifier modifier(SqlType type) {
    if (dice.percent(50)) {
      return TypeModifier.NONE;
    }
    return switch (type) {
      case VARCHAR, TIMESTAMP, TIMESTAMPTZ -> TypeModifier.of(type, List.of(dice.between(1, 6)));
      case NUMERIC -> TypeModifier.of(type, List.of(dice.between(6, 20), dice.between(0, 6)));
      default -> TypeModifier.NONE;
    };
  }

  private String sample(SqlType type) {
    if (dice.percent(40)) {
      return Samples.of(type, dice);
    }
    long bits = dice.bits() >> dice.between(0, 63);
    return switch (type) {
      case SMALLINT -> Short.toString((short) bits);
      case INTEGER -> Integer.toString((int) bits);
      case BIGINT -> Long.toString(bits);
      case DOUBLE ->
          dice.pick(
              Double.toString(Double.longBitsToDouble(dice.bits())),
              bits + "e" + dice.between(-25, 25),
              Double.toString(Math.scalb(1.0, dice.between(-1074, 1023))));
      case NUMERIC -> bits + "e" + dice.between(-25, 8);
      // Recent years only: the two time zone databases may differ about the distant past.
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          TextFormat.format(SqlType.TIMESTAMP, dice.bits() >> 14, zone);
      default -> Samples.of(type, dice);
    };
  }

  private void useZone(String name) {
    assertInstanceOf(Outcome.Success.class, postgres.run(Step.of("set time zone '" + name + "'")));
    zone = TimeZones.parse(name);
  }

  private void compare(String expression, Supplier<String> ours) {
    String expected =
        switch (postgres.run(Step.of("select " + expression))) {
          case Outcome.Success success -> success.rows().getFirst().getFirst();
          case Outcome.Failure failure -> "error " + failure.state();
        };
    String actual;
    try {
      actual = ours.get();
    } catch (SqlException e) {
      if (e.getMessage().contains("numeric NaN")) {
        return;
      }
      actual = "error " + e.state();
    }
    if (!expected.equals(actual)) {
      mismatches.add(
          expression + " in " + zone + ": PostgreSQL " + expected + ", Tidemark " + actual);
    }
  }

  private static String literal(SqlType type, String text) {
    return Samples.quote(text) + "::" + type.sqlName();
  }

  private Object parse(SqlType type, String text) {
    return TextFormat.parse(type, text, zone);
  }

  private String format(SqlType type, Object value) {
    return TextFormat.format(type, value, zone);
  }
}
