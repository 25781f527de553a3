package tidemark.builtin.session.copy;

import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.sql.ResultColumn;
import tidemark.sql.syntax.Statement;

/** Writes rows as lines of PostgreSQL's text or CSV format. */
public final class LineWriter {
  private final Statement.CopyOptions options;
  private final List<ResultColumn> columns;
  private final ZoneId zone;
  private final byte[] nullText;
  private final ByteWriter field = new ByteWriter();

  public LineWriter(Statement.CopyOptions options, List<ResultColumn> columns, ZoneId zone) {
    this.options = options;
    this.columns = columns;
    this.zone = zone;
    nullText = options.nullText().getBytes(StandardCharsets.UTF_8);
  }

  public void writeHeader(ByteWriter out) {
    for (int i = 0; i < columns.size(); i++) {
      field.clear();
      TextFormat.write(field, SqlType.TEXT, columns.get(i).name(), zone);
      writeField(out);
      endField(i, out);
    }
  }

  /** Writes the next of a result's rows. */
  public void write(ByteReader rows, ByteWriter out) {
    byte[] row = rows.array();
    int position = rows.skip(rows.varInt());
    for (int i = 0; i < columns.size(); i++, position = Rows.skip(row, position)) {
      if (Rows.isNull(row, position)) {
        out.raw(nullText);
      } else {
        field.clear();
        TextFormat.writeStored(field, columns.get(i).type(), row, position, zone);
        writeField(out);
      }
      endField(i, out);
    }
  }

  private void endField(int column, ByteWriter out) {
    out.int8(column == columns.size() - 1 ? '\n' : options.delimiter());
  }

  private void writeField(ByteWriter out) {
    if (!options.csv()) {
      writeEscaped(field.array(), field.size(), out);
    } else if (needsQuotes(field.array(), field.size())) {
      writeQuoted(field.array(), field.size(), out);
    } else {
      out.raw(field.array(), 0, field.size());
    }
  }

  private void writeEscaped(byte[] text, int length, ByteWriter out) {
    for (int i = 0; i < length; i++) {
      byte next = text[i];
      if (next >= '\b' && next <= '\r') {
        out.int8('\\').int8(LineReader.CONTROL_LETTERS.charAt(next - '\b'));
      } else if (next == '\\' || next == options.delimiter()) {
        out.int8('\\').int8(next);
      } else {
        out.int8(next);
      }
    }
  }

  private boolean needsQuotes(byte[] text, int length) {
    boolean looksLikeEnd = columns.size() == 1 && length == 2 && text[0] == '\\' && text[1] == '.';
    if (looksLikeEnd || Arrays.equals(text, 0, length, nullText, 0, nullText.length)) {
      return true;
    }
    for (int i = 0; i < length; i++) {
      byte next = text[i];
      if (next == options.delimiter() || next == options.quote() || next == '\n' || next == '\r') {
        return true;
      }
    }
    return false;
  }

  private void writeQuoted(byte[] text, int length, ByteWriter out) {
    out.int8(options.quote());
    for (int i = 0; i < length; i++) {
      if (text[i] == options.quote() || text[i] == options.escape()) {
        out.int8(options.escape());
      }
      out.int8(text[i]);
    }
    out.int8(options.quote());
  }
}
