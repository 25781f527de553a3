package tidemark.bench.pg;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import tidemark.bench.hits.Dialect;

/** A prepared query that takes a key and gives one row. Its columns are not described again. */
public final class PostgresDialect implements Dialect {
  private static final int HEADER_BYTES = 5;
  private static final int COMPLETION_LENGTH = Integer.BYTES + "SELECT 1\0".length();

  private final Sql query;
  private final boolean binaryRows;

  public PostgresDialect(String query, boolean binaryRows) {
    this.query = new Sql("hit", query);
    this.binaryRows = binaryRows;
  }

  @Override
  public void open(ByteBuf out) {
    Messages.startup(out, new Login("tidemark", "tidemark"));
    Messages.parse(out, query);
    Messages.sync(out);
  }

  @Override
  public void ask(ByteBuf out, int key) {
    Messages.execute(out, query.with(key), binaryRows);
  }

  @Override
  public void endPipeline(ByteBuf out) {
    Messages.sync(out);
  }

  @Override
  public Heard hear(ByteBuf in) {
    if (in.readableBytes() < HEADER_BYTES) {
      return Heard.NOTHING_YET;
    }
    int start = in.readerIndex();
    int length = in.getInt(start + 1);
    if (in.readableBytes() <= length) {
      return Heard.NOTHING_YET;
    }
    byte type = in.getByte(start);
    if (type == 'E'
        || (type == 'C'
            && (length != COMPLETION_LENGTH || in.getByte(start + length - 1) != '1'))) {
      String body = in.toString(start + HEADER_BYTES, length - 4, StandardCharsets.UTF_8);
      throw new IllegalStateException("the query did not give one row: " + body.replace('\0', ' '));
    }
    in.skipBytes(1 + length);
    return type == 'C' ? Heard.VALUE : Heard.OTHER;
  }
}
