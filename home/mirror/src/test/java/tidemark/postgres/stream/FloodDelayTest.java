package tidemark.postgres.stream;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import org.junit.jupiter.api.Test;

class FloodDelayTest {
  private static final int MESSAGE_BYTES = 50;

  private int bufferBytes = 64 << 10;
  private final FloodDelay delay = new FloodDelay(0, () -> bufferBytes);
  private long nowNanos;

  @Test
  void aSenderThatKeepsUpIsNotHeldBack() {
    assertEquals(0, millisHeldAfter(1, 300_000, 2));
  }

  @Test
  void aSenderThatIsBehindWithLittleToSendIsNotHeldBack() {
    assertEquals(0, millisHeldAfter(1, 5_000, 500));
  }

  @Test
  void aFloodOfShortMessagesFillsTheBufferUntilTheSenderHasKeptUpForAWhile() {
    assertEquals(15, millisHeldAfter(1, 100_000, 15));
    assertEquals(26, millisHeldAfter(1, 100_000, 500));
    assertEquals(13, millisHeldAfter(2, 100_000, 1));
    assertEquals(0, millisHeldAfter(2, 100_000, 1));
  }

  @Test
  void aSenderThatIsLessBehindThanTheDelayWouldPutItIsNotHeldBack() {
    assertEquals(0, millisHeldAfter(1, 30_000, 10));
  }

  @Test
  void aBufferThatTheLongestDelayCannotFillGetsNoDelay() {
    bufferBytes = 512 << 10;
    assertEquals(0, millisHeldAfter(1, 100_000, 500));
  }

  private long millisHeldAfter(int seconds, int messagesPerSecond, int millisBehind) {
    long waitNanos = 0;
    for (int i = 0; i < seconds * messagesPerSecond; i++) {
      nowNanos += SECONDS / messagesPerSecond;
      long sentMicros = nowNanos / 1000;
      delay.onCommit(sentMicros - 1000L * millisBehind, sentMicros);
      waitNanos = delay.nanosAfter(MESSAGE_BYTES, sentMicros, nowNanos);
    }
    return waitNanos / MILLIS;
  }
}
