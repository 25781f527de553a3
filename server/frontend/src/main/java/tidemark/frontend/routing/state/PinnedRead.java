package tidemark.frontend.routing.state;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.frontend.routing.text.Reasons;
import tidemark.frontend.routing.text.Text;

/**
 * The reads that the site has answered from one transaction's snapshot, newest first. They are kept
 * for a {@code SnapshotCheck}.
 *
 * @param bind null if it came in a Query
 * @param rows gives the DataRows that the client had
 * @param bytes of this one and all before it
 */
public record PinnedRead(
    String sql,
    List<Integer> types,
    @Nullable WaitingMessage bind,
    List<Integer> tables,
    boolean isOrdered,
    Supplier<List<ByteBuffer>> rows,
    long bytes,
    @Nullable PinnedRead earlier) {
  /** Beyond this, the transaction goes to PostgreSQL. It makes for 2,000 small reads. */
  private static final long MAX_BYTES = 2 << 20;

  private static final int READ_BYTES = 1 << 10;

  /** One of the statements of a Query. */
  public static String partOf(Text text, int index) {
    return text.traits().statement(text.sql, index);
  }

  /** The size of a list with one more read. Throws if that is too much. */
  public static long bytesWith(
      @Nullable PinnedRead all, String sql, @Nullable WaitingMessage bind, int rowBytes) {
    long bytes = (all == null ? 0 : all.bytes) + READ_BYTES + sql.length() + rowBytes;
    bytes += bind == null ? 0 : bind.heldBytes();
    if (bytes > MAX_BYTES) {
      throw Reasons.because("its transaction has read too much from one snapshot");
    }
    return bytes;
  }
}
