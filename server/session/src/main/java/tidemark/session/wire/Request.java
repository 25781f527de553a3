package tidemark.session.wire;

import java.nio.charset.Charset;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;

/** A message from a client that has logged in, read as far as its names. */
public class Request {
  /** Roughly what the objects around a queued message take. */
  private static final int OVERHEAD_BYTES = 128;

  public final FramedMessage message;
  public final char type;
  public String portal = "";
  public String statement = "";

  /** Whether a Describe or a Close is of a portal. */
  public boolean isOfPortal;

  public long maxRows = Long.MAX_VALUE;

  /** Where a text starts, or a Bind's formats and values. */
  public int valuesStart;

  /** Throws 08P01 if what it reads is malformed. */
  @SuppressWarnings("ReferenceEquality") // A splitter gives these very objects.
  protected Request(FramedMessage message, Charset ofNames) {
    this.message = message;
    type = message.type();
    valuesStart = message.isFirst() ? FramedMessage.HEADER_BYTES : 0;
    isOfPortal = message == FramedMessage.DESCRIBE;
    if (!isOfPortal && message != FramedMessage.EXECUTE && message != FramedMessage.SYNC) {
      readNames(rest(), ofNames);
    }
  }

  private void readNames(Fields fields, Charset charset) {
    switch (type) {
      case 'P' -> statement = fields.name(charset);
      case 'B' -> {
        portal = fields.name(charset);
        statement = fields.name(charset);
      }
      case 'D', 'C' -> {
        int kind = fields.int8();
        if (kind != 'P' && kind != 'S') {
          throw Fields.violation("invalid subtype " + kind + " in a Describe or Close message");
        }
        isOfPortal = kind == 'P';
        portal = fields.name(charset);
        statement = portal;
        fields.end();
      }
      case 'E' -> {
        portal = fields.name(charset);
        int limit = fields.int32();
        maxRows = limit > 0 ? limit : Long.MAX_VALUE;
        fields.end();
      }
      case 'S', 'H', 'X', 'c' -> fields.end();
      default -> {}
    }
    valuesStart = fields.position();
  }

  /** What follows its names. */
  public final Fields rest() {
    return new Fields(message.bytes(), valuesStart, message.bytes().length);
  }

  /** Whether the client may be waiting for answers once it has sent this. */
  public final boolean endsGroup() {
    return Awaited.endsGroup(type) || type == 'H' || type == 'X' || isOfCopy();
  }

  public final boolean isOfCopy() {
    return type == 'd' || type == 'c' || type == 'f';
  }

  public final int heldBytes() {
    return OVERHEAD_BYTES + message.bytes().length;
  }

  /** It has left its {@link Inbox}. */
  protected void onRemoved() {}
}
