package tidemark.builtin.session.copy;

import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.sql.syntax.Statement;

/**
 * Cuts {@code COPY} data into lines, however it is cut into pieces. As in PostgreSQL, the first
 * line's ending (LF, CRLF or CR) must end every line, so that a stray one is never taken for data.
 */
final class LineSplitter {
  static final int MAX_LINE_BYTES = 8 << 20;

  /** Takes each line, without its ending. */
  interface Listener {
    void onLine(byte[] line, int length, boolean hasEnding);
  }

  private enum Ending {
    UNKNOWN,
    LF,
    CRLF,
    CR
  }

  private final Statement.CopyOptions options;
  private final Listener listener;
  private final ByteWriter line = new ByteWriter();
  private Ending ending = Ending.UNKNOWN;
  private boolean quoted;
  private boolean escaped;
  private boolean afterReturn;

  /** The line of the file on which the current record starts, and the breaks inside it so far. */
  private long lineNumber = 1;

  private long innerBreaks;

  LineSplitter(Statement.CopyOptions options, Listener listener) {
    this.options = options;
    this.listener = listener;
  }

  long lineNumber() {
    return lineNumber;
  }

  int heldBytes() {
    return line.array().length;
  }

  void read(byte[] data) {
    int start = 0;
    for (int i = 0; i < data.length; i++) {
      byte next = data[i];
      if (afterReturn) {
        afterReturn = false;
        boolean pair = next == '\n' && ending != Ending.CR;
        endLine(pair ? Ending.CRLF : Ending.CR);
        if (pair) {
          start = i + 1;
          continue;
        }
      }
      if (isData(next)) {
        continue;
      }
      append(data, start, i);
      start = i + 1;
      if (next == '\r') {
        afterReturn = true;
      } else {
        endLine(Ending.LF);
      }
    }
    append(data, start, data.length);
  }

  void finish() {
    if (afterReturn) {
      endLine(Ending.CR);
    } else if (line.size() > 0) {
      listener.onLine(line.array(), line.size(), false);
    }
  }

  /** Follows quotes and escapes, and gives false for a byte that ends the line. */
  private boolean isData(byte next) {
    boolean isBreak = next == '\n' || next == '\r';
    boolean literal = quoted || escaped;
    if (escaped) {
      escaped = false;
    } else if (!options.csv()) {
      escaped = next == '\\';
    } else if (next == options.quote()) {
      quoted = !quoted;
    } else {
      escaped = quoted && next == options.escape();
    }
    if (literal && next == (ending == Ending.CR ? '\r' : '\n')) {
      innerBreaks++;
    }
    return literal || !isBreak;
  }

  private void append(byte[] data, int from, int to) {
    if (to - from > MAX_LINE_BYTES - line.size()) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the line is longer than %d MiB%s"
              .formatted(MAX_LINE_BYTES >> 20, quoted ? "; is a closing quote missing?" : ""));
    }
    line.raw(data, from, to - from);
  }

  private void endLine(Ending found) {
    if (ending != Ending.UNKNOWN && ending != found) {
      throw LineReader.badFormat(
          "it ends with %s, but the first line ends with %s; %s a line break inside a value"
              .formatted(found, ending, options.csv() ? "quote" : "escape"));
    }
    ending = found;
    listener.onLine(line.array(), line.size(), true);
    line.clear();
    lineNumber += 1 + innerBreaks;
    innerBreaks = 0;
  }
}
