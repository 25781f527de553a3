package tidemark.session.requests;

import static tidemark.session.text.Reasons.because;

import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.session.verdicts.Verdict;
import tidemark.session.wire.ArgumentBounds;
import tidemark.session.wire.Fields;
import tidemark.session.wire.Formats;
import tidemark.sql.ResultColumn;
import tidemark.sql.plan.Served;

/** Reads a Bind's values as one row. It throws {@code Reasons.because} if that takes PostgreSQL. */
public final class BindValues {
  private static final int LONG_VALUES_BYTES = 16 << 10;

  /** It bounds what one run asks of the event loop. */
  private static final int MAX_PARSED_BYTES = 256 << 10;

  private BindValues() {}

  public static byte[] read(
      WaitingMessage bind, Fields fields, @Nullable Verdict verdict, ZoneId zone) {
    if (verdict == null || fields.remaining() < LONG_VALUES_BYTES) {
      return read(fields, verdict, zone);
    }
    if (fields.remaining() > MAX_PARSED_BYTES
        && verdict.parameterTypes.stream().anyMatch(type -> type.isArray() || type.isJson())) {
      throw because("it is given over 256 KiB of arrays or JSON");
    }
    if (bind.decoded != null && bind.decoded.verdict().equals(verdict)) {
      fields.skip(bind.decoded.end() - fields.position());
    } else {
      bind.decoded =
          new WaitingMessage.Decoded(verdict, read(fields, verdict, zone), fields.position());
    }
    return bind.decoded.arguments();
  }

  /** Each of a Bind's values as it came: its text, a byte to a character, or its binary form. */
  public static List<@Nullable Object> given(WaitingMessage bind) {
    byte[] message = bind.message.bytes();
    Fields fields = new Fields(message, bind.valuesStart, message.length);
    Formats formats = Formats.read(fields);
    @Nullable Object[] values = new Object[fields.count()];
    formats.require(values.length, "parameters");
    for (int i = 0; i < values.length; i++) {
      int length = fields.int32();
      if (length != -1) {
        int start = fields.skip(length);
        values[i] =
            formats.isBinary(i)
                ? Arrays.copyOfRange(message, start, start + length)
                : new String(message, start, length, StandardCharsets.ISO_8859_1);
      }
    }
    return Arrays.asList(values);
  }

  static int count(WaitingMessage bind) {
    byte[] message = bind.message.bytes();
    Fields fields = new Fields(message, bind.valuesStart, message.length);
    var _ = Formats.read(fields);
    return fields.count();
  }

  /** Reads what follows the values. */
  public static Formats resultFormats(Fields fields, List<ResultColumn> columns) {
    Formats formats = Formats.read(fields);
    fields.end();
    formats.require(columns.size(), "result columns");
    return formats;
  }

  private static byte[] read(Fields fields, @Nullable Verdict verdict, ZoneId zone) {
    return verdict == null
        ? read(fields, List.of(), zone, null)
        : read(fields, verdict.parameterTypes, zone, verdict.served);
  }

  public static byte[] read(
      Fields fields, List<SqlType> types, ZoneId zone, @Nullable Served served) {
    Formats formats = Formats.read(fields);
    formats.require(types.size(), "parameters");
    if (fields.count() != types.size()) {
      throw because("it has the wrong number of values");
    }
    try {
      return ArgumentBounds.read(fields, formats, types, zone, served);
    } catch (SqlException quotesTheValue) {
      throw because("only PostgreSQL can read one of its values");
    }
  }
}
