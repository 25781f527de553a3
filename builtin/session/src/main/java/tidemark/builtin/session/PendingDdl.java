package tidemark.builtin.session;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.sql.Call;
import tidemark.sql.WholeRowCursor;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Definition;

/**
 * The DDL of an open transaction, newest first. Replaying it on the node's catalog lets later
 * statements be described and bound before home has seen any of them.
 */
final class PendingDdl {
  /** The version of a catalog that holds uncommitted definitions. No result has it. */
  private static final long UNCOMMITTED = -1;

  private final @Nullable PendingDdl earlier;
  private final Call call;
  private @Nullable Schema base;
  private @Nullable Schema applied;

  PendingDdl(@Nullable PendingDdl earlier, Call call) {
    this.earlier = earlier;
    this.call = call;
  }

  Schema appliedTo(Schema committed) {
    ArrayDeque<PendingDdl> toApply = new ArrayDeque<>();
    Schema schema = committed;
    for (PendingDdl next = this; next != null; next = next.earlier) {
      if (committed.equals(next.base) && next.applied != null) {
        schema = next.applied;
        next.applied = null;
        break;
      }
      toApply.push(next);
    }
    for (PendingDdl next : toApply) {
      schema = next.apply(schema);
    }
    base = committed;
    applied = schema;
    return schema;
  }

  private Schema apply(Schema before) {
    try {
      Definition definition = (Definition) before.plan(call.shape()).plan();
      Catalog after =
          definition.apply(call, before.catalog(), (range, descending) -> WholeRowCursor.of(null));
      return new Schema(after.withVersion(UNCOMMITTED));
    } catch (SqlException forHomeToReport) {
      return before;
    }
  }
}
