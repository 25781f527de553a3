package tidemark.store.election;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/** What home nodes tell each other about the mirror. Any may be lost, repeated or late. */
sealed interface Message {
  int STANDING = 0;
  int WANT = 1;
  int ENTRIES = 2;
  int RECEIPT = 3;
  int OFFER = 4;
  int PULL = 5;
  int PIECE = 6;

  byte[] encode();

  /**
   * Each node sends it to all the others, at every tick and every change.
   *
   * @param run tells this process from any other
   * @param point how far its own store will get with no further word
   * @param wasInStep whether it was so, or led, until its leader went a moment ago
   * @param isFit whether its disk keeps up, and it reaches PostgreSQL
   * @param heard the nodes that it hears
   * @param followers those that a leader has in step
   */
  @SuppressWarnings("EnumOrdinal") // The protocol version covers the order.
  record Standing(
      long run,
      Stage stage,
      Point point,
      boolean wasInStep,
      boolean isFit,
      int patienceTicks,
      List<String> heard,
      List<String> followers,
      Source source)
      implements Message {
    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter().int8(STANDING).int64(run).int8(stage.ordinal());
      point.writeTo(out).bool(wasInStep).bool(isFit).varLong(patienceTicks);
      out.list(heard, (name, to) -> to.string(name)).list(followers, (name, to) -> to.string(name));
      source.writeTo(out);
      return out.toBytes();
    }
  }

  /** Asks the leader for what follows a point. */
  record Want(Point after) implements Message {
    @Override
    public byte[] encode() {
      return after.writeTo(new ByteWriter().int8(WANT)).toBytes();
    }
  }

  /**
   * A stretch of the log.
   *
   * @param isLive whether it reaches the log's end, and the leader waits for a receipt
   */
  record Entries(Point after, boolean isLive, List<byte[]> entries) implements Message {
    @Override
    public byte[] encode() {
      int size = 64 + entries.stream().mapToInt(entry -> entry.length + 5).sum();
      ByteWriter out = after.writeTo(new ByteWriter(size).int8(ENTRIES)).bool(isLive);
      return out.list(entries, (entry, to) -> to.bytes(entry)).toBytes();
    }
  }

  /** A follower has the log up to here, if only in its memory. */
  record Receipt(Point point, boolean isBacklogged) implements Message {
    @Override
    public byte[] encode() {
      return point.writeTo(new ByteWriter().int8(RECEIPT)).bool(isBacklogged).toBytes();
    }
  }

  /** Answers a want that the leader's log cannot meet. */
  record Offer(long id, OwnCopy.Manifest manifest) implements Message {
    @Override
    public byte[] encode() {
      ByteWriter out = manifest.point().writeTo(new ByteWriter().int8(OFFER).int64(id));
      return out.list(manifest.files(), (file, to) -> to.string(file.name()).varLong(file.bytes()))
          .toBytes();
    }
  }

  /** Asks for a piece of an offered checkpoint. */
  record Pull(long id, int file, long offset) implements Message {
    @Override
    public byte[] encode() {
      return writeTo(new ByteWriter().int8(PULL)).toBytes();
    }

    private ByteWriter writeTo(ByteWriter out) {
      return out.int64(id).varLong(file).varLong(offset);
    }

    private static Pull readFrom(ByteReader in) {
      return new Pull(in.int64(), in.varInt(), in.varLong());
    }
  }

  /** It has no bytes if the checkpoint has gone. */
  record Piece(Pull pull, byte[] bytes) implements Message {
    @Override
    public byte[] encode() {
      return pull.writeTo(new ByteWriter(bytes.length + 64).int8(PIECE)).bytes(bytes).toBytes();
    }
  }

  static Message decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return switch (in.int8()) {
      case STANDING ->
          new Standing(
              in.int64(),
              in.oneOf(Stage.values()),
              Point.readFrom(in),
              in.bool(),
              in.bool(),
              in.varInt(),
              in.list(ByteReader::string),
              in.list(ByteReader::string),
              Source.readFrom(in));
      case WANT -> new Want(Point.readFrom(in));
      case ENTRIES -> new Entries(Point.readFrom(in), in.bool(), in.list(ByteReader::bytes));
      case RECEIPT -> new Receipt(Point.readFrom(in), in.bool());
      case OFFER ->
          new Offer(
              in.int64(), new OwnCopy.Manifest(Point.readFrom(in), in.list(Message::readPart)));
      case PULL -> Pull.readFrom(in);
      case PIECE -> new Piece(Pull.readFrom(in), in.bytes());
      default -> throw ByteReader.malformed();
    };
  }

  private static OwnCopy.Part readPart(ByteReader in) {
    OwnCopy.Part part = new OwnCopy.Part(in.string(), in.varLong());
    if (!part.name().matches("\\w[\\w.-]*") || part.bytes() <= 0) {
      throw ByteReader.malformed();
    }
    return part;
  }
}
