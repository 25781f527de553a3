package tidemark.origin;

import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.sql.Call;

/**
 * A client's read.
 *
 * @param token 0 for none
 * @param pinnedTs the one snapshot that it must reflect, or 0 for any that is recent enough
 * @param schemaTs the version of a catalog that it must not run below, or 0. It is kept apart from
 *     the token, since it would hide one that a restore has lost.
 * @param pending the writes that its token is there for, if a lower one would otherwise do
 * @param isSecondLook whether it only checks an earlier answer, and so counts in no figures
 */
public record Read(
    Call call,
    long token,
    long maxStalenessNanos,
    long pinnedTs,
    long schemaTs,
    @Nullable PendingWrites pending,
    OwnWrites own,
    boolean isSecondLook) {
  public static final long MAX_STALENESS_NANOS = 2 * Scheduler.SECONDS;

  public Read(Call call, long token, long maxStalenessNanos, long pinnedTs) {
    this(call, token, maxStalenessNanos, pinnedTs, 0);
  }

  public Read(Call call, long token, long maxStalenessNanos, long pinnedTs, long schemaTs) {
    this(call, token, maxStalenessNanos, pinnedTs, schemaTs, null, OwnWrites.NONE, false);
  }

  public static Read again(Call call, long maxStalenessNanos, long schemaTs) {
    return new Read(call, 0, maxStalenessNanos, 0, schemaTs, null, OwnWrites.NONE, true);
  }

  /** The same read, which has also to reflect these writes, as far as they can affect it. */
  public Read after(PendingWrites writes) {
    long covered = Math.max(token, writes.coveredTs());
    return writes.all().isEmpty()
        ? new Read(call, covered, maxStalenessNanos, pinnedTs, schemaTs, null, own, isSecondLook)
        : new Read(
            call,
            Math.max(covered, writes.highestTs()),
            maxStalenessNanos,
            pinnedTs,
            schemaTs,
            new PendingWrites(covered, writes.all()),
            own,
            isSecondLook);
  }

  /** The same read in a transaction that has made these writes. */
  public Read beside(OwnWrites writes) {
    return writes.isEmpty()
        ? this
        : new Read(
            call, token, maxStalenessNanos, pinnedTs, schemaTs, pending, writes, isSecondLook);
  }

  /** The read as it would be with no writes {@link #pending}. */
  public Read withoutPending() {
    return pending == null
        ? this
        : new Read(
            call,
            pending.coveredTs(),
            maxStalenessNanos,
            pinnedTs,
            schemaTs,
            null,
            own,
            isSecondLook);
  }

  public boolean isPinnedBelow(long ts) {
    return pinnedTs != 0 && pinnedTs < ts;
  }

  public static SqlException pinnedTooEarly() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "the transaction's snapshot is older than this read may be; run the transaction again");
  }
}
