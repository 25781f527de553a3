package tidemark.frontend.routing;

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

/**
 * A statement that the site can answer.
 *
 * @param verdict null unless it is a query, or declares a cursor for one
 */
record Planned(
    Parsed parsed,
    @Nullable Verdict verdict,
    List<ResultColumn> columns,
    @Nullable Phrase phrase) {
  Planned(Parsed parsed, @Nullable Verdict verdict, List<ResultColumn> columns) {
    this(parsed, verdict, columns, null);
  }
}

