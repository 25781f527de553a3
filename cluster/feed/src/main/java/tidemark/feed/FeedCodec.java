package tidemark.feed;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.feed.FeedMessage.Answer;
import tidemark.feed.FeedMessage.Appointment;
import tidemark.feed.FeedMessage.Behind;
import tidemark.feed.FeedMessage.Contest;
import tidemark.feed.FeedMessage.Discover;
import tidemark.feed.FeedMessage.Early;
import tidemark.feed.FeedMessage.Fetch;
import tidemark.feed.FeedMessage.Heartbeat;
import tidemark.feed.FeedMessage.JoinRequest;
import tidemark.feed.FeedMessage.Joined;
import tidemark.feed.FeedMessage.Leave;
import tidemark.feed.FeedMessage.NoPiece;
import tidemark.feed.FeedMessage.Piece;
import tidemark.feed.FeedMessage.Probe;
import tidemark.feed.FeedMessage.Progress;
import tidemark.feed.FeedMessage.Proof;
import tidemark.feed.FeedMessage.Reason;
import tidemark.feed.FeedMessage.Redirect;
import tidemark.feed.FeedMessage.Seen;
import tidemark.feed.FeedMessage.Status;
import tidemark.feed.FeedMessage.View;
import tidemark.log.EarlyFrame;
import tidemark.log.Frame;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.origin.Epochs;
import tidemark.origin.History;
import tidemark.origin.LogMark;
import tidemark.origin.Testimony;
import tidemark.protocol.Chain;

/** The bytes of a {@link FeedMessage}. */
final class FeedCodec {
  private static final int DISCOVER = 0;
  private static final int APPOINTMENT = 1;
  private static final int PROBE = 2;
  private static final int ANSWER = 3;
  private static final int JOIN_REQUEST = 4;
  private static final int JOINED = 5;
  private static final int FETCH = 6;
  private static final int PIECE = 7;
  private static final int NO_PIECE = 8;
  private static final int HEARTBEAT = 9;
  private static final int STATUS = 10;
  private static final int VIEW = 11;
  private static final int LEAVE = 12;
  private static final int REDIRECT = 13;
  private static final int CONTEST = 14;
  private static final int COMPRESSED = 15;
  private static final int SEEN = 16;
  private static final int EARLY = 17;

  private static final int ZSTD_LEVEL = 1;
  private static final int MIN_COMPRESSED_BYTES = 200;
  private static final Reason[] REASONS = Reason.values();

