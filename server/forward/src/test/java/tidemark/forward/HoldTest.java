package tidemark.forward;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.net.Peer;

/** When a response leaves, and what the site's reads must then reflect. */
class HoldTest {
  private static final String POST = "POST / HTTP/1.1|Host: a||";
  private static final String OK = "HTTP/1.1 200 OK|Content-Length: 2||ok";
  private static final String HOME_COOKIE = "|Set-Cookie: tidemark_home=1; Max-Age=3; ";

  private final ForwardWorld site = new ForwardWorld(1);
  private final ForwardWorld.Cache neighbour = site.caches.getLast();
  private final Wire client = site.request(POST);
  private final List<Long> floors = new ArrayList<>();

  /** Commits, responds, and gives how much longer than the way itself the text took. */
  private long heldNanos(String sent, String awaited) {
    site.commits++;
    site.calls.getLast().send(sent);
    long startNanos = site.world.nowNanos();
    assertThat(site.world.runUntil(() -> client.text().endsWith(awaited), 5 * SECONDS)).isTrue();
    return site.world.nowNanos() - startNanos - ForwardWorld.ROUND_TRIP_NANOS / 2;
  }

  private void readEverywhere() {
    floors.clear();
    site.caches.forEach(cache -> cache.read(floors::add));
    site.run(0);
  }

  @Test
  void whileTheLogIsOnTimeNoFloorIsAheadOfIt() {
    neighbour.lagNanos = 20 * MILLIS;
    neighbour.node.repeat(
        MILLIS / 10,
        () -> neighbour.read(floor -> assertThat(floor).isLessThanOrEqualTo(neighbour.logTs)));

    assertThat(heldNanos(OK, "ok")).isBetween(20 * MILLIS, 21 * MILLIS);

    readEverywhere();
    assertThat(floors).containsExactly(2L, 2L, 2L);
    assertThat(client.text())
        .contains("|Set-Cookie: tidemark_token=2; ")
        .doesNotContain(HOME_COOKIE);
  }

  @Test
  void aFloorEndsOnceTheBoundOnStalenessCoversItsWrite() {
    heldNanos(OK, "ok");

    site.run(3 * SECONDS);
    readEverywhere();
    assertThat(floors).containsExactly(0L, 0L, 0L);
  }

  private void assertUserIsSentHome() {
    assertThat(heldNanos(OK, "ok")).isBetween(30 * MILLIS, 32 * MILLIS);
    assertThat(client.text()).contains(HOME_COOKIE);
  }

  @Test
  void aLateLogSendsTheUserHomeAndHoldsUpNoRead() {
    neighbour.lagNanos = SECONDS;

    assertUserIsSentHome();

    readEverywhere();
    assertThat(floors).containsExactly(2L, 2L, 0L);
  }

  @Test
  void aPausedCacheSendsTheUserHome() {
    neighbour.node.pause();

    assertUserIsSentHome();
  }

  @Test
  void aCacheThatIsCutOffFromItsRelaySendsTheUserHome() {
    Peer cut = neighbour.node.self();
    var _ = site.world.links().cut((from, to) -> from.equals(cut) || to.equals(cut));

    assertUserIsSentHome();
  }

  @Test
  void aSecondRelaySendsTheUserHome() {
    site.hasOneRelay = false;

    assertUserIsSentHome();
  }

  @Test
  void theLastBytesCoverWhatWasCommittedAfterTheHead() {
    heldNanos("HTTP/1.1 200 OK|Content-Length: 2||", "||");
    assertThat(heldNanos("o", "o")).isZero();

    heldNanos("k", "ok");

    readEverywhere();
    assertThat(floors).containsExactly(4L, 4L, 4L);
  }

  @Test
  void eachEventOfAStreamCoversWhatWasCommittedBeforeIt() {
    heldNanos("HTTP/1.1 200 OK|Transfer-Encoding: chunked||", "||");

    heldNanos("5|saved|", "saved|");

    readEverywhere();
    assertThat(floors).containsExactly(3L, 3L, 3L);
  }

  @Test
  void anErrorCoversWhatTheApplicationCommittedBeforeItFailed() {
    heldNanos("nonsense||", "response.\n");

    assertThat(client.text()).contains(HOME_COOKIE);
    readEverywhere();
    assertThat(floors).containsExactly(2L, 2L, 2L);
  }

  @Test
  void withNoTokenTheResponseWaitsOutTheBoundOnStaleness() {
    site.givesTokens = false;

    assertThat(heldNanos(OK, "ok")).isEqualTo(2_100 * MILLIS);
    assertThat(client.text()).doesNotContain("Cookie");
  }
}
