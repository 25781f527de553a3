package tidemark.bench.load;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import tidemark.bench.model.Answer;
import tidemark.bench.model.Checker;
import tidemark.bench.model.Ledger;
import tidemark.bench.model.Read;
import tidemark.bench.model.Write;
import tidemark.bench.pg.Call;
import tidemark.bench.pg.Reply;
import tidemark.bench.pg.Request;
import tidemark.bench.pg.SitePool;
import tidemark.bench.report.Series;
import tidemark.bench.report.Tally;
import tidemark.bench.workload.Workload;

/** Sends one thread's operations, times them, and hands their outcomes to the checker. */
final class Client {
  private final String site;
  private final Shared shared;
  private final SitePool readPool;
  private final SitePool writePool;
  private final Checker.Inlet inlet;
  private final FreshnessFloor freshness = new FreshnessFloor();
  private Map<Series, Histogram> latencies = new HashMap<>();
  private List<Answer> answers = new ArrayList<>();
  private int inFlight;

  Client(String site, Shared shared, SitePool readPool, SitePool writePool) {
    this.site = site;
    this.shared = shared;
    this.readPool = readPool;
    this.writePool = writePool;
    inlet = shared.checker().newInlet();
  }

  void read(Read read, Series.Role role, Visits.Visit visit, long intendedNanos) {
    Consumer<Reply> onReply = beginRead(read, role, visit, intendedNanos);
    readPool.send(request(List.of(read.call()), visit.token, true, intendedNanos, onReply, null));
  }

  /** Gives what takes its reply. */
  private Consumer<Reply> beginRead(
      Read read, Series.Role role, Visits.Visit visit, long intendedNanos) {
    FreshnessFloor.Level floor = freshness.beginRead();
    return reply -> {
      floor.endRead();
      switch (reply) {
        case Reply.Answered answered -> {
          time(role, read.kind(), answered.source(), intendedNanos);
          if (shared.tokens() == Tokens.USER) {
            visit.token = Math.max(visit.token, answered.label());
          }
          // Without labels, an answer is placed after every write sent so far, all of them in
          // doubt.
          long label = shared.labelled() ? answered.label() : shared.ledger().highestSeen() + 1;
          answers.add(
              new Answer(
                  read,
                  answered.rows(),
                  label,
                  answered.token(),
                  floor.ts,
                  answered.node(),
                  answered.source()));
        }
        case Reply.Failed failed -> fail(role, read.kind(), failed, intendedNanos);
      }
    };
  }

  /**
   * @param isOrm see {@link WriteMix}
   */
  void write(Ledger.Entry entry, Visits.Visit visit, long intendedNanos, boolean isOrm) {
    Ledger ledger = shared.ledger();
    Write write = entry.write();
    if (!shared.labelled()) {
      // With no commit timestamp to come, all that is known is that it was not sent earlier.
      ledger.outcomeUnknown(ledger.sending(ledger.plan(write)));
    }
    ledger.sending(entry);
    Consumer<Reply> onEnd = reply -> onWritten(entry, visit, intendedNanos, reply);
    writePool.send(
        isOrm
            ? stepByStep(write, visit, intendedNanos, onEnd)
            : request(write.calls(), visit.token, false, intendedNanos, onEnd, null));
  }

  /** Built from its end, since each request names the next. */
  private Request stepByStep(
      Write write, Visits.Visit visit, long intendedNanos, Consumer<Reply> onEnd) {
    Request rest = request(List.of(Workload.COMMIT.with()), 0, false, intendedNanos, onEnd, null);
    for (Call call : write.calls().reversed()) {
      if (!call.sql().equals(Workload.BEGIN) && !call.sql().equals(Workload.COMMIT)) {
        rest = request(List.of(call), 0, false, intendedNanos, _ -> {}, rest);
      }
    }
    Read load = shared.workload().load(write).withKind("load");
    Consumer<Reply> onLoad = beginRead(load, Series.Role.READ, visit, intendedNanos);
    rest = request(List.of(load.call()), 0, false, intendedNanos, onLoad, rest);
    return request(
        List.of(Workload.BEGIN.with()), visit.token, false, intendedNanos, _ -> {}, rest);
  }

