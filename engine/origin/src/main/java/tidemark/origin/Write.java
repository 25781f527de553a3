package tidemark.origin;

import java.util.List;
import java.util.UUID;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.plan.Signature;

/**
 * A transaction that writes, or its next part. One that begins and commits in a single part, with
 * no earlier reads, is retried at home and never loses a conflict.
 *
 * @param transaction random, and the same in every part
 * @param part counts from 0; a part is sent only when the one before has been answered
 * @param earlierReads what the transaction read from caches before its first write
 */
public record Write(
    UUID transaction,
    int part,
    long token,
    List<EarlierRead> earlierReads,
    List<Step> steps,
    Ending ending) {

  /** What follows the part's last step. See {@link #staysOpenAfter} for a step that fails. */
  public enum Ending {
    COMMIT,
    STAY_OPEN,
    ROLL_BACK
  }

  /**
   * A read that home must check from its label up to the commit.
   *
   * @param digest of the rows that the client was given
   */
  public record EarlierRead(Call call, long label, UUID digest) {
    private static final UUID UNKNOWN_ROWS = new UUID(0, 0);

    public EarlierRead(Call call, long label, ResultRows rows) {
      this(call, label, digestOf(rows));
    }

    /** One whose rows were too many to be held at once. */
    public static EarlierRead inPages(Call call, long label) {
      return new EarlierRead(call, label, UNKNOWN_ROWS);
    }

    /** Pages come from the plan that home follows too, so only chance can make them differ. */
    public boolean gave(ResultRows rows, boolean isVolatile) {
      return digest.equals(UNKNOWN_ROWS) ? !isVolatile : digest.equals(digestOf(rows));
    }

    private static UUID digestOf(ResultRows rows) {
      return UUID.nameUUIDFromBytes(rows.bytes());
    }
  }

  /**
   * A statement of any kind.
   *
   * @param moreArguments further argument rows, for each of which the call is run again, as {@code
   *     COPY} does with an {@code INSERT}
   */
  public record Step(Call call, List<byte[]> moreArguments) {}

  /** Larger writes run on workers, and leave part of each queue to the smaller ones. */
  public static final int SMALL_BYTES = 64 << 10;

  private static final Ending[] ENDINGS = Ending.values();

  /**
   * Whether the transaction awaits another part. An error rolls it back, except that a later part
   * just stops before a step whose {@link Signature} does not match: the client has seen what the
   * earlier parts gave, so its session cannot start them again.
   */
  public boolean staysOpenAfter(WriteOutcome outcome) {
    SqlException error = outcome.error();
    return error == null ? ending == Ending.STAY_OPEN : part > 0 && Signature.isMismatch(error);
  }

  /** About what it takes in memory, or in a message. */
  public long bytes() {
    long bytes = 256;
    for (EarlierRead read : earlierReads) {
      bytes += bytes(read.call());
    }
    for (Step step : steps) {
      bytes += bytes(step.call());
      for (byte[] arguments : step.moreArguments()) {
        bytes += arguments.length + 24;
      }
    }
    return bytes;
  }

  private static long bytes(Call call) {
    return call.shape().sql().length() + call.arguments().length + 64L;
  }

  @SuppressWarnings("EnumOrdinal")
  public void writeTo(ByteWriter out) {
    out.uuid(transaction).varLong(part).varLong(token);
    out.list(
        earlierReads, (read, to) -> read.call.writeTo(to.varLong(read.label).uuid(read.digest)));
    out.list(
        steps,
        (step, to) -> {
          step.call.writeTo(to);
          to.list(step.moreArguments, (row, into) -> into.bytes(row));
        });
    out.int8(ending.ordinal());
  }

  public static Write readFrom(ByteReader in) {
    return new Write(
        in.uuid(),
        in.varInt(),
        in.varLong(),
        in.list(Write::readEarlier),
        in.list(from -> new Step(Call.readFrom(from), from.list(ByteReader::bytes))),
        in.oneOf(ENDINGS));
  }

  private static EarlierRead readEarlier(ByteReader in) {
    long label = in.varLong();
    UUID digest = in.uuid();
    return new EarlierRead(Call.readFrom(in), label, digest);
  }
}
