package tidemark.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.conformance.Outcome.Failure;
import tidemark.conformance.Outcome.Success;
import tidemark.core.Casts;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.sql.function.Builtin;
import tidemark.sql.function.Library;
import tidemark.testkit.Postgres;

/**
 * Calls each signature of the library with awkward values, some with no type or a narrower one, so
 * that the choice among signatures is compared with PostgreSQL's too.
 */
class LibraryTest {
  private static final int CALLS_PER_SIGNATURE = 12;
  private static final List<SqlType> ANY =
      Stream.concat(
              Samples.TYPES.stream(),
              Stream.of(
                  SqlType.INTERVAL,
                  SqlType.JSON,
                  SqlType.JSONB,
                  SqlType.TEXT_ARRAY,
                  SqlType.TIMESTAMPTZ_ARRAY))
          .toList();
  private static final List<String> UNITS =
      List.of(
          "microseconds",
          "milliseconds",
          "second",
          "minute",
          "hour",
          "day",
          "week",
          "month",
          "quarter",
          "year",
          "dow",
          "isodow",
          "doy",
          "isoyear",
          "epoch");
  private static final List<String> PATTERN_PARTS =
      List.of(
          "a",
          "b",
          "A",
          "é",
          "😀",
          " ",
          "1",
          ".",
          "*",
          "+",
          "?",
          "|",
          "(",
          ")",
          "(?:",
          "^",
          "$",
          "[",
          "]",
          "[^",
          "-",
          "a-c",
          "[a-b]",
          "[^a]",
          "[[:upper:]]",
          "{2}",
          "{0,1}",
          "{1,}",
          "{",
          "}",
          "\\d",
          "\\w",
          "\\S",
          "\\.",
          "\\",
          "\\b",
          "(a|ab)");

  @AutoClose private static Postgres server;
  @AutoClose private static JdbcEngine postgres;

  private final Engine tidemark = new MemoryEngine();
  private final List<String> wrong = new ArrayList<>();

  @BeforeAll
  static void startServer() throws Exception {
    server = Postgres.start(Postgres.versions().getLast());
    postgres = JdbcEngine.to(server, false);
  }

  @Test
  void everySignatureGivesWhatPostgresDoes() {
    Set<String> unanswered =
        Library.signatures().stream()
            .map(Builtin::name)
            .collect(Collectors.toCollection(TreeSet::new));
    for (long seed : Scenario.seeds(2)) {
      Dice dice = new Dice(seed);
      for (Builtin builtin : Library.signatures()) {
        agrees("set time zone '" + dice.pick(Samples.ZONES) + "'");
        for (int i = 0; i < CALLS_PER_SIGNATURE; i++) {
          if (agrees(call(builtin, dice))) {
            unanswered.remove(builtin.name());
          }
        }
      }
    }
    assertNoneWrong();
    assertEquals(Set.of(), unanswered);
  }

  @Test
  void regularExpressionsMatchWhatTheyDoInPostgres() {
    int answered = 0;
    for (long seed : Scenario.seeds(2)) {
      Dice dice = new Dice(seed);
      for (int i = 0; i < 2000; i++) {
        String pattern =
            Samples.quote(String.join("", dice.repeat(0, 5, () -> dice.pick(PATTERN_PARTS))));
        String text =
            Samples.quote(
                String.join(
                    "",
                    dice.repeat(
                        0,
                        6,
                        () ->
                            dice.pick(
                                "a", "a", "b", "b", "A", "1", " ", "-", "\n", "]", "é", "😀"))));
        answered +=
            agrees(
                    dice.percent(50)
                        ? "select " + text + dice.pick(" ~ ", " ~* ", " !~ ") + pattern
                        : "select regexp_replace(%s, %s, '_', '%s')"
                            .formatted(text, pattern, dice.pick("", "g", "gi")))
                ? 1
                : 0;
      }
    }
    assertNoneWrong();
    assertTrue(answered > 500, "only " + answered + " were answered");
  }

  private void assertNoneWrong() {
    assertEquals(
        "",
        wrong.stream()
            .sorted(Comparator.comparingInt(String::length))
            .limit(60)
            .collect(Collectors.joining("\n")));
  }

  /** Whether both give the same rows. Either may refuse for its own reason, if both do. */
  private boolean agrees(String sql) {
    Outcome expected = postgres.run(Step.of(sql));
    Outcome actual = tidemark.run(Step.of(sql));
    boolean isAllowed =
        actual instanceof Failure ours
            ? ours.state().equals(SqlState.FEATURE_NOT_SUPPORTED)
                || (expected instanceof Failure && !ours.state().equals(SqlState.INTERNAL_ERROR))
            : expected.equals(actual);
    if (!isAllowed) {
      wrong.add(
          "%s in %s\n    PostgreSQL: %.300s\n    Tidemark:   %.300s"
              .formatted(sql, postgres.parameterStatus("TimeZone"), expected, actual));
    }
    return isAllowed && actual instanceof Success;
  }

