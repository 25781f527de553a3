package tidemark.session.local;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.session.text.Phrase;
import tidemark.session.verdicts.Verdict;
import tidemark.sql.ResultColumn;
import tidemark.sql.plan.Parsed;

/**
 * A statement that the site can answer.
 *
 * @param verdict null unless it is a query, or declares a cursor for one
 */
record Planned(
    Parsed parsed, @Nullable Verdict verdict, List<ResultColumn> columns, @Nullable Phrase phrase) {
  Planned(Parsed parsed, @Nullable Verdict verdict, List<ResultColumn> columns) {
    this(parsed, verdict, columns, null);
  }
}
