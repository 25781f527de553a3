package tidemark.frontend.gateway;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;

/** A gateway for a rehearsal. It admits one login, and whatever is sent through it goes nowhere. */
public final class Offstage implements Scheduler, Network {
  public static final PostgresLogin LOGIN = new PostgresLogin("player", "tidemark", "", Map.of());

  private long nowNanos;

  private Offstage() {}

  /** For the calling thread alone. */
  public static Gateway gateway(Supplier<Gateway.Mode> mode) {
    Gateway gateway = gateway(new Offstage(), mode);
    gateway.admissions.assume(LOGIN, profileOf(LOGIN.user()));
    return gateway;
  }

  /**
   * On a real thread, and with the site's real writes to wait for.
   *
   * @param role whose rights the login has
   */
  public static Gateway gateway(Scheduler scheduler, String role, SharedTokens site) {
    CompletableFuture<Gateway> made =
        CompletableFuture.supplyAsync(
            () -> {
              Gateway gateway = gateway(scheduler, () -> Gateway.Mode.POSTGRES);
              gateway.admissions.assume(LOGIN, profileOf(role));
              site.echoTo(gateway.sharedTokens.of(new Role(LOGIN.user(), LOGIN.database())));
              return gateway;
            },
            scheduler);
    return made.join();
  }

  private static Gateway gateway(Scheduler scheduler, Supplier<Gateway.Mode> mode) {
    Offstage nowhere = new Offstage();
    return new Gateway(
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
    return new SharedTokens(scheduler, new Offstage(), List::of, () -> null);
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
