package tidemark.forward;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.testkit.SimNode;
import tidemark.testkit.Weather;

/**
 * Requests under random faults. Each runs at most once, and every later read reflects it. Only
 * while a cache is in trouble may its user be sent home instead, or a commit after its head be
 * missed.
 */
class FaultsTest {
  private static final Pattern REQUEST = Pattern.compile("POST /(\\d+) ");
  private static final Pattern HOME_COOKIE = Pattern.compile("tidemark_home=[^\r]*Max-Age=(\\d+)");
  private static final int REQUESTS = 150;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noRequestRunsTwiceAndNoReadMissesOneWhoseUserStaysInTheSite(long seed) {
    Run run = new Run(new ForwardWorld(seed));
    List<Wire> clients = new ArrayList<>();
    for (int id = 0; id < REQUESTS; id++) {
      clients.add(run.send(id));
      if (id % 8 == 0) {
        run.strike();
      }
      run.site.run(run.random.nextLong(200 * MILLIS));
    }
    run.site.world.links().setWeather(Weather.CALM, Weather.CALM);
    run.site.run(15 * SECONDS);
    Wire last = run.send(REQUESTS);
    run.site.run(SECONDS);

    assertThat(last.text()).endsWith("ok");
    assertThat(last.text()).doesNotContain("tidemark_home");
    assertThat(run.reads).isGreaterThan(REQUESTS / 4);
    for (int id = 0; id < REQUESTS; id++) {
      Wire client = clients.get(id);
      if (client.text().startsWith("HTTP/1.1 503")) {
        assertThat(run.commits).doesNotContainKey(id);
      }
      assertThat(client.text().endsWith("ok") || !client.channel.isOpen() || !client.node.isAlive())
          .as("request %d has ended", id)
          .isTrue();
    }
  }

  @Test
  void aRequestThatWasGivenUpDoesNotRunWhenItsHomeNodeWakes() {
    ForwardWorld site = new ForwardWorld(1);
    for (int i = 0; i < site.gateways.size(); i++) {
      site.request("GET / HTTP/1.1|Host: a||");
      site.respond("HTTP/1.1 200 OK|Content-Length: 0||");
    }
    site.gateways.forEach(gateway -> gateway.node.pause());
    Wire client = site.request("POST /1 HTTP/1.1|Host: a||");
    site.world.links().cutSite("eu");
    site.run(4_500 * MILLIS);
    assertThat(client.text()).startsWith("HTTP/1.1 502");

    site.gateways.forEach(gateway -> gateway.node.resume());
    site.run(2 * SECONDS);
    assertThat(site.calls).isNotEmpty().noneMatch(call -> call.text().contains("POST"));
  }

  private static final class Run {
    final ForwardWorld site;
    final RandomGenerator random;

    /** The last commit of each request that has run. */
    final Map<Integer, Long> commits = new HashMap<>();

    final Map<Long, Long> commitNanos = new HashMap<>();
    int reads;

    /** The end of the last pause, lag or restart of a cache. */
    long troubledUntilNanos;

    Run(ForwardWorld site) {
      this.site = site;
      random = site.world.newRandom();
      site.application = call -> call.onText = text -> serve(call, text);
      site.world
          .links()
          .setWeather(new Weather(0, 0, 0.1, 0), new Weather(0.05, 0.02, 0.2, 30 * MILLIS));
    }

    /** It commits before its head, and again before its last byte. */
    private void serve(Wire call, String text) {
      Matcher request = REQUEST.matcher(text);
      if (request.lookingAt()) {
        int id = Integer.parseInt(request.group(1));
        assertThat(commits.put(id, commit())).as("an earlier run of %d", id).isNull();
        call.send("HTTP/1.1 200 OK|Commit: %d|Content-Length: 2||".formatted(site.commits));
        site.world.after(
            random.nextLong(60 * MILLIS),
            () -> {
              commits.put(id, commit());
              call.send("ok");
            });
      }
    }

    private long commit() {
      commitNanos.put(++site.commits, site.world.nowNanos());
      return site.commits;
    }

    Wire send(int id) {
      Wire client = anyCache().connect().send("POST /%d HTTP/1.1|Host: a||".formatted(id));
      long sentNanos = site.world.nowNanos();
      client.onText =
          text -> {
            boolean wasSiteWell = troubledUntilNanos < sentNanos;
            if (text.startsWith("HTTP/1.1 200")) {
              judgeHead(text, wasSiteWell);
            } else if (text.equals("ok") && wasSiteWell) {
              expectEverywhere(Objects.requireNonNull(commits.get(id)));
            }
          };
      return client;
    }

    private void judgeHead(String head, boolean wasSiteWell) {
      Matcher cookie = HOME_COOKIE.matcher(head);
      if (cookie.find()) {
        assertThat(wasSiteWell).as("a user of a healthy site is sent home").isFalse();
        assertThat(Long.parseLong(cookie.group(1))).as("its seconds").isGreaterThanOrEqualTo(2);
      } else {
        expectEverywhere(Long.parseLong(head.replaceAll("(?s).*Commit: (\\d+).*", "$1")));
      }
    }

    private void expectEverywhere(long commit) {
      // From then on the bound on staleness does the floor's work.
      long coveredNanos = Objects.requireNonNull(commitNanos.get(commit)) + 2 * SECONDS;
      for (ForwardWorld.Cache cache : site.caches) {
        cache.read(
            floor -> {
              assertThat(floor).as("a floor that stalls reads").isLessThanOrEqualTo(cache.logTs);
              if (site.world.nowNanos() < coveredNanos) {
                reads++;
                assertThat(Math.max(floor, cache.joinedTs)).isGreaterThanOrEqualTo(commit);
              }
            });
      }
    }

    private ForwardWorld.Cache anyCache() {
      return site.caches.get(random.nextInt(site.caches.size()));
    }

    void strike() {
      int cache = random.nextInt(site.caches.size());
      int gateway = random.nextInt(site.gateways.size());
      SimNode cacheNode = site.caches.get(cache).node;
      SimNode gatewayNode = site.gateways.get(gateway).node;
      long nanos = random.nextLong(random.nextInt(4) == 0 ? 7 * SECONDS : 300 * MILLIS);
      switch (random.nextInt(6)) {
        case 0 -> {
          noteTrouble(0);
          site.caches.set(cache, site.new Cache(kill(cacheNode)));
        }
        case 1 -> site.gateways.set(gateway, site.new Gateway(kill(gatewayNode)));
        case 2 -> {
          noteTrouble(nanos);
          pause(cacheNode, nanos);
        }
        case 3 -> pause(gatewayNode, nanos);
        case 4 -> site.world.after(nanos, site.world.links().cutSite("eu"));
        default -> lag(anyCache(), nanos);
      }
    }

    private void noteTrouble(long nanos) {
      troubledUntilNanos = Math.max(troubledUntilNanos, site.world.nowNanos() + nanos);
    }

    private static String kill(SimNode node) {
      node.kill();
      return node.self().name();
    }

    private void lag(ForwardWorld.Cache cache, long nanos) {
      noteTrouble(nanos);
      cache.lagNanos = nanos;
      site.world.after(nanos, () -> cache.lagNanos = 4 * MILLIS);
    }

    private void pause(SimNode node, long nanos) {
      node.pause();
      site.world.after(nanos, node::resume);
    }
  }
}
