package tidemark.sql;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;

/** The rows of a result: each a length, as a varint, and then the encoded row. */
public final class ResultRows {
  private record Rendering(Object format, byte[] bytes) {}

  private final int count;
  private final byte[] bytes;

  /** Threads may race to set it. Its final fields let each of them see it whole. */
  private @Nullable Rendering rendering;

  private boolean sent;

  public ResultRows(int count, byte[] bytes) {
    this.count = count;
    this.bytes = bytes;
  }

  public int count() {
    return count;
  }

  public byte[] bytes() {
    return bytes;
  }

  /** The values of each row. */
  public List<List<@Nullable Object>> decode() {
    List<List<@Nullable Object>> rows = new ArrayList<>(count);
    for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
      rows.add(Arrays.asList(Rows.decode(in.bytes())));
    }
    return rows;
  }

  /** The rows as they were last sent to a client, if that was in this format. */
  public byte @Nullable [] renderedAs(Object format) {
    Rendering last = rendering;
    return last != null && format.equals(last.format) ? last.bytes : null;
  }

  /** Notes a sending, and tells whether it is the first. Most results are never sent again. */
  public boolean sendsFirst() {
    boolean first = !sent;
    sent = true;
    return first;
  }

  /**
   * Keeps what a client was sent, so that a repeated hit is one copy.
   *
   * @param format equal for two clients only if they would be sent the same bytes
   */
  public void remember(Object format, byte[] rendered) {
    rendering = new Rendering(format, rendered);
  }

  /** Loads the rendered rows into the CPU's cache. The value means nothing. */
  public int touch() {
    Rendering last = rendering;
    return last == null || last.bytes.length == 0 ? 0 : last.bytes[last.bytes.length - 1];
  }

  public void writeTo(ByteWriter out) {
    out.varLong(count).bytes(bytes);
  }

  public static ResultRows readFrom(ByteReader in) {
    return new ResultRows(in.varInt(), in.bytes());
  }
}
