package tidemark.frontend.gateway;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;

/** A gateway for a rehearsal. It admits one login, and whatever is sent through it goes nowhere. */
public final class Offstage implements Scheduler, Network {
  public static final PostgresLogin LOGIN = new PostgresLogin("player", "stage", "", Map.of());

  private static final Profile PROFILE =
      new Profile(
          true,
          Map.of("TimeZone", "UTC", "DateStyle", "ISO, MDY", "client_encoding", "UTF8"),
          Map.of(
              "session_authorization", LOGIN.user(),
              "client_encoding", "UTF8",
              "standard_conforming_strings", "on",
              "default_transaction_isolation", "read committed",
              "datestyle", "ISO, MDY",
              "timezone", "UTC"),
          Map.of(),
          Map.of());

  private long nowNanos;

  private Offstage() {}

  public static Gateway gateway() {
    Offstage nowhere = new Offstage();
    Gateway gateway =
        new Gateway(
            nowhere,
            nowhere,
            List.of(),
            nowhere::self,
            () -> Gateway.Mode.POSTGRES,
            new SharedTokens(nowhere, nowhere, List::of, () -> null),
            new SplittableRandom(0));
    gateway.admissions.assume(LOGIN, PROFILE);
    return gateway;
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
