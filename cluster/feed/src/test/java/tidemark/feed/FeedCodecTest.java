package tidemark.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

class FeedCodecTest {
  @Test
  void damagedMessagesDecodeOrAreRejectedAsMalformed() {
    Scene scene = Scene.of(3);
    scene.home.writesPerMilli = 5;
    List<byte[]> messages = new ArrayList<>();
    scene.world.links().setTap((_, _, _, _, message) -> messages.add(message));
    scene.start("late");
    scene.relay().node.kill();
    scene.world.runFor(2 * SECONDS);
    SplittableRandom random = new SplittableRandom(1);
    int rejected = 0;
    for (byte[] message : messages) {
      byte[] damaged = Arrays.copyOf(message, 1 + random.nextInt(message.length + 4));
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      try {
        assertNotNull(FeedCodec.decode(damaged));
      } catch (SqlException e) {
        assertEquals(SqlState.PROTOCOL_VIOLATION, e.state());
        rejected++;
      }
    }
    assertTrue(rejected > messages.size() / 2);
  }

  @Test
  void aDamagedCompressedMessageDoesNotSpoilTheNext() {
    FeedMessage message = new FeedMessage.Discover("db-1 ".repeat(200));
    byte[] whole = FeedCodec.encodeCompressed(message);
    assertTrue(whole.length < 100);
    byte[] cut = Arrays.copyOf(whole, whole.length - 3);
    assertThrows(SqlException.class, () -> FeedCodec.decode(cut));
    assertEquals(message, FeedCodec.decode(whole));
  }
}