  private static String call(Builtin builtin, Dice dice) {
    int count = builtin.parameters().size() + (builtin.variadic() ? dice.between(-1, 2) : 0);
    List<String> arguments =
        IntStream.range(0, count).mapToObj(i -> argument(builtin, i, dice)).toList();
    String name = builtin.name();
    if (!builtin.columns().isEmpty()) {
      return "select * from %s(%s) limit 20".formatted(name, String.join(", ", arguments));
    }
    return "select "
        + switch (name) {
          case "[]" -> "(%s)[%s]".formatted(arguments.getFirst(), arguments.getLast());
          case "extract" -> "extract(%s from %s)".formatted(dice.pick(UNITS), arguments.getLast());
          case "position" ->
              "position(%s in %s)".formatted(arguments.getLast(), arguments.getFirst());
          case String operator when !Character.isLetter(name.charAt(0)) ->
              (count == 2 ? arguments.getFirst() : "") + " " + operator + " " + arguments.getLast();
          default -> name + "(" + String.join(", ", arguments) + ")";
        };
  }

  private static String argument(Builtin builtin, int position, Dice dice) {
    SqlType wanted = builtin.parameter(position);
    boolean isSeries = builtin.name().equals("generate_series");
    SqlType type =
        wanted == SqlType.UNKNOWN
            ? dice.pick(ANY)
            : dice.percent(15)
                ? dice.pick(
                    Stream.concat(Stream.of(wanted), ANY.stream())
                        .filter(each -> Casts.isImplicit(each, wanted))
                        .toList())
                : wanted;
    String text =
        isSeries
            ? (type == SqlType.INTERVAL
                ? dice.pick("1 day", "-7 hours", "1 mon", "0")
                : Samples.common(type, dice))
            : builtin.name().matches("repeat|[lr]pad") && type.isInteger()
                ? Samples.common(type, dice)
                : wanted == SqlType.TEXT ? word(builtin.name(), position, dice) : value(type, dice);
    return (dice.percent(5) ? "null" : Samples.quote(text))
        + dice.maybe(
            85, "::" + (type.isArray() ? type.element().catalogName() + "[]" : type.catalogName()));
  }

  private static String word(String function, int position, Dice dice) {
    return switch (function + " " + position) {
      case "date_part 0", "date_trunc 0" -> dice.pick(UNITS);
      case "timezone 0", "date_trunc 2" -> dice.pick(Samples.ZONES);
      case "to_char 1" ->
          String.join(
              "",
              dice.repeat(
                  0,
                  4,
                  () ->
                      dice.pick(
                          "YYYY", "YY", "MM", "DD", "HH24", "HH", "MI", "SS", "MS", "US", "IW", "Q",
                          "AM", "FM", "Month", "Mon", "Day", "Dy", "-", " ", "_", "\"T\"", ".")));
      case "format 0" ->
          String.join("", dice.repeat(0, 3, () -> dice.pick("%s", "%s", "%%", "%", "é")));
      case "regexp_replace 3" -> dice.pick("", "g", "i");
      default -> value(SqlType.TEXT, dice);
    };
  }

  private static String value(SqlType type, Dice dice) {
    if (type.isArray()) {
      return "{"
          + dice.list(
              0,
              3,
              () ->
                  dice.percent(15)
                      ? "null"
                      : '"' + value(type.element(), dice).replaceAll("[\"\\\\]", "\\\\$0") + '"')
          + "}";
    }
    return switch (type) {
      case JSON, JSONB -> json(2, dice);
      case INTERVAL ->
          dice.pick(
              "0",
              "1 day",
              "24 hours",
              "-1 mon 3 days",
              "1 year -00:00:01.5",
              "13 mons 45 days 100:59:59.999999",
              "-1.5 weeks",
              "P1DT2H",
              "1 ms");
      default -> Samples.of(type, dice);
    };
  }

  private static String json(int depth, Dice dice) {
    return switch (depth == 0 ? 0 : dice.between(0, 2)) {
      case 0 ->
          dice.pick(
              "null",
              "true",
              "false",
              "1",
              "1.0",
              "-2e1",
              "\"a\"",
              "\"b\"",
              "\"1\"",
              "\"\\u00e9\\n\\/\"",
              "\"\\ud83d\\ude00\"",
              " 3 ");
      case 1 -> "[" + dice.list(0, 3, () -> json(depth - 1, dice)) + "]";
      default ->
          "{"
              + dice.list(
                  0,
                  3,
                  () ->
                      '"'
                          + dice.pick("a", "b", "ab", "1", "é", "")
                          + "\" :"
                          + json(depth - 1, dice))
              + "}";
    };
  }
}
