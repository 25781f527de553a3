package tidemark.builtin.session.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.ResultColumn;
import tidemark.sql.syntax.Statement.CopyOptions;

class LinesTest {
  private static final CopyOptions TEXT = new CopyOptions(false, false, '\t', "\\N", '"', '"');
  private static final CopyOptions CSV = new CopyOptions(true, false, ',', "", '"', '"');
  private static final CopyOptions HEADED = new CopyOptions(true, true, ';', "", '"', '"');
  private static final CopyOptions BACKSLASHED = new CopyOptions(true, false, ',', "-", '\'', '\\');
  private static final List<ResultColumn> COLUMNS =
      List.of(new ResultColumn("a", SqlType.TEXT), new ResultColumn("b", SqlType.TEXT));

  @Test
  void readsCsvAsSpreadsheetsSaveIt() {
    assertEquals(
        "[[1, x;\"y\"\r\nz], [null, ]]",
        read(HEADED, "\uFEFFa;b\r\n1;\"x;\"\"y\"\"\r\nz\"\r\n;\"\""));
    assertEquals("[[1, 2], [3, 4]]", read(CSV, "1,2\r3,4\r"));
  }

  @Test
  void readsTheEscapesOfTheTextFormat() {
    assertEquals(
        "[[A\tB\\, null], [\\N, é]]", read(TEXT, "\\101\\t\\x42\\\\\t\\N\n\\\\N\té\n\\.\n"));
  }

  @Test
  void errorsNameTheLineAndTheCause() {
    assertFails("line 3: missing data for column \"b\"", CSV, "1,\"two\nlines\"\n\n");
    assertFails("line 2: missing data for column \"b\"; the line is blank", CSV, "1,2\n \n");
    assertFails(
        "line 1: missing data for column \"b\"; the file may need DELIMITER ';'", CSV, "1;2\n");
    assertFails("line 1: extra data", CSV, "1,2,3\n");
    assertFails("line 2: unterminated CSV quoted field", CSV, "1,2\n3,\"4\n5,6\n");
    assertFails("line 2: it ends with CRLF, but the first line ends with LF", CSV, "1,2\n3,4\r\n");
    assertFails("line 1: the data starts with a byte order mark", CSV, "\uFEFF1,2\n");
    assertFails("line 3: data follows the end marker", CSV, "1,2\n\\.\n3,4\n");
    assertFails("line 1, column b: invalid byte sequence", TEXT, "1\t\\351\n");
  }

  @Test
  void whatIsWrittenIsReadBack() {
    String alphabet = "ab,;\t\r\n\"'\\.N-é";
    for (int seed = 0; seed < 2000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      CopyOptions options = List.of(TEXT, CSV, HEADED, BACKSLASHED).get(seed % 4);
      LineWriter writer = new LineWriter(options, COLUMNS, ZoneOffset.UTC);
      ByteWriter out = new ByteWriter();
      if (options.header()) {
        writer.writeHeader(out);
      }
      List<List<Object>> rows = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        Object[] row = new Object[2];
        Arrays.setAll(row, _ -> random.nextInt(8) == 0 ? null : text(alphabet, random));
        writer.write(new ByteReader(new ByteWriter().bytes(Rows.encode(row)).toBytes()), out);
        rows.add(Arrays.asList(row));
      }
      assertEquals(rows, read(options, out.toBytes(), 1 + random.nextInt(9)), "seed " + seed);
    }
  }

  private static String text(String alphabet, SplittableRandom random) {
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(4), 0, alphabet.length())
        .forEach(i -> text.append(alphabet.charAt(i)));
    return text.toString();
  }

  private static void assertFails(String expected, CopyOptions options, String data) {
    String message = assertThrows(SqlException.class, () -> read(options, data)).getMessage();
    assertTrue(message.startsWith("COPY t, " + expected), message);
  }

  private static String read(CopyOptions options, String data) {
    byte[] bytes = data.getBytes(StandardCharsets.UTF_8);
    List<List<Object>> rows = read(options, bytes, bytes.length);
    assertEquals(rows, read(options, bytes, 1));
    return rows.toString();
  }

  private static List<List<Object>> read(CopyOptions options, byte[] data, int pieceBytes) {
    List<List<Object>> rows = new ArrayList<>();
    LineReader reader =
        new LineReader(
            "t",
            COLUMNS,
            options,
            ZoneOffset.UTC,
            row -> rows.add(Arrays.asList(Rows.decode(row))));
    for (int start = 0; start < data.length; start += pieceBytes) {
      reader.read(Arrays.copyOfRange(data, start, Math.min(data.length, start + pieceBytes)));
    }
    reader.finish();
    return rows;
  }
}