  private void onWritten(Ledger.Entry entry, Visits.Visit visit, long intendedNanos, Reply reply) {
    Write write = entry.write();
    switch (reply) {
      case Reply.Answered answered -> {
        time(Series.Role.WRITE, write.kind(), Series.OK, intendedNanos);
        onCommit(entry, write, answered);
        if (shared.tokens() != Tokens.NONE) {
          visit.token = Math.max(visit.token, answered.label());
        }
        if (write.readBack() != null) {
          read(write.readBack(), Series.Role.READ_BACK, visit, System.nanoTime());
          readPool.flush();
        }
      }
      case Reply.Failed failed -> {
        if (failed.code().equals(write.failsWith())) {
          time(Series.Role.WRITE, write.kind(), Series.OK, intendedNanos);
        } else {
          fail(Series.Role.WRITE, write.kind(), failed, intendedNanos);
        }
        if (failed.outcomeUnknown() && write.failsWith() == null) {
          shared.ledger().outcomeUnknown(entry);
        } else {
          shared.ledger().failed(entry);
        }
      }
    }
  }

  private void onCommit(Ledger.Entry entry, Write write, Reply.Answered reply) {
    boolean isDirect = shared.labelled() && !writePool.equals(readPool);
    if (write.failsWith() != null) {
      shared
          .checker()
          .reportWrong(
              "%s%nthrough %s succeeded in place of %s"
                  .formatted(write.calls(), reply.node(), write.failsWith()));
    } else if (shared.labelled()
        && !isDirect
        && reply.label() < entry.seenBefore()
        && shared.checks()) {
      shared
          .checker()
          .reportWrong(
              "%s%nthrough %s committed at %d, below the timestamp %d seen before it was sent"
                  .formatted(write.calls(), reply.node(), reply.label(), entry.seenBefore()));
    }
    if (isDirect) {
      shared.directCommits().add(entry);
    } else {
      shared.ledger().committed(entry, reply.label());
    }
  }

  private Request request(
      List<Call> calls,
      long token,
      boolean readOnly,
      long intendedNanos,
      Consumer<Reply> onReply,
      @Nullable Request next) {
    inFlight++;
    // Writers with no user behind them have no token to hand over.
    boolean keepsHigherToken = shared.tokens() != Tokens.USER || (!readOnly && token == 0);
    return new Request(
        calls,
        token,
        keepsHigherToken,
        readOnly,
        intendedNanos,
        reply -> {
          inFlight--;
          onReply.accept(reply);
        },
        next);
  }

  private void fail(Series.Role role, String kind, Reply.Failed failure, long intendedNanos) {
    time(role, kind, failure.code(), intendedNanos);
    shared.errorExamples().putIfAbsent(failure.code(), kind + ": " + failure.message());
  }

  void time(Series.Role role, String kind, String outcome, long sinceNanos) {
    Tally.recordNanos(
        latencies.computeIfAbsent(new Series(site, role, kind, outcome), _ -> Tally.newHistogram()),
        System.nanoTime() - sinceNanos);
  }

  /** Called every few milliseconds. */
  void handOver() {
    freshness.sample(shared.ledger().highestConfirmed(), System.nanoTime());
    submit(shared.labelled() ? freshness.lowestInUse() : shared.ledger().highestSeen());
  }

  /** No more reads will be answered. */
  void finish() {
    submit(Long.MAX_VALUE);
  }

  private void submit(long lowestLabelToCome) {
    if (!shared.checks()) {
      answers.clear();
    }
    List<Answer> batch = answers;
    answers = new ArrayList<>(batch.size());
    inlet.submit(batch, lowestLabelToCome);
  }

  Map<Series, Histogram> takeLatencies() {
    Map<Series, Histogram> taken = latencies;
    latencies = new HashMap<>();
    return taken;
  }

  int inFlight() {
    return inFlight;
  }
}
