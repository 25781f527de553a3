package tidemark.cache.read;

import java.util.function.Consumer;
import tidemark.cache.fetch.CacheParts;
import tidemark.cache.placement.Neighbours;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.net.Peer;
import tidemark.protocol.Floor;
import tidemark.protocol.HomeClient;
import tidemark.protocol.HomeRead;
import tidemark.protocol.HomeRoute;
import tidemark.results.Source;

/** Passes a read on: to its owner in the site if that is another node, and otherwise home. */
final class Forwarder {
  private static final Source[] SOURCES = Source.values();

  /** Beyond two trips home, which is what a healthy owner can need. */
  private static final long OWNER_MARGIN_NANOS = 400 * Scheduler.MILLIS;

  /**
   * How long an owner goes on after its asker has timed out, so that the asker can join its run at
   * home.
   */
  private static final long HANDOVER_NANOS = 200 * Scheduler.MILLIS;

  private record OwnerAnswer(Source source, HomeRead.Answer answer) {}

  private final Scheduler scheduler;
  private final HomeRoute route;
  private final HomeClient home;
  private final Neighbours neighbours;

  Forwarder(CacheParts parts) {
    this.scheduler = parts.scheduler();
    this.route = parts.route();
    this.home = parts.home();
    this.neighbours = parts.neighbours();
  }

  /** Takes the reads that neighbours pass to this node. */
  @SuppressWarnings("EnumOrdinal")
  void receive(Consumer<Demand> resolver) {
    neighbours.handle(
        Neighbours.Ask.READ,
        (in, reply) -> {
          HomeRead read = HomeRead.readFrom(in);
          long wantedUntilNanos = scheduler.nowNanos() + in.varLong() + HANDOVER_NANOS;
          Demand.Sink sink =
              new Demand.Sink() {
                @Override
                public void deliver(HomeRead.Answer answer, Source source) {
                  reply.succeed(
                      out -> answer.leaving(route.branch()).writeTo(out.int8(source.ordinal())));
                }

                @Override
                public void fail(SqlException error) {
                  // After a pause the asker may still be waiting, and it did not cancel.
                  reply.fail(
                      isWanted()
                          ? error
                          : new SqlException(Neighbours.NO_ANSWER, "the owner gave up"));
                }

                @Override
                public boolean isWanted() {
                  return reply.isWanted() && scheduler.nowNanos() < wantedUntilNanos;
                }
              };
          long deadlineNanos = scheduler.nowNanos() + HomeClient.PATIENCE_NANOS;
          Floor floor = read.floor().entering(route.branch());
          Demand demand = new Demand(read.call(), floor, read.pinnedTs(), deadlineNanos, sink);

          demand.waitedFor(Source.SITE);
          resolver.accept(demand);
        });
  }

  /** Fails with {@link Neighbours#NO_ANSWER} if the owner has gone or is too slow. */
  void toOwner(Peer owner, Demand demand, Demand.Sink sink) {
    long timeoutNanos =
        Math.min(
            2 * route.roundTripNanos() + OWNER_MARGIN_NANOS,
            demand.deadlineNanos - scheduler.nowNanos());
    neighbours.ask(
        owner,
        Neighbours.Ask.READ,
        out -> {
          demand.toRequest().leaving(route.branch()).writeTo(out);
          out.varLong(Math.max(0, timeoutNanos));
        },
        timeoutNanos,
        in ->
            new OwnerAnswer(
                in.oneOf(SOURCES), HomeRead.Answer.readFrom(in).entering(route.branch())),
        Reply.of(reply -> sink.deliver(reply.answer, reply.source), sink::fail, sink::isWanted));
  }

  void toHome(Demand demand, Demand.Sink sink) {
    home.read(
        demand.toRequest(),
        demand.deadlineNanos,
        Reply.of(answer -> sink.deliver(answer, Source.HOME), sink::fail, sink::isWanted));
  }
}
