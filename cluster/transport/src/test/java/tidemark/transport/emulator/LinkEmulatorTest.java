package tidemark.transport.emulator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tidemark.core.Scheduler;
import tidemark.transport.TestNode;

class LinkEmulatorTest {
  private static LinkModel model(LinkConditions conditions) {
    return new LinkModel(conditions, new SplittableRandom(1), 0);
  }

  @Test
  void lossHasTheAskedRateWhetherItComesInBurstsOrNot() {
    for (double burstMillis : new double[] {0, 5}) {
      LinkModel link = model(LinkConditions.of(80, 2).withBursts(burstMillis));
      int lost = 0;
      int runs = 0;
      boolean lostLast = false;
      for (long i = 0; i < 1_000_000; i++) {
        boolean isLost = link.transitNanos(i * Scheduler.MILLIS, 100) == LinkModel.DROPPED;
        lost += isLost ? 1 : 0;
        runs += isLost && !lostLast ? 1 : 0;
        lostLast = isLost;
      }
      assertEquals(20_000, lost, 1500);
      assertEquals(burstMillis == 0 ? 1 : 5.5, (double) lost / runs, 0.5);
    }
  }

  @Test
  void aCappedLinkQueuesUpToItsLimitAndThenDrops() {
    LinkModel link = model(LinkConditions.of(80, 0).withBandwidth(8).withQueue(10));
    for (int millis = 41; millis <= 51; millis++) {
      assertEquals(millis * Scheduler.MILLIS, link.transitNanos(0, 1000 - LinkModel.HEADER_BYTES));
    }
    assertEquals(LinkModel.DROPPED, link.transitNanos(0, 1));
  }

  @Test
  void packetsOver1500BytesAreDropped() {
    LinkModel link = model(LinkConditions.of(0, 0));
    assertEquals(0, link.transitNanos(0, 1472));
    assertEquals(LinkModel.DROPPED, link.transitNanos(0, 1473));
  }

  @Test
  void impossibleConditionsAreRefused() {
    assertThrows(IllegalArgumentException.class, () -> LinkConditions.of(-1, 0));
    assertThrows(IllegalArgumentException.class, () -> LinkConditions.of(1, 101));
    assertThrows(IllegalArgumentException.class, () -> LinkConditions.of(1, Double.NaN));
    assertThrows(IllegalArgumentException.class, () -> LinkConditions.of(1, 0).withBandwidth(0));
  }

  @Test
  void aDatagramAndItsReplyTakeTheRoundTripUnlessTheLinkIsCut() throws Exception {
    try (LinkEmulator emulator = new LinkEmulator();
        DatagramSocket home = new DatagramSocket(TestNode.freeAddress());
        DatagramSocket far = new DatagramSocket(TestNode.freeAddress())) {
      InetSocketAddress entrance = TestNode.freeAddress();
      EmulatedLink link = emulator.addLink("far", LinkConditions.of(60, 0));
      link.forward(entrance, (InetSocketAddress) home.getLocalSocketAddress());
      home.setSoTimeout(10_000);
      far.setSoTimeout(10_000);
      DatagramPacket packet = new DatagramPacket(new byte[] {7}, 1, entrance);

      long startNanos = System.nanoTime();
      far.send(packet);
      home.receive(packet);
      home.send(packet);
      far.receive(packet);
      assertTrue(System.nanoTime() - startNanos >= 60 * Scheduler.MILLIS);
      assertEquals(entrance, packet.getSocketAddress());

      link.cut();
      far.send(packet);
      home.setSoTimeout(300);
      assertThrows(SocketTimeoutException.class, () -> home.receive(packet));
    }
  }
}
