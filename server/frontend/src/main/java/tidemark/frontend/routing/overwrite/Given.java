package tidemark.frontend.routing.overwrite;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import tidemark.frontend.routing.kept.KeptAnswers;
import tidemark.frontend.routing.proofs.Verdict;
import tidemark.frontend.wire.RowFormat;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.imprint.Targets;
import tidemark.sql.plan.Latitude;

/**
 * What the site has answered to a query in a transaction.
 *
 * @param shape tells the query from others, whatever its values
 * @param tables the ids of the primary indexes of those that it has read
 * @param targets of the catalog that it was answered under
 * @param label the snapshot that it reflects, in that history
 */
public record Given(
    Asked asked,
    String shape,
    List<Integer> tables,
    Targets targets,
    UUID history,
    long label,
    Rows rows) {
  public sealed interface Rows {}

  /** The site has run the query, and can again. */
  public record Run(Verdict verdict, Call call, ResultRows rows, RowFormat format)
      implements Rows {}

  /** It had PostgreSQL's own messages. */
  public record Kept(KeptAnswers.Answer answer) implements Rows {}

  int rowBytes() {
    return switch (rows) {
      case Run run -> run.rows.bytes().length;
      case Kept kept -> kept.answer.messages().length;
    };
  }

  Answer answer() {
    return Answer.of(
        switch (rows) {
          case Run run -> run.format.messages(run.rows);
          case Kept kept ->
              kept.answer.split().stream().map(each -> ByteBuffer.wrap(each.bytes())).toList();
        });
  }

  /** Whether PostgreSQL may rightly differ in this way, as for ties or a LIMIT with no order. */
  boolean leavesChoice(Difference found) {
    return switch (rows instanceof Run run ? run.verdict.served.latitude() : Latitude.NONE) {
      case NONE -> false;
      case ORDER -> found.kind() == Difference.Kind.MOVED;
      case ROWS ->
          found.kind() != Difference.Kind.CHANGED && found.kind() != Difference.Kind.AS_READ;
    };
  }
}
