package tidemark.sql;

import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/** The rows of a result: each a length, as a varint, and then the encoded row. */
public final class ResultRows {
  private final int count;
  private final byte[] bytes;
  private @Nullable Rendering rendering;

  /**
   * The rows as they were last sent to a client, so that a repeated hit is one copy.
   *
   * @param format equal for two clients only if they would be sent the same bytes
   */
  public record Rendering(Object format, byte[] bytes) {}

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

  public @Nullable Rendering rendering() {
    return rendering;
  }

  public void remember(Rendering latest) {
    rendering = latest;
  }

  public void writeTo(ByteWriter out) {
    out.varLong(count).bytes(bytes);
  }

  public static ResultRows readFrom(ByteReader in) {
    return new ResultRows(in.varInt(), in.bytes());
  }
}
