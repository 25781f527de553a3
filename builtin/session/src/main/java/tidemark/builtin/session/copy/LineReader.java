package tidemark.builtin.session.copy;

import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.TextFormat;
import tidemark.sql.ResultColumn;
import tidemark.sql.syntax.Statement;

/**
 * Turns PostgreSQL's text or CSV format into encoded rows. General CSV libraries will not do: they
 * pull their input, and cannot tell NULL from a quoted empty string the way {@code COPY} does.
 */
public final class LineReader {
  /** The letters that stand for the control characters from backspace to carriage return. */
  static final String CONTROL_LETTERS = "btnvfr";

  private static final List<Character> COMMON_DELIMITERS = List.of('\t', ';', '|', ',');
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final String table;
  private final List<ResultColumn> columns;
  private final Statement.CopyOptions options;
  private final ZoneId zone;
  private final Consumer<byte[]> onRow;
  private final byte[] nullText;
  private final LineSplitter splitter;
  private final ByteWriter field = new ByteWriter();
  private final ByteWriter row = new ByteWriter();

  private boolean sawEndMarker;
  private @Nullable String failingColumn;

  public LineReader(
      String table,
      List<ResultColumn> columns,
      Statement.CopyOptions options,
      ZoneId zone,
      Consumer<byte[]> onRow) {
    this.table = table;
    this.columns = columns;
    this.options = options;
    this.zone = zone;
    this.onRow = onRow;
    nullText = options.nullText().getBytes(StandardCharsets.UTF_8);
    splitter = new LineSplitter(options, this::onLine);
  }

  public void read(byte[] data) {
    try {
      splitter.read(data);
    } catch (SqlException error) {
      throw located(error);
    }
  }

  /** Takes a last line that has no ending. */
  public void finish() {
    try {
      splitter.finish();
    } catch (SqlException error) {
      throw located(error);
    }
  }

  public long heldBytes() {
    return (long) splitter.heldBytes() + field.array().length + row.array().length;
  }

  /** The line on which the row that is being read starts. */
  public long lineNumber() {
    return splitter.lineNumber();
  }

  /** Names a line in an error that its row met after it was read. */
  public SqlException located(SqlException error, long line) {
    return located(error, line, "");
  }

  private SqlException located(SqlException error) {
    return located(error, lineNumber(), failingColumn == null ? "" : ", column " + failingColumn);
  }

  private SqlException located(SqlException error, long line, String column) {
    return new SqlException(
        error.state(), "COPY %s, line %d%s: %s".formatted(table, line, column, error.getMessage()));
  }

  private void onLine(byte[] line, int length, boolean hasEnding) {
    if (sawEndMarker) {
      if (length > 0) {
        throw badFormat("data follows the end marker \\.");
      }
    } else if (length == 2 && line[0] == '\\' && line[1] == '.' && (hasEnding || !options.csv())) {
      // In CSV these two characters are also a value, which only a line's ending makes a marker.
      sawEndMarker = true;
    } else if (splitter.lineNumber() > 1) {
      readRow(line, length);
    } else if (!options.header()) {
      int mark = BYTE_ORDER_MARK.length;
      if (Arrays.equals(line, 0, Math.min(length, mark), BYTE_ORDER_MARK, 0, mark)) {
        throw badFormat("the data starts with a byte order mark; save it as UTF-8 without one");
      }
      readRow(line, length);
    } else {
      TextFormat.utf8(line, 0, length);
    }
  }

  private void readRow(byte[] line, int length) {
    row.clear();
    int start = 0;
    SqlException badValue = null;
    String badColumn = null;
    for (ResultColumn column : columns) {
      if (start > length) {
        throw badFormat(
            "missing data for column \"" + column.name() + "\"" + likelyCause(line, length));
      }
      field.clear();
      int end = options.csv() ? readCsv(line, start, length) : readText(line, start, length);
      if (Arrays.equals(line, start, end, nullText, 0, nullText.length)) {
        Rows.append(row, null);
      } else if (badValue == null) {
        try {
          Rows.append(row, TextFormat.parse(column.type(), field.array(), 0, field.size(), zone));
        } catch (SqlException error) {
          badValue = error;
          badColumn = column.name();
        }
      }
      start = end + 1;
    }
    if (start <= length) {
      throw badFormat("extra data after last expected column");
    }
    // A wrong number of fields comes first, as it is the likelier cause of a bad value.
    if (badValue != null) {
      failingColumn = badColumn;
      throw badValue;
    }
    onRow.accept(row.toBytes());
  }

  /** Why a line has too few fields, if it shows. */
  private String likelyCause(byte[] line, int length) {
    String text = new String(line, 0, length, StandardCharsets.UTF_8);
    if (text.isBlank()) {
      return "; the line is blank";
    }
    for (char other : COMMON_DELIMITERS) {
      if (other != options.delimiter()
          && text.chars().filter(next -> next == other).count() >= columns.size() - 1) {
        return "; the file may need DELIMITER " + (other == '\t' ? "E'\\t'" : "'" + other + "'");
      }
    }
    return "";
  }

  /** Unquotes a field, and gives the position of its delimiter or of the line's end. */
  private int readCsv(byte[] line, int start, int length) {
    boolean quoted = false;
    int position = start;
    for (; position < length; position++) {
      byte next = line[position];
      if (!quoted && next == options.delimiter()) {
        break;
      }
      if (quoted && next == options.escape() && isEscapable(line, position + 1, length)) {
        field.int8(line[++position]);
      } else if (next == options.quote()) {
        quoted = !quoted;
      } else {
        field.int8(next);
      }
    }
    if (quoted) {
      throw badFormat("unterminated CSV quoted field");
    }
    return position;
  }

  private boolean isEscapable(byte[] line, int position, int length) {
    return position < length
        && (line[position] == options.escape() || line[position] == options.quote());
  }

  /** Unescapes a field, and gives the position of its delimiter or of the line's end. */
  private int readText(byte[] line, int start, int length) {
    int position = start;
    while (position < length && line[position] != options.delimiter()) {
      byte next = line[position++];
      if (next != '\\') {
        field.int8(next);
      } else if (position < length) {
        position = readEscape(line, position, length);
      }
    }
    return position;
  }

  private int readEscape(byte[] line, int start, int length) {
    byte letter = line[start];
    if (Character.digit(letter, 8) >= 0) {
      return readNumber(line, start, Math.min(length, start + 3), 8);
    }
    if (letter == 'x' && start + 1 < length && Character.digit(line[start + 1], 16) >= 0) {
      return readNumber(line, start + 1, Math.min(length, start + 3), 16);
    }
    if (letter == '.') {
      throw badFormat("the end marker \\. must be alone on its line");
    }
    int control = CONTROL_LETTERS.indexOf(letter);
    field.int8(control < 0 ? letter : '\b' + control);
    return start + 1;
  }

  private int readNumber(byte[] line, int start, int end, int radix) {
    int value = 0;
    int position = start;
    while (position < end && Character.digit(line[position], radix) >= 0) {
      value = value * radix + Character.digit(line[position++], radix);
    }
    field.int8(value);
    return position;
  }

  static SqlException badFormat(String cause) {
    return new SqlException("22P04", cause);
  }
}
