package tidemark.session.uplink;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.net.SiteRelay;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;

/** An uplink for a rehearsal. It admits one login, and whatever is sent through it goes nowhere. */
public final class RehearsalUplink implements Scheduler, Network {
  public static final PostgresLogin LOGIN = new PostgresLogin("player", "tidemark", "", Map.of());

  private long nowNanos;

  private RehearsalUplink() {}

  /** For the calling thread alone. */
  public static Uplink uplink(Supplier<Uplink.Mode> mode) {
    Uplink uplink = uplink(new RehearsalUplink(), mode);
    uplink.admissions.assume(LOGIN, profileOf(LOGIN.user()));
    return uplink;
  }

  /**
   * On a real thread, and with the site's real writes to wait for.
   *
   * @param role whose rights the login has
   */
  public static Uplink uplink(Scheduler scheduler, String role, SharedTokens site) {
    CompletableFuture<Uplink> made =
        CompletableFuture.supplyAsync(
            () -> {
              Uplink uplink = uplink(scheduler, () -> Uplink.Mode.POSTGRES);
              uplink.admissions.assume(LOGIN, profileOf(role));
              site.echoTo(uplink.sharedTokens.of(new Role(LOGIN.user(), LOGIN.database())));
              return uplink;
            },
            scheduler);
    return made.join();
  }

  private static Uplink uplink(Scheduler scheduler, Supplier<Uplink.Mode> mode) {
    RehearsalUplink nowhere = new RehearsalUplink();
    return new Uplink(
        scheduler,
        nowhere,
        List.of(),
        nowhere::self,
        mode,
        tokens(scheduler),
        new SplittableRandom(0));
  }

  /** Of a site with no other node. */
  public static SharedTokens tokens(Scheduler scheduler) {
    return new SharedTokens(scheduler, new RehearsalUplink(), SiteRelay.NONE);
  }

  private static Profile profileOf(String role) {
    return new Profile(
        true,
        Map.of("TimeZone", "UTC", "DateStyle", "ISO, MDY", "client_encoding", "UTF8"),
        Map.of(
            "session_authorization", role,
            "client_encoding", "UTF8",
            "standard_conforming_strings", "on",
            "default_transaction_isolation", "read committed",
            "datestyle", "ISO, MDY",
            "timezone", "UTC"),
        Map.of(),
        Map.of());
  }

  /** Its time passes for a second only, so its login stays good. */
  @Override
  public long nowNanos() {
    nowNanos = Math.min(nowNanos + 100, SECONDS);
    return nowNanos;
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {}

  @Override
  public Peer self() {
    return new Peer("", "", "");
  }

  @Override
  public void listen(Service service, Receiver receiver) {}

  @Override
  public void send(Peer to, Service service, Lane lane, byte[] message) {}
}
