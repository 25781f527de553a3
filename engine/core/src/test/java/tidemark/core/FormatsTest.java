package tidemark.core;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FormatsTest {
  private static final ZoneId BERLIN = TimeZones.parse("europe/berlin");

  @Provide
  Arbitrary<Samples.Typed> values() {
    return Samples.ofOneType(3);
  }

  @Provide
  Arbitrary<String> noise() {
    return Arbitraries.strings().withChars("0123456789-+.:/eT {},\"\\nBC").ofMaxLength(24);
  }

  @Property(tries = 3000, seed = "1")
  void bothFormatsReadWhatTheyWrite(@ForAll("values") Samples.Typed typed) {
    assertRoundTrips(typed.type(), typed.values().getFirst());
    List<Object> array = new ArrayList<>(typed.values());
    array.add(null);
    assertRoundTrips(typed.type().array(), array);
  }

  @Test
  void anArrayHasAtMostAHundredThousandElements() {
    SqlType type = SqlType.INTEGER.array();
    List<Object> most = Collections.nCopies(100_000, 1L);
    assertEquals(most, TextFormat.parse(type, TextFormat.format(type, most, BERLIN), BERLIN));
    List<Object> tooMany = Collections.nCopies(100_001, 1L);
    String text = TextFormat.format(type, tooMany, BERLIN);
    assertEquals(
        "54000",
        assertThrows(SqlException.class, () -> TextFormat.parse(type, text, BERLIN)).state());
    ByteWriter binary = new ByteWriter();
    BinaryFormat.write(binary, type, tooMany);
    assertEquals(
        "54000",
        assertThrows(
                SqlException.class,
                () -> BinaryFormat.parse(type, binary.array(), 0, binary.size()))
            .state());
  }

  @Property(tries = 5000, seed = "1")
  void anyInputGivesAValueOrASqlError(
      @ForAll SqlType type, @ForAll("noise") String text, @ForAll byte[] bytes) {
    for (Supplier<Object> parse :
        List.<Supplier<Object>>of(
            () -> TextFormat.parse(type, text, BERLIN),
            () -> BinaryFormat.parse(type, bytes, 0, bytes.length))) {
      try {
        assertRoundTrips(type, parse.get());
      } catch (SqlException e) {
        boolean isLongName =
            e.state().equals("42622") && (type == SqlType.NAME || type == SqlType.NAME_ARRAY);
        assertTrue(isLongName || e.state().matches("22...|08P01|0A000|42804"), e.state());
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DATE          | 2027-01-01 +01             | 2027-01-01
          TIMESTAMP     | 2027-01-01T10:00:00.120Z   | 2027-01-01 10:00:00.12
          TIMESTAMPTZ   | 2027-07-01 10:00:00+00:00  | 2027-07-01 12:00:00+02
          TIMESTAMPTZ   | 2027-03-28 02:30           | 2027-03-28 03:30:00+02
          TIMESTAMPTZ   | 2027-10-31 02:30           | 2027-10-31 02:30:00+01
          INTEGER_ARRAY | {"1", 2,NULL}              | {1,2,NULL}
          BOOLEAN       | Yes                        | t
          NUMERIC       | 1.50e3                     | 1500
          DOUBLE        | 1e23                       | 9.999999999999999e+22
          DATE          | January 8, 99 BC           | 0099-01-08 BC
          DATE          | 2027.032                   | 2027-02-01
          DATE          | (2027-01-05)!              | 2027-01-05
          DATE          | J2451545                   | 2000-01-01
          TIMESTAMP     | Jan 5 10:00:00 2027        | 2027-01-05 10:00:00
          TIMESTAMPTZ   | Tue, 05 Jan 2027 10:00 GMT | 2027-01-05 11:00:00+01
          INTEGER       | -1_000                     | -1000
          SMALLINT      | -0x8000                    | -32768
          BIGINT        | 0b_1_01                    | 5
          NUMERIC       | 0o17                       | 15
          NUMERIC       | 1_0.0_5e0_1                | 100.5
          DOUBLE        | 0.00001                    | 1e-05
          """)
  void textIsReadAsClientsSendIt(SqlType type, String input, String output) {
    assertEquals(output, TextFormat.format(type, TextFormat.parse(type, input, BERLIN), BERLIN));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TIMESTAMPTZ | 2027-01-05 10:00 PST     | 0A000
          TIMESTAMPTZ | 2027-01-05 10:00 MET DST | 0A000
          TIMESTAMP   | tomorrow 10:00           | 0A000
          NUMERIC     | 1e400                    | 0A000
          DOUBLE      | 0x1p3                    | 0A000
          TIMESTAMPTZ | 2027-02-30 10:00 PST     | 22008
          DATE        | not a date               | 22007
          NUMERIC     | 1e131072                 | 22003
          NUMERIC     | 1_.5                     | 22P02
          SMALLINT    | 0x8000                   | 22003
          SMALLINT    | 99999.5                  | 22003
          INTEGER     | 1__0                     | 22P02
          INTEGER     | 0x                       | 22P02
          """)
  void onlyInvalidInputIsCalledInvalid(SqlType type, String input, String state) {
    assertEquals(
        state,
        assertThrows(SqlException.class, () -> TextFormat.parse(type, input, BERLIN)).state());
  }

  @Test
  void aBinaryArrayMustStartAtOne() {
    ByteWriter out = new ByteWriter();
    BinaryFormat.write(out, SqlType.INTEGER_ARRAY, List.of(7L));
    byte[] bytes = out.toBytes();
    bytes[19] = 0;
    SqlException error =
        assertThrows(
            SqlException.class,
            () -> BinaryFormat.parse(SqlType.INTEGER_ARRAY, bytes, 0, bytes.length));
    assertEquals("0A000", error.state());
  }

  @ParameterizedTest
  @ValueSource(strings = {"9e399", "-1e-1000", "1.7976931348623157e308", "4.9e-324"})
  void numericsAtTheBoundsRoundTrip(String text) {
    assertRoundTrips(SqlType.NUMERIC, TextFormat.parse(SqlType.NUMERIC, text, BERLIN));
  }

  @ParameterizedTest
  @CsvSource({"100, 0, 0A000", "32767, 0, 0A000", "-32768, 0, 22003", "0, 1001, 0A000"})
  void aShortBinaryNumericCannotStandForAHugeOne(int weight, int scale, String state) {
    ByteWriter one = new ByteWriter().bigEndian(1, 2).bigEndian(weight, 2).bigEndian(0, 2);
    byte[] bytes = one.bigEndian(scale, 2).bigEndian(1, 2).toBytes();
    SqlException error =
        assertThrows(
            SqlException.class, () -> BinaryFormat.parse(SqlType.NUMERIC, bytes, 0, bytes.length));
    assertEquals(state, error.state());
  }

  @Test
  void textMustBeUtf8WithNoZeroByte() {
    for (byte[] bad : new byte[][] {{'a', (byte) 0xC3}, {'a', 0}}) {
      assertEquals(
          "22021", assertThrows(SqlException.class, () -> TextFormat.utf8(bad, 0, 2)).state());
    }
  }

  private static void assertRoundTrips(SqlType type, Object value) {
    assertEquals(value, TextFormat.parse(type, TextFormat.format(type, value, BERLIN), BERLIN));
    ByteWriter binary = new ByteWriter();
    BinaryFormat.write(binary, type, value);
    assertEquals(value, BinaryFormat.parse(type, binary.array(), 0, binary.size()));

    byte[] row = Rows.encode(new Object[] {value});
    ByteWriter stored = new ByteWriter();
    BinaryFormat.writeStored(stored, type, row, 0);
    assertArrayEquals(binary.toBytes(), stored.toBytes());
    stored.clear();
    TextFormat.writeStored(stored, type, row, 0, BERLIN);
    assertEquals(
        TextFormat.format(type, value, BERLIN), TextFormat.utf8(stored.array(), 0, stored.size()));
    assertEquals(value, TextFormat.parse(type, stored.array(), 0, stored.size(), BERLIN));
  }

  @ParameterizedTest
  @CsvSource({
    "SMALLINT, 32768, 22003",
    "INTEGER, 2147483648, 22003",
    "BIGINT, 9223372036854775808, 22003",
    "INTEGER, '', 22P02",
    "INTEGER, 1:, 22P02"
  })
  void integersAreCheckedWhenReadFromBytes(SqlType type, String text, String state) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    assertEquals(
        state,
        assertThrows(
                SqlException.class, () -> TextFormat.parse(type, bytes, 0, bytes.length, BERLIN))
            .state());
  }
}
