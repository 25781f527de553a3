package tidemark.postgres.accord;

import java.util.List;
import java.util.function.Supplier;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.postgres.connect.Machine;

/**
 * Asks the other home nodes directly. That is quicker than the {@link Board}, and works while
 * PostgreSQL turns home's own role away.
 */
final class Gossip implements Network.Receiver {

  private static final long TICK_NANOS = 20 * Scheduler.MILLIS;
  private static final long PERIOD_NANOS = 200 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final Network network;
  private final Machine machine;
  private final String process;
  private final Supplier<List<Peer>> others;
  private final Offsets offsets;
  private final Budget budget;
  private Holding told = Holding.NONE;
  private long dueNanos;

  Gossip(
      Scheduler scheduler,
      Network network,
      Machine machine,
      String process,
      Supplier<List<Peer>> others,
      Offsets offsets,
      Budget budget) {
    this.scheduler = scheduler;
    this.network = network;
    this.machine = machine;
    this.process = process;
    this.others = others;
    this.offsets = offsets;
    this.budget = budget;
    dueNanos = scheduler.nowNanos();
    network.listen(Network.Service.ACCORD, this);
    scheduler.repeat(TICK_NANOS, this::tick);
  }

  private void tick() {
    Offsets.Word word = offsets.word();
    boolean isProposing = word.leaseNanos() == 0 && !word.claim().equals(Claim.NONE);
    if (isProposing || !told.equals(budget.own()) || scheduler.nowNanos() - dueNanos >= 0) {
      told = budget.own();
      dueNanos = scheduler.nowNanos() + PERIOD_NANOS;
      others.get().forEach(member -> send(member, process, machine.nowNanos()));
    }
  }

  /** An answer repeats who asked and when, by which the asker times its lease. */
  private void send(Peer to, String asker, long askedNanos) {
    Offsets.Word word = offsets.word();
    ByteWriter out = new ByteWriter().string(process).string(asker).int64(askedNanos);
    out.string(word.claim().server()).varLong(word.claim().offset());
    out.varLong(word.leaseNanos()).bool(word.speaksForAll()).string(budget.own().text());
    network.send(to, Network.Service.ACCORD, Network.Lane.LIVE, out.toBytes());
  }

  @Override
  public void onMessage(Peer from, byte[] message) {
    if (others.get().stream().noneMatch(member -> member.name().equals(from.name()))) {
      return;
    }
    ByteReader in = new ByteReader(message);
    String sender = in.string();
    String asker = in.string();
    long askedNanos = in.int64();
    Offsets.Word word =
        new Offsets.Word(new Claim(in.string(), in.varLong()), in.varLong(), in.bool());
    budget.onAnswer(sender, Holding.parse(in.string()));
    if (asker.equals(sender)) {
      offsets.raise(word.claim());
      send(from, asker, askedNanos);
    } else if (asker.equals(process)) {
      offsets.onAnswer(from.name(), word, askedNanos);
    }
  }
}
