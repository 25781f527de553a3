package tidemark.postgres.stream;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.postgres.catalog.ColumnTypes;

/**
 * An insert, update or delete of one row, or a truncation. Its values are left as they came until
 * they are wanted.
 */
public final class Change {
  /** Stands for a large value that an update left as it was, and that the stream leaves out. */
  public static final Object UNCHANGED = new Object();

  static final byte[] TRUNCATION = {};

  private static final int OVERHEAD_BYTES = 56;

  /**
   * The rows, each with at least the identity's columns.
   *
   * @param before null for an insert, and for an update that leaves the identity alone
   * @param after null for a delete
   */
  public record Images(@Nullable Object @Nullable [] before, @Nullable Object @Nullable [] after) {}

  private final ColumnLayout layout;
  private final byte[] message;
  private final int offset;
  private final int number;
  private final int subxid;

  Change(ColumnLayout layout, byte[] message, int offset, int number, int subxid) {
    this.subxid = subxid;
    this.layout = layout;
    this.message = message;
    this.offset = offset;
    this.number = number;
  }

  public ColumnLayout layout() {
    return layout;
  }

  public boolean isTruncation() {
    return message.length == 0;
  }

  /** Counts up within its transaction. */
  int number() {
    return number;
  }

  /** The subtransaction that made it, if it was sent before its commit; else the transaction. */
  int subxid() {
    return subxid;
  }

  public long bytes() {
    return (long) message.length + OVERHEAD_BYTES;
  }

  /**
   * Column {@code i} goes to {@code positions[i]}, whose decoder reads it. A negative one is
   * skipped.
   */
  public Images decode(int[] positions, List<ColumnTypes.Decoder> decoders) {
    ByteBuffer in = ByteBuffer.wrap(message, offset, message.length - offset);
    @Nullable Object[] before = null;
    @Nullable Object[] after = null;
    while (in.hasRemaining()) {
      if (in.get() == 'N') {
        after = tuple(in, positions, decoders);
      } else {
        before = tuple(in, positions, decoders);
      }
    }
    return new Images(before, after);
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Object[] tuple(
      ByteBuffer in, int[] positions, List<ColumnTypes.Decoder> decoders) {
    @Nullable Object[] values = new Object[decoders.size()];
    for (int i = 0, count = in.getShort(); i < count; i++) {
      byte form = in.get();
      int length = form == 'b' || form == 't' ? in.getInt() : 0;
      ColumnTypes.Decoder decoder =
          positions[i] >= 0 ? decoders.get(positions[i]) : ColumnTypes.Decoder.NOTHING;
      if (decoder != ColumnTypes.Decoder.NOTHING) {
        values[positions[i]] =
            switch (form) {
              case 'b' -> decoder.decode(message, in.position(), length);
              case 'n' -> null;
              case 'u' -> UNCHANGED;
              default ->
                  throw new SqlException(
                      SqlState.FEATURE_NOT_SUPPORTED, "a value has no binary form");
            };
      }
      in.position(in.position() + length);
    }
    return values;
  }
}
