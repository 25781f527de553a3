package tidemark.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static tidemark.core.Scheduler.MILLIS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;

class WorldTest {
  private final World world = new World(1);
  private final SimNode home = world.start("db", Links.HOME);
  private final SimNode far = world.start("ap-1", "ap");
  private final List<String> seen = new ArrayList<>();

  @BeforeEach
  void listen() {
    world.links().setRoundTrip("ap", 200 * MILLIS);
    far.listen(Service.FEED, (from, message) -> seen.add("message"));
    home.listen(
        Service.FEED,
        new Network.Receiver() {
          @Override
          public void onMessage(Peer from, byte[] message) {
            seen.add("reply");
          }

          @Override
          public void onUnreachable(Peer peer) {
            seen.add("unreachable " + peer.name());
          }
        });
  }

  @Test
  void aMessageTakesHalfTheRoundTrip() {
    send();
    world.runFor(100 * MILLIS - 1);
    assertEquals(List.of(), seen);
    world.runFor(1);
    assertEquals(List.of("message"), seen);
  }

  @Test
  void aPausedProcessRunsItsTimersFirstOnResuming() {
    far.pause();
    send();
    far.schedule(150 * MILLIS, () -> seen.add("timer"));
    world.runFor(300 * MILLIS);
    assertEquals(List.of(), seen);
    far.resume();
    assertEquals(List.of("timer", "message"), seen);
  }

  @Test
  void aKilledProcessIsReportedToSenders() {
    far.schedule(MILLIS, () -> seen.add("timer"));
    far.kill();
    send();
    world.runFor(300 * MILLIS);
    assertEquals(List.of("unreachable ap-1"), seen);
  }

  @Test
  void aCutCanBeOneWay() {
    Runnable heal = world.links().cut((from, to) -> to.site().equals("ap"));
    send();
    far.send(home.self(), Service.FEED, Lane.REQUEST, new byte[0]);
    world.runFor(300 * MILLIS);
    heal.run();
    send();
    world.runFor(300 * MILLIS);
    assertEquals(List.of("reply", "message"), seen);
  }

  @Test
  void theSeedDecidesWhatTheWeatherDoes() {
    assertEquals(arrivalsInBadWeather(7), arrivalsInBadWeather(7));
    assertNotEquals(arrivalsInBadWeather(7), arrivalsInBadWeather(8));
  }

  private static List<Byte> arrivalsInBadWeather(long seed) {
    World world = new World(seed);
    world.links().setWeather(new Weather(0.1, 0.1, 0.1, MILLIS), Weather.CALM);
    SimNode process = world.start("a", "eu");
    List<Byte> arrivals = new ArrayList<>();
    process.listen(Service.SITE, (from, message) -> arrivals.add(message[0]));
    for (byte i = 0; i < 100; i++) {
      process.send(process.self(), Service.SITE, Lane.LIVE, new byte[] {i});
    }
    world.runFor(100 * MILLIS);
    return arrivals;
  }

  private void send() {
    home.send(far.self(), Service.FEED, Lane.LIVE, new byte[0]);
  }
}