  // Making a context takes several times as long as using it on a frame.
  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(ZSTD_LEVEL));
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private FeedCodec() {}

  @SuppressWarnings("EnumOrdinal")
  static byte[] encode(FeedMessage message) {
    ByteWriter out =
        new ByteWriter(96 + (message instanceof Piece p ? p.frame().encoded().length : 0));
    switch (message) {
      case Discover m -> out.int8(DISCOVER).string(m.suspect());
      case Appointment m -> m.relay().writeTo(out.int8(APPOINTMENT));
      case Probe m -> {
        out.int8(PROBE).int64(m.term()).varLong(m.sequence()).varLong(m.followers());
        out.uuid(m.history())
            .uuid(m.epoch())
            .varLong(m.positionTs())
            .list(m.marks(), LogMark::writeTo);
      }
      case Answer m -> {
        out.int8(ANSWER).int64(m.term()).varLong(m.sequence());
        m.epochs().writeTo(out);
        out.varLong(m.closedTs()).varLong(m.keptAfterTs()).int64(m.homeWallMicros());
        out.list(m.rivals(), Peer::writeTo);
      }
      case Seen m -> m.testimony().writeTo(out.int8(SEEN));
      case JoinRequest m -> m.testimony().writeTo(out.int8(JOIN_REQUEST));
      case Joined m -> {
        m.history().writeTo(out.int8(JOINED).varLong(m.ts()).bytes(m.catalog()));
      }
      case Fetch m -> {
        out.int8(FETCH).uuid(m.epoch()).int8(m.partition()).varLong(m.requestId());
        out.varLong(m.afterTs()).varLong(m.throughTs());
      }
      case Piece m -> {
        m.epochs().writeTo(out.int8(PIECE));
        out.int8(m.partition()).varLong(m.requestId());
        m.frame().writeTo(out);
        Chain.write(m.links(), m.frame().afterTs(), out);
        out.bool(m.isToSoleRelay());
      }
      case Early m -> m.frame().writeTo(out.int8(EARLY).uuid(m.epoch()));
      case NoPiece m -> {
        out.int8(NO_PIECE).uuid(m.epoch()).int8(m.partition()).varLong(m.requestId());
        out.int8(m.reason().ordinal());
      }
      case Heartbeat m -> {
        out.int8(HEARTBEAT).int64(m.incarnation()).varLong(m.sentNanos());
        out.int64(m.viewTerm()).varLong(m.viewVersion()).list(m.marks(), LogMark::writeTo);
      }
      case Status m -> writeStatus(m, out.int8(STATUS));
      case View m ->
          out.int8(VIEW).int64(m.term()).varLong(m.version()).list(m.members(), Peer::writeTo);
      case Leave _ -> out.int8(LEAVE);
      case Redirect m -> m.relay().writeTo(out.int8(REDIRECT));
      case Contest m ->
          out.int8(CONTEST).bool(m.hearsHome()).varLong(m.followers()).bool(m.isReply());
    }
    return out.toBytes();
  }

  /** For the link between sites, where bytes cost more than processor time. */
  static byte[] encodeCompressed(FeedMessage message) {
    byte[] plain = encode(message);
    if (plain.length < MIN_COMPRESSED_BYTES) {
      return plain;
    }
    byte[] packed = compress(plain);
    return new ByteWriter(packed.length + 24)
        .int8(COMPRESSED)
        .varLong(plain.length)
        .raw(packed)
        .toBytes();
  }

  static byte[] compress(byte[] plain) {
    return COMPRESSOR.get().compress(plain);
  }

  static FeedMessage decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int kind = in.int8();
    if (kind == COMPRESSED) {
      in = new ByteReader(decompress(in));
      kind = in.int8();
    }
    return switch (kind) {
      case DISCOVER -> new Discover(in.string());
      case APPOINTMENT -> new Appointment(Peer.readFrom(in));
      case PROBE ->
          new Probe(
              in.int64(),
              in.varLong(),
              in.varInt(),
              in.uuid(),
              in.uuid(),
              in.varLong(),
              in.list(LogMark::readFrom));
      case ANSWER ->
          new Answer(
              in.int64(),
              in.varLong(),
              Epochs.readFrom(in),
              in.varLong(),
              in.varLong(),
              in.int64(),
              in.list(Peer::readFrom));
      case SEEN -> new Seen(Testimony.readFrom(in));
      case JOIN_REQUEST -> new JoinRequest(Testimony.readFrom(in));
      case JOINED -> new Joined(in.varLong(), in.bytes(), History.readFrom(in));
      case FETCH -> readFetch(in);
      case PIECE -> readPiece(in);
      case EARLY -> new Early(in.uuid(), EarlyFrame.readFrom(in));
      case NO_PIECE -> new NoPiece(in.uuid(), readPartition(in), in.varLong(), in.oneOf(REASONS));
      case HEARTBEAT ->
          new Heartbeat(
              in.int64(), in.varLong(), in.int64(), in.varLong(), in.list(LogMark::readFrom));
      case STATUS -> readStatus(in);
      case VIEW -> new View(in.int64(), in.varLong(), in.list(Peer::readFrom));
      case LEAVE -> new Leave();
      case REDIRECT -> new Redirect(Peer.readFrom(in));
      case CONTEST -> new Contest(in.bool(), in.varInt(), in.bool());
      default -> throw ByteReader.malformed();
    };
  }

  private static byte[] decompress(ByteReader in) {
    int length = in.varInt();
    if (length > Network.MAX_MESSAGE_BYTES) {
      throw ByteReader.malformed();
    }
    try {
      return DECOMPRESSOR.get().decompress(in.raw(in.remaining()), length);
    } catch (ZstdException _) {
      throw ByteReader.malformed();
    }
  }

  private static Fetch readFetch(ByteReader in) {
    Fetch fetch = new Fetch(in.uuid(), readPartition(in), in.varLong(), in.varLong(), in.varLong());
    if (fetch.afterTs() < 0 || fetch.throughTs() <= fetch.afterTs()) {
      throw ByteReader.malformed();
    }
    return fetch;
  }

  private static Piece readPiece(ByteReader in) {
    Epochs epochs = Epochs.readFrom(in);
    int partition = readPartition(in);
    long requestId = in.varLong();
    Frame frame = Frame.readFrom(in);
    return new Piece(
        epochs, partition, requestId, frame, Chain.read(frame.afterTs(), in), in.bool());
  }

  private static int readPartition(ByteReader in) {
    int partition = in.int8();
    if (partition > FeedMessage.WHOLE_LOG) {
      throw ByteReader.malformed();
    }
    return partition;
  }

  private static void writeStatus(Status status, ByteWriter out) {
    Progress progress = status.progress();
    out.uuid(progress.epoch()).varLong(progress.positionTs());
    out.list(progress.behind(), (each, to) -> to.int8(each.partition()).varLong(each.watermark()));
    Proof proof = status.proof();
    out.bool(proof != null);
    if (proof != null) {
      out.int64(proof.incarnation()).varLong(proof.sentNanos());
      proof.epochs().writeTo(out);
      out.varLong(proof.closedTs()).varLong(proof.keptAfterTs()).int64(proof.homeWallMicros());
      out.string(proof.leader()).varLong(proof.roundTripNanos());
    }
  }

  private static Status readStatus(ByteReader in) {
    return new Status(
        new Progress(
            in.uuid(), in.varLong(), in.list(from -> new Behind(from.int8(), from.varLong()))),
        in.bool()
            ? new Proof(
                in.int64(),
                in.varLong(),
                Epochs.readFrom(in),
                in.varLong(),
                in.varLong(),
                in.int64(),
                in.string(),
                in.varLong())
            : null);
  }
}
