package tidemark.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import tidemark.cache.rehearsal.MadeUpWrites;

class RehearsalTest {
  @Test
  void theWritesHaveImprints() {
    assertTrue(MadeUpWrites.imprints().size() >= 4);
  }

  @Test
  void everyReadIsAnsweredAndNoneFails() {
    int[] counts = new int[Byte.MAX_VALUE];
    Rehearsal.run(
        Duration.ofMinutes(5),
        reply -> {
          byte type = 0;
          for (ByteBuffer in = ByteBuffer.wrap(reply); in.hasRemaining(); counts[type]++) {
            type = in.get();
            assertNotEquals('E', type, () -> new String(reply, StandardCharsets.UTF_8));
            in.position(in.position() + in.getInt(in.position()));
          }
          assertEquals('Z', type);
        });
    assertEquals(20_000, counts['Z']);
    assertTrue(counts['D'] > 3 * counts['Z']);
  }
}
