package tidemark.core;

import static tidemark.core.DateTimes.MICROS_PER_DAY;
import static tidemark.core.DateTimes.MICROS_PER_SECOND;
import static tidemark.core.NumberText.writeDigits;

import java.time.LocalDate;
import java.time.ZoneId;

/** Writes dates and timestamps in PostgreSQL's ISO style. */
final class DateTimeWriter {
  private DateTimeWriter() {}

  static void write(ByteWriter out, SqlType type, long value, ZoneId zone) {
    if (!DateTimes.isFinite(value)) {
      TextFormat.write(out, value > 0 ? "infinity" : "-infinity");
      return;
    }
    int offset = type == SqlType.TIMESTAMPTZ ? DateTimes.offsetSeconds(value, zone) : 0;
    long local = value + offset * MICROS_PER_SECOND;
    long days = type == SqlType.DATE ? value : Math.floorDiv(local, MICROS_PER_DAY);
    LocalDate date = LocalDate.ofEpochDay(days + DateTimes.EPOCH_DAY);
    int year = date.getYear();
    writeDigits(out, year > 0 ? year : 1 - year, 4);
    writeField(out, '-', date.getMonthValue());
    writeField(out, '-', date.getDayOfMonth());
    if (type != SqlType.DATE) {
      writeTime(out.int8(' '), Math.floorMod(local, MICROS_PER_DAY));
    }
    if (type == SqlType.TIMESTAMPTZ) {
      writeOffset(out, offset);
    }
    if (year <= 0) {
      TextFormat.write(out, " BC");
    }
  }

  static void writeOffset(ByteWriter out, int offsetSeconds) {
    int seconds = Math.abs(offsetSeconds);
    writeField(out, offsetSeconds < 0 ? '-' : '+', seconds / 3600);
    if (seconds % 3600 != 0) {
      writeField(out, ':', seconds / 60 % 60);
    }
    if (seconds % 60 != 0) {
      writeField(out, ':', seconds % 60);
    }
  }

  static void writeTime(ByteWriter out, long micros) {
    int seconds = (int) (micros / MICROS_PER_SECOND);
    out.int8('0' + seconds / 36_000).int8('0' + seconds / 3600 % 10);
    writeField(out, ':', seconds / 60 % 60);
    writeField(out, ':', seconds % 60);
    long fraction = micros % MICROS_PER_SECOND;
    if (fraction != 0) {
      int width = 6;
      for (; fraction % 10 == 0; fraction /= 10) {
        width--;
      }
      writeDigits(out.int8('.'), fraction, width);
    }
  }

  /** A separator and two digits. */
  private static void writeField(ByteWriter out, char separator, int value) {
    out.bigEndian(separator << 16 | ('0' + value / 10) << 8 | ('0' + value % 10), 3);
  }
}
