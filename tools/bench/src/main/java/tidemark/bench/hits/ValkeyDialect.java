package tidemark.bench.hits;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;

/** {@code GET}, of the keys that {@code valkey-benchmark -r} sets. Those count from 0. */
final class ValkeyDialect implements Dialect {
  @Override
  public void open(ByteBuf out) {}

  @Override
  public void ask(ByteBuf out, int key) {
    String request = "*2\r\n$3\r\nGET\r\n$16\r\nkey:%012d\r\n".formatted(key - 1);
    out.writeCharSequence(request, StandardCharsets.US_ASCII);
  }

  @Override
  public void endPipeline(ByteBuf out) {}

  @Override
  public Heard hear(ByteBuf in) {
    int start = in.readerIndex();
    int lineBytes = in.bytesBefore((byte) '\n') + 1;
    if (lineBytes == 0) {
      return Heard.NOTHING_YET;
    }
    if (in.getByte(start) != '$' || in.getByte(start + 1) == '-') {
      throw new IllegalStateException(
          "GET gave no value: " + in.toString(start, lineBytes, StandardCharsets.UTF_8).strip());
    }
    int valueBytes = 0;
    for (int at = start + 1; at < start + lineBytes - 2; at++) {
      valueBytes = 10 * valueBytes + in.getByte(at) - '0';
    }
    if (in.readableBytes() < lineBytes + valueBytes + 2) {
      return Heard.NOTHING_YET;
    }
    in.skipBytes(lineBytes + valueBytes + 2);
    return Heard.VALUE;
  }
}
