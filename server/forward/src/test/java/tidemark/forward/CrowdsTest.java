package tidemark.forward;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.testkit.KnownBug;

/** One client that reads at once, beside many that are paused or idle. */
class CrowdsTest {
  private static final String POST = "POST / HTTP/1.1|Host: a||";
  private static final String SIZED = "HTTP/1.1 200 OK|Content-Length: %d||";

  private final ForwardWorld site = new ForwardWorld(1);

  @Test
  void aFullCacheEndsTheDownloadThatHasBeenPausedForLongest() {
    List<Wire> paused = new ArrayList<>();
    for (int i = 0; i < 70; i++) {
      paused.add(site.request(POST));
      paused.getLast().setStalled(true);
      site.respond(SIZED.formatted(9_000_000) + "x".repeat(2_000_000));
      paused.getLast().received.setLength(0);
      paused.getLast().received.trimToSize();
    }
    site.run(5 * SECONDS);
    // Its body waits in the cache for its token.
    site.caches.getFirst().lagNanos = SECONDS;
    Wire quick = site.request(POST);
    site.respond(SIZED.formatted(3_000_000) + "x".repeat(2_999_999) + "!");
    site.run(5 * SECONDS);

    assertThat(quick.text().endsWith("x!")).isTrue();
    assertThat(paused.getFirst().channel.isOpen()).isFalse();
    assertThat(paused.getLast().channel.isOpen()).isTrue();
  }

  /** It gets 32 KB at each pass through the link's queue, which the crowd keeps full. */
  @KnownBug(failsWith = "the short response is still on its way")
  void aShortResponseIsNotHeldUpByDownloadsThatStartAndPause() {
    site.world.links().setCapacity("eu", 1_000_000);
    for (int i = 0; i < 1_500; i++) {
      site.caches.getFirst().connect().send(POST).setStalled(true);
      site.run(MILLIS);
    }
    site.run(SECONDS);
    site.calls.forEach(call -> call.send(SIZED.formatted(1_000_000) + "x".repeat(40_000)));
    site.run(SECONDS);

    Wire quick = site.request(POST);
    site.run(SECONDS);
    assertThat(site.calls).hasSize(1_501);
    site.respond(SIZED.formatted(200_000) + "x".repeat(199_999) + "!");
    site.run(30 * SECONDS);

    assertThat(quick.channel.isOpen()).isTrue();
    assertTrue(quick.text().endsWith("x!"), "the short response is still on its way");
  }

  @Test
  void quietStreamsGiveTheirRoomBack() {
    for (int i = 0; i < 5_000; i++) {
      site.caches.getFirst().connect().send(POST);
      site.run(MILLIS);
    }
    site.run(SECONDS);
    String events = "HTTP/1.1 200 OK|Transfer-Encoding: chunked||3800|" + "x".repeat(0x3800) + "|";
    site.calls.forEach(call -> call.send(events));
    site.run(20 * SECONDS);

    site.request(POST);
    site.calls.getLast().send(SIZED.formatted(9_000_000) + "x".repeat(1_000_000));
    site.run(MILLIS);

    assertThat(site.calls).hasSize(5_001);
    assertThat(site.calls.getLast().channel.config().isAutoRead()).isTrue();
  }
}
