package tidemark.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.transport.TestCluster.randomBytes;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tidemark.core.SqlException;
import tidemark.net.Peer;
import tidemark.transport.quic.Parcel;
import tidemark.transport.quic.ParcelReceiver;
import tidemark.transport.quic.Shard;
import tidemark.transport.wire.Envelope;
import tidemark.transport.wire.FrameReader;
import tidemark.transport.wire.Hello;
import tidemark.transport.wire.Listing;

/** Damaged input may be refused as malformed, and must raise nothing else. */
class DecoderFuzzTest {
  private static final int ROUNDS = 30_000;

  private final SplittableRandom random = new SplittableRandom(7);
  private int refused;

  private byte[] damage(byte[] valid) {
    int length = random.nextInt(4) == 0 ? random.nextInt(valid.length + 4) : valid.length;
    byte[] bytes = Arrays.copyOf(valid, length);
    for (int changes = random.nextInt(3); changes > 0 && length > 0; changes--) {
      int within = random.nextBoolean() ? Math.min(length, 12) : length;
      bytes[random.nextInt(within)] = (byte) (random.nextBoolean() ? 0xFF : random.nextInt());
    }
    return bytes;
  }

  private void attempt(Runnable decode) {
    try {
      decode.run();
    } catch (SqlException _) {
      refused++;
    }
  }

  private Envelope message(int maxBytes) {
    return new Envelope(
        random.nextInt(256), randomBytes(random.nextInt(maxBytes), random.nextLong()));
  }

  @Test
  void datagramsAndParcels() {
    List<Envelope> delivered = new ArrayList<>();
    ParcelReceiver receiver = new ParcelReceiver(delivered::add);
    for (int id = 0; id < ROUNDS / 5; id++) {
      byte[] parcel = new Parcel(id, List.of(message(3000), message(20))).encode();
      for (Shard shard : Shard.cut(id, parcel, 3)) {
        attempt(() -> receiver.onDatagram(damage(shard.encode())));
      }
      attempt(() -> receiver.onWholeParcel(damage(parcel)));
    }
    assertTrue(refused > 0 && !delivered.isEmpty());
  }

  @Test
  void hellos() {
    Peer self = new Peer("db-1", "home", "db.example:7000");
    byte[] hello =
        Hello.write(new Peer("eu-1", "eu", "eu.example:7000"), self, new Listing()).body();
    for (int round = 0; round < ROUNDS; round++) {
      attempt(() -> Hello.read(new Envelope(Envelope.HELLO, damage(hello)), self, new Listing()));
    }
    assertTrue(refused > 0 && refused < ROUNDS);
  }

  @Test
  void frames() {
    for (int round = 0; round < ROUNDS; round++) {
      ByteBuf valid = message(50).writeFrame(message(50).writeFrame(Unpooled.buffer()));
      attempt(() -> readInPieces(damage(ByteBufUtil.getBytes(valid))));
    }
    assertTrue(refused > 0 && refused < ROUNDS);
  }

  @Test
  void wholeFramesSurviveBeingCutAnywhere() {
    ByteBuf stream = Unpooled.buffer();
    for (int i = 0; i < 2000; i++) {
      message(40).writeFrame(stream);
    }
    ByteBuf again = Unpooled.buffer();
    readInPieces(ByteBufUtil.getBytes(stream)).forEach(frame -> frame.writeFrame(again));
    assertEquals(stream, again);
  }

  private List<Envelope> readInPieces(byte[] bytes) {
    FrameReader reader = new FrameReader(1000);
    List<Envelope> frames = new ArrayList<>();
    ByteBuf in = Unpooled.wrappedBuffer(bytes);
    while (in.isReadable()) {
      ByteBuf piece = in.readSlice(1 + random.nextInt(Math.min(30, in.readableBytes())));
      for (Envelope frame; (frame = reader.next(piece)) != null; ) {
        frames.add(frame);
      }
    }
    return frames;
  }
}
