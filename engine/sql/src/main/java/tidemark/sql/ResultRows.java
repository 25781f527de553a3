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
  private final boolean remembers;

  public ResultRows(int count, byte[] bytes) {
    this(count, bytes, true);
  }

  private ResultRows(int count, byte[] bytes, boolean remembers) {
    this.remembers = remembers;
    this.count = count;
    this.bytes = bytes;
  }

  /** The same rows, which will be rendered anew at each sending, and so stay small. */
  public ResultRows compact() {
    return new ResultRows(count, bytes, false);
  }

  /** About the most that they come to take in memory. */
  public int weight() {
    return (remembers ? 4 : 1) * bytes.length;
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

  /** Notes a sending, and tells whether to remember it. Most results are sent only once. */
  public boolean isWorthRemembering() {
    boolean isAgain = sent;
    sent = true;
    return isAgain && remembers;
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
