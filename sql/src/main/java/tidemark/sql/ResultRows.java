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

  /** The values of each row. */
  public List<List<@Nullable Object>> decode() {
    List<List<@Nullable Object>> rows = new ArrayList<>(count);
    for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
      rows.add(Arrays.asList(Rows.decode(in.bytes())));
    }
    return rows;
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
