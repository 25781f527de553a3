package tidemark.simulator.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import tidemark.simulator.model.Parameter;

/** Writes a client's messages in the PostgreSQL protocol. */
final class Messages {
  private static final int VERSION_3 = 3 << 16;

  private final ByteBuf out = Unpooled.buffer();
  private int lengthAt;

  Messages startup() {
    out.writeInt(0).writeInt(VERSION_3);
    return string("user").string("tidemark").string("").end();
  }

  Messages query(String sql) {
    return begin('Q').string(sql).end();
  }

  Messages parse(String name, String sql, List<Parameter> parameters) {
    begin('P').string(name).string(sql);
    out.writeShort(parameters.size());
    parameters.forEach(each -> out.writeInt(each.declaredOid()));
    return end();
  }

  /** Binds the unnamed portal. */
  Messages bind(String statement, List<Parameter> parameters, boolean binary) {
    begin('B').string("").string(statement);
    out.writeShort(parameters.size());
    parameters.forEach(each -> out.writeShort(binary && each.binary() != null ? 1 : 0));
    out.writeShort(parameters.size());
    for (Parameter parameter : parameters) {
      String text = parameter.text();
      byte[] bytes = binary ? parameter.binary() : null;
      if (text == null) {
        out.writeInt(-1);
      } else {
        bytes = bytes == null ? text.getBytes(UTF_8) : bytes;
        out.writeInt(bytes.length).writeBytes(bytes);
      }
    }
    out.writeShort(0);
    return end();
  }

  Messages describePortal() {
    return begin('D').string("P").end();
  }

  Messages describeStatement(String name) {
    return begin('D').string("S" + name).end();
  }

  Messages execute() {
    begin('E').string("");
    out.writeInt(0);
    return end();
  }

  Messages sync() {
    return begin('S').end();
  }

  Messages copy(String data) {
    begin('d');
    out.writeCharSequence(data, UTF_8);
    return end().begin('c').end();
  }

  byte[] toBytes() {
    return ByteBufUtil.getBytes(out);
  }

  private Messages begin(char type) {
    lengthAt = out.writeByte(type).writerIndex();
    out.writeInt(0);
    return this;
  }

  private Messages string(String text) {
    out.writeBytes(text.getBytes(UTF_8)).writeByte(0);
    return this;
  }

  private Messages end() {
    out.setInt(lengthAt, out.writerIndex() - lengthAt);
    return this;
  }
}
