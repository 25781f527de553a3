package tidemark.frontend.postgres;

import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.frontend.wire.Fields;

/** Cuts a logged-in client's bytes into {@link Message}s. */
final class MessageDecoder {
  static final int MAX_MESSAGE_BYTES = 16 << 20;
  private static final int HEADER_BYTES = 5;

  /** What is still to come of a CopyData, which is passed on in pieces and so has no limit. */
  private int copyBytesLeft;

  private boolean ended;

  /** Whether the next byte starts a message. */
  boolean isBetweenMessages() {
    return copyBytesLeft == 0 && !ended;
  }

  /** Takes every whole message from the bytes. */
  void decode(ByteBuf in, Consumer<Message> out) {
    while (!ended && in.isReadable()) {
      Message message = next(in);
      if (message == null) {
        return;
      }
      ended = message instanceof Message.Last;
      out.accept(message);
    }
    in.skipBytes(in.readableBytes());
  }

  private @Nullable Message next(ByteBuf in) {
    if (copyBytesLeft > 0) {
      return copyData(in);
    }
    if (in.readableBytes() < HEADER_BYTES) {
      return null;
    }
    byte type = in.getByte(in.readerIndex());
    int length = in.getInt(in.readerIndex() + 1);
    if (length < Integer.BYTES) {
      return new Message.Last(Fields.violation("invalid message length"));
    }
    int bodyBytes = length - Integer.BYTES;
    if (type == 'd') {
      copyBytesLeft = bodyBytes;
      return copyData(in.skipBytes(HEADER_BYTES));
    }
    if (!isKnown(type)) {
      return new Message.Last(Fields.violation("invalid frontend message type " + (type & 0xFF)));
    }
    if (bodyBytes > MAX_MESSAGE_BYTES) {
      return new Message.Last(
          new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a message of %d bytes is over the limit of %d MiB"
                  .formatted(bodyBytes, MAX_MESSAGE_BYTES >> 20)));
    }
    if (in.readableBytes() - HEADER_BYTES < bodyBytes) {
      return null;
    }
    in.skipBytes(HEADER_BYTES);
    Message constant = constant(type, in, bodyBytes);
    if (constant != null) {
      in.skipBytes(bodyBytes);
      return constant;
    }
    try {
      return parse(type, take(in, bodyBytes));
    } catch (SqlException malformed) {
      return new Message.Invalid(malformed);
    }
  }

  private static @Nullable Message constant(byte type, ByteBuf body, int length) {
    int start = body.readerIndex();
    return switch (type) {
      case 'S' -> Message.SYNC;
      case 'H' -> Message.FLUSH;
      case 'D' -> length == 2 && body.getShort(start) == 'P' << 8 ? Message.Describe.UNNAMED : null;
      case 'E' ->
          length == 5 && body.getByte(start) == 0 && body.getInt(start + 1) == 0
              ? Message.Execute.UNNAMED
              : null;
      default -> null;
    };
  }

  private static boolean isKnown(byte type) {
    return switch (type) {
      case 'Q', 'P', 'B', 'D', 'E', 'C', 'S', 'H', 'c', 'f', 'F', 'X' -> true;
      default -> false;
    };
  }

  private static Message parse(byte type, byte[] body) {
    if (type == 'Q') {
      return new Message.SimpleQuery(body);
    }
    Fields fields = new Fields(body);
    Message message =
        switch (type) {
          case 'P' -> new Message.Parse(fields);
          case 'B' -> new Message.Bind(fields);
          case 'D' -> new Message.Describe(fields);
          case 'E' -> new Message.Execute(fields);
          case 'C' -> new Message.Close(fields);
          case 'c' -> new Message.CopyEnd(null);
          case 'f' -> new Message.CopyEnd(fields.string());
          case 'F' -> {
            fields.skip(body.length);
            yield new Message.Last(
                new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "the FunctionCall message is not supported"));
          }
          default -> new Message.Last(null);
        };
    fields.end();
    return message;
  }

  private Message copyData(ByteBuf in) {
    int length = Math.min(copyBytesLeft, in.readableBytes());
    copyBytesLeft -= length;
    return new Message.CopyData(take(in, length));
  }

  private static byte[] take(ByteBuf in, int length) {
    byte[] bytes = new byte[length];
    in.readBytes(bytes);
    return bytes;
  }
}
