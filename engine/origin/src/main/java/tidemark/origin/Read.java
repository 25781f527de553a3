package tidemark.origin;

import tidemark.core.Promises;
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
 * @param needsSeal whether the early changes have been found to meet it, so that only a seal will
 *     do for its token
 */
public record Read(
    Call call,
    long token,
    long maxStalenessNanos,
    long pinnedTs,
    long schemaTs,
    OwnWrites own,
    boolean needsSeal) {
  public static final long MAX_STALENESS_NANOS = Promises.STALENESS_NANOS;

  public Read(Call call, long token, long maxStalenessNanos, long pinnedTs) {
    this(call, token, maxStalenessNanos, pinnedTs, 0);
  }

  public Read(Call call, long token, long maxStalenessNanos, long pinnedTs, long schemaTs) {
    this(call, token, maxStalenessNanos, pinnedTs, schemaTs, OwnWrites.NONE, false);
  }

  /** The same read in a transaction that has made these writes. */
  public Read beside(OwnWrites writes) {
    return writes.isEmpty()
        ? this
        : new Read(call, token, maxStalenessNanos, pinnedTs, schemaTs, writes, needsSeal);
  }

  /** Whether early changes may show that an answer from below its token will do. */
  public boolean mayPassEarly() {
    return !needsSeal && pinnedTs == 0;
  }

  public Read needingSeal() {
    return new Read(call, token, maxStalenessNanos, pinnedTs, schemaTs, own, true);
  }

  /** The same read with a lower token. */
  public Read asOf(long ts) {
    return new Read(call, ts, maxStalenessNanos, pinnedTs, schemaTs, own, needsSeal);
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
