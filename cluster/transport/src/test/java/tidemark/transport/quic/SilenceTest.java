package tidemark.transport.quic;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.Scheduler;

class SilenceTest {
  private final Silence silence = new Silence();
  private final ArrayDeque<Long> answersDueNanos = new ArrayDeque<>();
  private long roundTripNanos = 260 * Scheduler.MILLIS;
  private long nowNanos;
  private long packets = 1;
  private int pings;
  private boolean answering = true;

  @ParameterizedTest
  @ValueSource(ints = {1, 80, 260, 600})
  void anIdleConnectionPingsAtMostEveryTwoSecondsAndIsTrusted(int roundTripMillis) {
    roundTripNanos = roundTripMillis * Scheduler.MILLIS;
    for (int i = 0; i < 8 * 60; i++) {
      tick();
      assertFalse(silence.isSuspect());
    }
    assertTrue(pings >= 20 && pings <= 30, "pings in a minute: " + pings);
  }

  @Test
  void answeredMessagesNeedNoPings() {
    for (int i = 0; i < 100; i++) {
      if (i % 8 == 0) {
        send();
      }
      tick();
    }
    assertEquals(0, pings);
  }

  @Test
  void aBusyConnectionIsSuspectSixTicksAfterItsLastPacket() {
    for (int i = 0; i < 10; i++) {
      send();
      tick();
    }
    answering = false;
    answersDueNanos.clear();
    for (int i = 0; i < 6; i++) {
      assertFalse(silence.isSuspect());
      send();
      tick();
    }
    assertTrue(silence.isSuspect());
    assertFalse(silence.isSuspect(packets + 1));
  }

  @Test
  void oneLostPingIsNoCauseForSuspicion() {
    for (int i = 0; i < 100; i++) {
      answering = pings > 0;
      tick();
      assertFalse(silence.isSuspect());
    }
  }

  @Test
  void anIdleConnectionToADeadReplicaEndsInFiveSeconds() {
    answering = false;
    tick();
    for (int i = 0; i < 8 * 5; i++) {
      assertFalse(silence.isDead());
      tick();
    }
    assertTrue(silence.isSuspect() && silence.isDead());
  }

  private void send() {
    silence.onSend();
    transmit();
  }

  private void transmit() {
    if (answering) {
      answersDueNanos.add(nowNanos + roundTripNanos);
    }
  }

  private void tick() {
    nowNanos += Silence.TICK_NANOS;
    while (!answersDueNanos.isEmpty() && answersDueNanos.getFirst() <= nowNanos) {
      answersDueNanos.removeFirst();
      packets++;
    }
    if (silence.tick(packets, roundTripNanos)) {
      pings++;
      transmit();
    }
  }
}
