package tidemark.frontend.routing;

import static tidemark.frontend.routing.LocalRun.because;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.frontend.gateway.LoginShare;
import tidemark.frontend.queries.Figures;
import tidemark.frontend.queries.Kind;
import tidemark.frontend.queries.Place;
import tidemark.frontend.queries.QueriesView;
import tidemark.frontend.session.Answer;
import tidemark.frontend.wire.ArgumentBounds;
import tidemark.frontend.wire.Fields;
import tidemark.frontend.wire.Formats;
import tidemark.frontend.wire.RowFormat;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.sql.Call;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;
import tidemark.sql.Shape;
import tidemark.sql.plan.Latitude;
import tidemark.sql.plan.Parsed;
import tidemark.sql.plan.Served;
import tidemark.sql.syntax.Statement;

/** Reads a Bind's values as one row. It throws {@link LocalRun#because} if that takes PostgreSQL. */
final class BindValues {
  private static final int LONG_VALUES_BYTES = 16 << 10;

  /** It bounds what one run asks of the event loop. */
  private static final int MAX_PARSED_BYTES = 256 << 10;

  private BindValues() {}

  static byte[] read(WaitingMessage bind, Fields fields, @Nullable Verdict verdict, ZoneId zone) {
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

  private static byte[] read(Fields fields, @Nullable Verdict verdict, ZoneId zone) {
    List<SqlType> types = verdict == null ? List.of() : verdict.parameterTypes;
    Formats formats = Formats.read(fields);
    formats.require(types.size(), "parameters");
    if (fields.count() != types.size()) {
      throw because("it has the wrong number of values");
    }
    try {
      return ArgumentBounds.read(
          fields, formats, types, zone, verdict == null ? null : verdict.served);
    } catch (SqlException quotesTheValue) {
      throw because("only PostgreSQL can read one of its values");
    }
  }
}
