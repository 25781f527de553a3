package tidemark.simulator;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.origin.Backend;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.simulator.machine.Proxies;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/**
 * Checks what a node owes its sessions, at the moment of each reply. A client cannot: it hears
 * later, and hears of a pipeline's reads only in their order.
 */
final class WatchedBackend {
  private final World world;
  private final Ledger ledger;
  private final SimNode node;
  private final LongSupplier recoveredTs;

  WatchedBackend(World world, Ledger ledger, SimNode node, LongSupplier recoveredTs) {
    this.world = world;
    this.ledger = ledger;
    this.node = node;
    this.recoveredTs = recoveredTs;
  }

  Backend around(Backend backend) {
    return Proxies.of(
        Backend.class,
        (method, arguments) -> {
          if (arguments.length > 0 && arguments[arguments.length - 1] instanceof Reply<?> reply) {
            Watched<?> watched = new Watched<>(arguments[0], reply);
            arguments[arguments.length - 1] = watched;
            // By its contract that one need not be answered. Its client still has to be, in time.
            if (arguments[0] instanceof Read && !method.getName().equals("readAtOnce")) {
              watched.expectInTime();
            }
          }
          return method.invoke(backend, arguments);
        });
  }

  private final class Watched<T extends @Nullable Object> implements Reply<T> {
    private final Object request;
    private final Reply<T> reply;
    private boolean answered;

    Watched(Object request, Reply<T> reply) {
      this.request = request;
      this.reply = reply;
    }

    @Override
    public void succeed(T value) {
      onAnswer();
      if (value instanceof ReadResult result) {
        check(result);
      }
      reply.succeed(value);
    }

    @Override
    public void fail(SqlException error) {
      onAnswer();
      reply.fail(error);
    }

    @Override
    public boolean isWanted() {
      return reply.isWanted();
    }

    /** A node that was paused meanwhile gets its time again. */
    void expectInTime() {
      int resumes = node.resumeCount();
      node.schedule(
          Deadlines.ANSWER_NANOS,
          () -> {
            if (answered) {
              return;
            }
            if (node.resumeCount() == resumes) {
              report(Promise.ANSWER_IN_TIME, "has no answer");
            } else {
              expectInTime();
            }
          });
    }

    private void check(ReadResult result) {
      long label = result.label();
      if (label < recoveredTs.getAsLong()) {
        report(
            Promise.RECOVERED_WATERMARK,
            "got label " + label + ", below " + recoveredTs.getAsLong());
      }
      if (result.catalogVersion() != ledger.catalogVersionAt(label)) {
        report(
            Promise.RESULT_MATCHES_LABEL,
            "got label " + label + " under catalog " + result.catalogVersion());
      }
    }

    private void onAnswer() {
      if (answered) {
        report(Promise.ANSWER_IN_TIME, "was answered twice");
      }
      answered = true;
    }

    /** Throws outside the server's handlers, which would swallow it. */
    private void report(Promise promise, String what) {
      String story = request + " at " + node.self().name() + " " + what;
      world.after(0, () -> promise.require(false, () -> story));
    }
  }
}
