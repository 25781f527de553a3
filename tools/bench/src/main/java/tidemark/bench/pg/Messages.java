package tidemark.bench.pg;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Encodes the client's side of PostgreSQL's protocol 3. */
final class Messages {
  private static final int PROTOCOL_3 = 3 << 16;
  private static final int SSL_REQUEST = 80877103;

  private Messages() {}

  static void askForTls(ByteBuf out) {
    out.writeInt(2 * Integer.BYTES).writeInt(SSL_REQUEST);
  }

  static void startSasl(ByteBuf out, String mechanism, byte[] first) {
    int start = begin(out, 'p');
    string(out, mechanism);
    out.writeInt(first.length).writeBytes(first);
    end(out, start);
  }

  /** A password, or a later step of SASL. */
  static void password(ByteBuf out, String text) {
    int start = begin(out, 'p');
    out.writeCharSequence(text, StandardCharsets.UTF_8);
    end(out, start);
  }

  static void startup(ByteBuf out, Login login) {
    int start = out.writerIndex();
    out.writeInt(0).writeInt(PROTOCOL_3);
    List.of("user", login.user(), "database", login.database(), "DateStyle", "ISO")
        .forEach(word -> string(out, word));
    List<String> settings =
        switch (login.manner()) {
          case WITH_TOKENS -> List.of("tidemark.token", "0");
          case PLAIN -> List.of();
          case HASTY -> List.of("synchronous_commit", "off");
        };
    settings.forEach(word -> string(out, word));
    string(out, "");
    end(out, start);
  }

  static void parse(ByteBuf out, Sql sql) {
    int start = begin(out, 'P');
    string(out, sql.name());
    string(out, sql.text());
    out.writeShort(0);
    end(out, start);
  }

  /** Bind and Execute on the unnamed portal, with text parameters and text results. */
  static void execute(ByteBuf out, Call call) {
    execute(out, call, /* binaryRows= */ false);
  }

  static void execute(ByteBuf out, Call call, boolean binaryRows) {
    int start = begin(out, 'B');
    out.writeByte(0);
    string(out, call.sql().name());
    out.writeShort(0).writeShort(call.parameters().length);
    for (Object parameter : call.parameters()) {
      byte[] text = parameter.toString().getBytes(StandardCharsets.UTF_8);
      out.writeInt(text.length).writeBytes(text);
    }
    if (binaryRows) {
      out.writeShort(1).writeShort(1);
    } else {
      out.writeShort(0);
    }
    end(out, start);
    out.writeByte('E').writeInt(9).writeByte(0).writeInt(0);
  }

  static void query(ByteBuf out, String sql) {
    int start = begin(out, 'Q');
    string(out, sql);
    end(out, start);
  }

  static void sync(ByteBuf out) {
    out.writeByte('S').writeInt(4);
  }

  private static int begin(ByteBuf out, char type) {
    out.writeByte(type).writeInt(0);
    return out.writerIndex() - Integer.BYTES;
  }

  private static void end(ByteBuf out, int start) {
    out.setInt(start, out.writerIndex() - start);
  }

  private static void string(ByteBuf out, String text) {
    out.writeCharSequence(text, StandardCharsets.UTF_8);
    out.writeByte(0);
  }
}
