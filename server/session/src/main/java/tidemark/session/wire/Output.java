package tidemark.session.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Arrays;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;

/**
 * Encodes the server's messages. A node's connections share one, since each hands what it wrote to
 * its channel before it lets another run.
 */
public final class Output {
  /** For a command whose tag has no count. */
  public static final long NO_COUNT = -1;

  private static final int INITIAL_BYTES = 128 << 10;
  private static final int MAX_KEPT_BYTES = 1 << 20;
  private static final int MAX_ERROR_CHARS = 2000;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** The CommandComplete of a query, by its number of rows. */
  private static final byte[][] SELECTED = selected(128);

  private ByteWriter out;
  private int messageStart;
  private long lastTs;
  private final ByteWriter lastDigits = new ByteWriter(32).int8('0');

  public Output() {
    this(INITIAL_BYTES);
  }

  public Output(int capacity) {
    out = new ByteWriter(capacity);
  }

  public int size() {
    return out.size();
  }

  /** A copy of what has been written since the output had this size. */
  public byte[] since(int start) {
    return Arrays.copyOfRange(out.array(), start, out.size());
  }

  /** Takes all that has been written. */
  public ByteBuf drain(ByteBufAllocator allocator) {
    ByteBuf bytes = allocator.ioBuffer(out.size()).writeBytes(out.array(), 0, out.size());
    clear();
    return bytes;
  }

  /** Forgets so many bytes, which have been sent. */
  public void dropFirst(int bytes) {
    int rest = out.size() - bytes;
    out.clear();
    out.raw(out.array(), bytes, rest);
  }

  /** Forgets what has been written since the output had this size. */
  public void truncate(int size) {
    out.clear();
    out.raw(out.array(), 0, size);
  }

  public void clear() {
    if (out.size() > MAX_KEPT_BYTES) {
      out = new ByteWriter(INITIAL_BYTES);
    }
    out.clear();
  }

  /** Where the body of a message is written, between {@link #begin} and {@link #end}. */
  public ByteWriter body() {
    return out;
  }

  public Output begin(char type) {
    out.int8(type);
    messageStart = out.size();
    return int32(0);
  }

  public void end() {
    setInt32(messageStart, out.size() - messageStart);
  }

  public Output int8(int value) {
    out.int8(value);
    return this;
  }

  public Output int16(int value) {
    out.bigEndian(value, Short.BYTES);
    return this;
  }

  public Output int32(int value) {
    out.bigEndian(value, Integer.BYTES);
    return this;
  }

  public void setInt32(int position, int value) {
    INTS.set(out.array(), position, value);
  }

  public Output raw(byte[] bytes, int offset, int length) {
    out.raw(bytes, offset, length);
    return this;
  }

  public Output raw(byte[] bytes) {
    out.raw(bytes);
    return this;
  }

  public Output string(String text) {
    return raw(text.getBytes(StandardCharsets.UTF_8)).int8(0);
  }

  /** In decimal. Nearly every reply has the same one as the last, so its digits are kept. */
  public Output timestamp(long ts) {
    if (ts != lastTs) {
      lastTs = ts;
      lastDigits.clear();
      TextFormat.write(lastDigits, SqlType.BIGINT, ts, ZoneOffset.UTC);
    }
    out.raw(lastDigits.array(), 0, lastDigits.size());
    return this;
  }

  /** A message that has no body. */
  public void signal(char type) {
    int8(type).int32(Integer.BYTES);
  }

  public void readyForQuery(char status) {
    int8('Z').int32(Integer.BYTES + 1).int8(status);
  }

  public void parameterStatus(String name, String value) {
    begin('S').string(name).string(value).end();
  }

  public void commandComplete(String tag, long count) {
    if (count >= 0 && count < SELECTED.length && tag.equals("SELECT")) {
      raw(SELECTED[(int) count]);
    } else {
      encodeCommandComplete(tag, count);
    }
  }

  private static byte[][] selected(int counts) {
    byte[][] messages = new byte[counts][];
    for (int count = 0; count < counts; count++) {
      Output message = new Output(32);
      message.encodeCommandComplete("SELECT", count);
      messages[count] = message.since(0);
    }
    return messages;
  }

  private void encodeCommandComplete(String tag, long count) {
    begin('C');
    for (int i = 0; i < tag.length(); i++) {
      int8(tag.charAt(i));
    }
    if (count != NO_COUNT) {
      int8(' ');
      TextFormat.write(out, SqlType.BIGINT, count, ZoneOffset.UTC);
    }
    int8(0).end();
  }

  /** A CopyInResponse or CopyOutResponse, for text. */
  public void copyResponse(char type, int columns) {
    begin(type).int8(0).int16(columns);
    for (int i = 0; i < columns; i++) {
      int16(0);
    }
    end();
  }

  /** Drivers know this error by its text, and prepare the statement again. */
  public static SqlException resultTypeChanged() {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
  }

  public void error(SqlException error) {
    report('E', "ERROR", error);
  }

  public void fatal(SqlException error) {
    report('E', "FATAL", error);
  }

  public void notice(SqlException notice) {
    report('N', "NOTICE", notice);
  }

  public void warning(SqlException warning) {
    report('N', "WARNING", warning);
  }

  private void report(char type, String severity, SqlException problem) {
    String message = problem.getMessage().replace('\0', ' ');
    if (message.length() > MAX_ERROR_CHARS) {
      message = message.substring(0, MAX_ERROR_CHARS) + "...";
    }
    begin(type).int8('S').string(severity).int8('V').string(severity);
    int8('C').string(problem.state()).int8('M').string(message);
    problem.fields().forEach((field, value) -> int8(field.code()).string(value));
    if (message.equals(resultTypeChanged().getMessage())) {
      // The routine by which pgjdbc and postgres.js know to prepare again and retry.
      int8('R').string("RevalidateCachedQuery");
    }
    int8(0).end();
  }
}
