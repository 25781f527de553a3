package tidemark.frontend.routing;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.frontend.wire.Fields;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;

/** A client's message that waits for its turn, with whatever has been fetched for it meanwhile. */
final class WaitingMessage {
  /** PostgreSQL tells names apart by this many bytes at most. */
  private static final int MAX_NAME_BYTES = 63;

  private static final @Nullable Fetch<?>[] NO_FETCHES = {};

  final FramedMessage message;
  final char type;
  String portal = "";
  String statement = "";

  /** Whether a Describe or a Close is of a portal. */
  boolean isOfPortal;

  long maxRows;

  /** Where a Bind's formats and values start. */
  int valuesStart;

  /** A Bind's values as they were last read, since a run that waits is made many times. */
  @Nullable Decoded decoded;

  record Decoded(Verdict verdict, byte[] arguments, int end) {}

  private @Nullable Text text;
  private @Nullable Fetch<?>[] fetches = NO_FETCHES;

  /** Throws 08P01 if the message is malformed. */
  @SuppressWarnings("ReferenceEquality") // A splitter gives these very objects.
  WaitingMessage(FramedMessage message, Routing routing) {
    this.message = message;
    type = message.type();
    try {
      if (message == FramedMessage.EXECUTE || message == FramedMessage.DESCRIBE) {
        isOfPortal = type == 'D';
        maxRows = Long.MAX_VALUE;
      } else if (type == 'B') {
        Fields fields =
            new Fields(message.bytes(), FramedMessage.HEADER_BYTES, message.bytes().length);
        portal = fields.name(StandardCharsets.ISO_8859_1);
        statement = fields.name(StandardCharsets.ISO_8859_1);
        valuesStart = fields.position();
      } else if (message.isFirst() && message != FramedMessage.SYNC) {
        read(message.body(), routing);
      }
    } catch (BufferUnderflowException _) {
      throw Fields.violation("insufficient data left in message");
    }
  }

  private void read(ByteBuffer body, Routing routing) {
    switch (type) {
      case 'Q' -> text = routing.textOf(FramedMessage.string(body), null);
      case 'P' -> {
        statement = name(body);
        String sql = FramedMessage.string(body);
        Integer[] types = new Integer[Short.toUnsignedInt(body.getShort())];
        Arrays.setAll(types, _ -> body.getInt());
        text = routing.textOf(sql, List.of(types));
      }
      case 'D', 'C' -> {
        byte kind = body.get();
        if (kind != 'P' && kind != 'S') {
          throw Fields.violation("invalid subtype " + kind + " in a Describe or Close message");
        }
        isOfPortal = kind == 'P';
        portal = name(body);
        statement = portal;
      }
      case 'E' -> {
        portal = name(body);
        int limit = body.getInt();
        maxRows = limit > 0 ? limit : Long.MAX_VALUE;
      }
      case 'S', 'H', 'X', 'c' -> {}
      case 'd', 'f', 'F' -> {
        return;
      }
      default -> throw Fields.violation("invalid frontend message type " + (int) type);
    }
    if (body.hasRemaining()) {
      throw Fields.violation("invalid message format");
    }
  }

  private static String name(ByteBuffer body) {
    String name = FramedMessage.string(body);
    return name.length() > MAX_NAME_BYTES ? name.substring(0, MAX_NAME_BYTES) : name;
  }

  Text text() {
    return Objects.requireNonNull(text);
  }

  /** Whether the client may be waiting for answers once it has sent this. */
  boolean endsGroup() {
    return Awaited.endsGroup(type) || type == 'H' || type == 'X' || isOfCopy();
  }

  boolean isOfCopy() {
    return type == 'd' || type == 'c' || type == 'f';
  }

  @Nullable Fetch<?> fetch(int index) {
    return index < fetches.length ? fetches[index] : null;
  }

  void keep(int index, Fetch<?> fetch) {
    if (index >= fetches.length) {
      fetches = Arrays.copyOf(fetches, 2 * index + 1);
    }
    Fetch<?> replaced = fetches[index];
    if (replaced != null) {
      replaced.release();
    }
    fetches[index] = fetch;
  }

  void dropFetches() {
    for (Fetch<?> fetch : fetches) {
      if (fetch != null) {
        fetch.release();
        if (fetch.value == null) {
          fetch.isWanted = false;
        }
      }
    }
    fetches = NO_FETCHES;
  }

  long heldBytes() {
    return 128L + message.bytes().length;
  }
}
