package tidemark.passthrough.tunnel;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.ServerRecord;
import tidemark.net.Network.Lane;

/** A message between the two ends of a tunnel. */
sealed interface TunnelMessage {
  /**
   * The site's sign of life. Every stream below {@code nextStream} that it does not list has ended
   * for good.
   *
   * @param caller differs at each start of the node
   * @param homeNanos that of the last {@link Pong}
   * @param terms those of each open stream's {@link Permit}
   * @param overdue the open streams that can wait no longer
   * @param highestTs the highest that any home node has given the caller
   * @param failovers what each home node last told it, in its {@link ServerHistory}
   * @param givenUp the silent gateways whose streams it has just given up
   * @param servers the record that the caller keeps
   */
  record Ping(
      long caller,
      long sentNanos,
      long nextStream,
      List<Long> open,
      long homeNanos,
      List<Permit.Terms> terms,
      List<Long> overdue,
      List<Long> wishes,
      long highestTs,
      List<String> failovers,
      List<String> givenUp,
      @Nullable ServerRecord servers)
      implements TunnelMessage {
    /**
     * For it and its answer. Every cache pings every gateway, and mostly nothing depends on one.
     */
    Lane lane() {
      return overdue.isEmpty() && wishes.isEmpty() && givenUp.isEmpty()
          ? Lane.PERIODIC
          : Lane.REQUEST;
    }
  }

  /**
   * Home's answer to it.
   *
   * @param epoch names home's memory of the caller, and is never used again once that is lost
   * @param homeNanos when it left, by home's {@link WakingClock}
   * @param isLeaving whether it wants no more streams
   * @param isHindered whether new streams would have to wait, so that any other gateway is better
   * @param stalled those of the overdue streams for which PostgreSQL is running nothing
   * @param queued the streams that await their turns in a queue that moves
   * @param missed the other gateways whose connections to it have just broken, or been refused
   */
  record Pong(
      long caller,
      long sentNanos,
      long epoch,
      long homeNanos,
      boolean isLeaving,
      boolean isHindered,
      List<Long> stalled,
      List<Long> queued,
      List<Long> grants,
      List<String> missed,
      ServerHistory bearings)
      implements TunnelMessage {}

  /**
   * A stream's next bytes, and what its sender has had from the other end.
   *
   * @param number its place in the stream, or {@link #NONE} if it only acknowledges
   * @param bytes empty, in a numbered segment, for an interrupt
   * @param permit {@link Permit#NONE} from home
   */
  record Segment(
      long epoch,
      long stream,
      long received,
      long consumed,
      long number,
      byte[] bytes,
      Permit permit)
      implements TunnelMessage {
    static final long NONE = 0;
  }

  /** Saves home the wait for the next {@link Ping}. */
  record Close(long epoch, long stream, boolean isHangUp) implements TunnelMessage {}

  default byte[] encode() {
    ByteWriter out = new ByteWriter(48 + (this instanceof Segment data ? data.bytes.length : 0));
    switch (this) {
      case Ping ping ->
          ServerRecord.write(
              ping.servers,
              out.int8('i')
                  .int64(ping.caller)
                  .varLong(ping.sentNanos)
                  .varLong(ping.nextStream)
                  .list(ping.open, (stream, to) -> to.varLong(stream))
                  .varLong(ping.homeNanos)
                  .list(ping.terms, Permit.Terms::writeTo)
                  .list(ping.overdue, (stream, to) -> to.varLong(stream))
                  .list(ping.wishes, (wish, to) -> to.varLong(wish))
                  .varLong(ping.highestTs)
                  .list(ping.failovers, (text, to) -> to.string(text))
                  .list(ping.givenUp, (name, to) -> to.string(name)));
      case Pong pong ->
          pong.bearings.writeTo(
              out.int8('o')
                  .int64(pong.caller)
                  .varLong(pong.sentNanos)
                  .int64(pong.epoch)
                  .varLong(pong.homeNanos)
                  .bool(pong.isLeaving())
                  .bool(pong.isHindered())
                  .list(pong.stalled, (stream, to) -> to.varLong(stream))
                  .list(pong.queued, (stream, to) -> to.varLong(stream))
                  .list(pong.grants, (grant, to) -> to.varLong(grant))
                  .list(pong.missed, (name, to) -> to.string(name)));
      case Segment segment ->
          segment.permit.writeTo(
              out.int8('s')
                  .int64(segment.epoch)
                  .varLong(segment.stream)
                  .varLong(segment.received)
                  .varLong(segment.consumed)
                  .varLong(segment.number)
                  .bytes(segment.bytes));
      case Close close ->
          out.int8('c').int64(close.epoch).varLong(close.stream).bool(close.isHangUp);
    }
    return out.toBytes();
  }

  static TunnelMessage decode(byte[] message) {
    ByteReader in = new ByteReader(message);
    return switch (in.int8()) {
      case 'i' ->
          new Ping(
              in.int64(),
              in.varLong(),
              in.varLong(),
              in.list(ByteReader::varLong),
              in.varLong(),
              in.list(Permit.Terms::readFrom),
              in.list(ByteReader::varLong),
              in.list(ByteReader::varLong),
              in.varLong(),
              in.list(ByteReader::string),
              in.list(ByteReader::string),
              ServerRecord.read(in));
      case 'o' ->
          new Pong(
              in.int64(),
              in.varLong(),
              in.int64(),
              in.varLong(),
              in.bool(),
              in.bool(),
              in.list(ByteReader::varLong),
              in.list(ByteReader::varLong),
              in.list(ByteReader::varLong),
              in.list(ByteReader::string),
              ServerHistory.readFrom(in));
      case 's' ->
          new Segment(
              in.int64(),
              in.varLong(),
              in.varLong(),
              in.varLong(),
              in.varLong(),
              in.bytes(),
              Permit.readFrom(in));
      case 'c' -> new Close(in.int64(), in.varLong(), in.bool());
      default -> throw ByteReader.malformed();
    };
  }
}
