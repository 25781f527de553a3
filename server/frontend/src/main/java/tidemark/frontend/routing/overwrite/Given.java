package tidemark.frontend.routing.overwrite;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import tidemark.frontend.routing.kept.KeptAnswers;
import tidemark.frontend.wire.RowFormat;
import tidemark.origin.LogSight;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.imprint.Targets;

/**
 * What the site has answered to a query.
 *
 * @param shape tells the query from others, whatever its values
 * @param tables the ids of the primary indexes of those that it has read
 * @param targets of the catalog that it was answered under
 * @param label the snapshot that it reflects, in that history
 * @param isFresh whether it has waited for all that a read sent home would have seen
 * @param transaction how many its session had ended before; -1 if it is of one that cannot write
 */
public record Given(
    Asked asked,
    String shape,
    List<Integer> tables,
    Targets targets,
    UUID history,
    long label,
    boolean isFresh,
    long transaction,
    Rows rows) {
  public sealed interface Rows {}

  /** The site has run the query, and can again. */
  public record Run(long catalogVersion, Call call, ResultRows rows, RowFormat format)
      implements Rows {}

  /**
   * It had PostgreSQL's own messages.
   *
   * @param unmirrored the names of the other tables that a standby has read for them
   */
  public record Kept(KeptAnswers.Answer answer, List<String> unmirrored) implements Rows {}

  /** It is too large to keep. */
  public record Large(List<String> unmirrored) implements Rows {}

  int rowBytes() {
    return switch (rows) {
      case Run run -> run.rows.bytes().length;
      case Kept kept -> kept.answer.messages().length;
      case Large _ -> Integer.MAX_VALUE;
    };
  }

  boolean isEmpty() {
    return switch (rows) {
      case Run run -> run.rows.count() == 0;
      case Kept kept -> kept.answer.split().stream().noneMatch(each -> each.type() == 'D');
      case Large _ -> false;
    };
  }

  Answer answer() {
    return Answer.of(
        switch (rows) {
          case Run run -> run.format.messages(run.rows);
          case Kept kept ->
              kept.answer.split().stream().map(each -> ByteBuffer.wrap(each.bytes())).toList();
          case Large _ -> throw new IllegalStateException("its rows are not kept");
        });
  }

  List<String> unmirrored() {
    return switch (rows) {
      case Run _ -> List.of();
      case Kept kept -> kept.unmirrored;
      case Large large -> large.unmirrored;
    };
  }

  Gap gap() {
    return new Gap(history, label, 0, !(rows instanceof Run));
  }

  /** Whether the log shows that PostgreSQL would still answer so. */
  boolean holdsIn(LogSight sight) {
    return rows instanceof Kept kept && kept.answer.holdsIn(sight);
  }
}
