package tidemark.passthrough.wire;

import java.util.List;
import java.util.function.LongSupplier;
import tidemark.net.Ration;
import tidemark.passthrough.tunnel.Rationer;

/**
 * How many reads this node may pass through. It refuses the rest itself, since home's refusal would
 * hold one of the application's connections for a round trip. Safe for any thread.
 */
public final class Rations implements Rationer.Wishing {
  /** The needs that are rationed, in the order of wishes and grants. */
  public static final List<Note.Need> NEEDS = List.of(Note.Need.READ, Note.Need.FALLBACK);

  private final LongSupplier clock;
  private final List<Ration> rations = List.of(new Ration(), new Ration());

  public Rations(LongSupplier clock) {
    this.clock = clock;
  }

  public boolean admit(Note.Need need) {
    return need == Note.Need.WRITE || take(rations.get(NEEDS.indexOf(need)));
  }

  private synchronized boolean take(Ration ration) {
    long nowNanos = clock.getAsLong();
    ration.want(nowNanos);
    return ration.tryTake(nowNanos);
  }

  @Override
  public synchronized List<Long> wishes() {
    long nowNanos = clock.getAsLong();
    List<Long> wishes = rations.stream().map(it -> it.wantedPerSecond(nowNanos)).toList();
    return wishes.stream().allMatch(wish -> wish == 0) ? List.of() : wishes;
  }

  @Override
  public synchronized void onGrants(List<Long> perSecond) {
    for (int i = 0; i < Math.min(perSecond.size(), rations.size()); i++) {
      rations.get(i).grant(perSecond.get(i), clock.getAsLong());
    }
  }
}
