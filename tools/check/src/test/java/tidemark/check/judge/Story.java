package tidemark.check.judge;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.check.history.Event;
import tidemark.check.history.Event.Failure;
import tidemark.check.history.Event.Node;
import tidemark.check.history.Event.Outcome;
import tidemark.check.history.Event.Read;
import tidemark.check.history.Event.Start;
import tidemark.check.history.Event.Step;
import tidemark.check.history.Event.Write;
import tidemark.check.history.History;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;

/**
 * A history made by hand. It starts with shelf 0 filled at timestamp 10, where slot 1 has tag 1 and
 * amount 37. Each request takes a millisecond and follows the last.
 */
final class Story {
  static final String CACHE = "eu-1";
  static final String DB = "db-1";

  private final List<Event> events = new ArrayList<>();
  private final Map<Long, Long> receipts = new TreeMap<>();
  private long nowUs = 10_000_000;
  private long lastId;

  Story() {
    events.add(new Start(Start.VERSION, 0, 0));
    events.add(new Node(CACHE, "eu"));
    events.add(new Node(DB, Node.DATABASE));
    commit(10, change(400, Form.BUILD_SHELVES), change(48, Form.FILL, 0, 0));
  }

  static Step change(long count, Form form, long... args) {
    return new Step(Statement.of(form, args), List.of(List.of(count)));
  }

  static Step unanswered(Form form, long... args) {
    return new Step(Statement.of(form, args), null);
  }

  /** Slot 1 of shelf 0 was seen with this amount. */
  static Step amountIs(long amount) {
    return new Step(Statement.of(Form.POINT, 0, 1), List.of(List.of(1L, amount)));
  }

  long nowUs() {
    return nowUs;
  }

  Story add(Event event) {
    events.add(event);
    return this;
  }

  Story waitMillis(long millis) {
    nowUs += millis * 1000;
    return this;
  }

  Story commit(long ts, Step... steps) {
    return write(Outcome.COMMITTED, null, ts, false, steps).withReceipt(1);
  }

  Story write(Outcome outcome, @Nullable String error, long ts, boolean isWhole, Step... steps) {
    List<Step> signed = new ArrayList<>(List.of(steps));
    signed.add(unanswered(Form.SIGN, lastId + 1));
    return write(outcome, error, ts, isWhole, signed);
  }

  /** A write with no receipt. */
  Story alone(Outcome outcome, @Nullable String error, long ts, Step step) {
    return write(outcome, error, ts, true, List.of(step));
  }

  private Story write(
      Outcome outcome, @Nullable String error, long ts, boolean isWhole, List<Step> steps) {
    Failure failure = error == null ? null : new Failure(error, "");
    return add(new Write(
            DB, nowUs, nowUs + 900, ++lastId, isWhole, steps, 900, outcome, failure, ts))
        .waitMillis(1);
  }

  /** How often the last write's receipt shows in the end. */
  Story withReceipt(long times) {
    receipts.put(lastId, times);
    receipts.values().remove(0L);
    return this;
  }

  Story read(long label, Step seen) {
    return read(label, 0, 0, seen);
  }

  Story read(long label, long token, long pinnedTs, Step seen) {
    return read(CACHE, label, token, pinnedTs, "node", seen);
  }

  Story read(String node, long label, long token, long pinnedTs, String source, Step seen) {
    return add(new Read(
            node,
            nowUs,
            nowUs + 900,
            seen.statement(),
            token,
            nowUs - 2_000_000,
            pinnedTs,
            null,
            label,
            source,
            Objects.requireNonNull(seen.rows())))
        .waitMillis(1);
  }

  Story failedRead(String error, long millis) {
    return add(new Read(
            CACHE,
            nowUs,
            nowUs + millis * 1000,
            Statement.of(Form.POINT, 0, 1),
            0,
            0,
            0,
            new Failure(error, ""),
            0,
            "",
            List.of()))
        .waitMillis(millis);
  }

  /** Ends with the last reads of a run, at timestamp 1000. */
  History end() {
    Step all =
        new Step(
            Statement.of(Form.ALL_RECEIPTS),
            receipts.entrySet().stream()
                .map(entry -> List.of(entry.getKey(), entry.getValue()))
                .toList());
    read(DB, 1000, 0, 0, "home", all);
    return read(1000, all).read(1000, all).read(1000, all).soFar();
  }

  History soFar() {
    return new History(events);
  }
}
