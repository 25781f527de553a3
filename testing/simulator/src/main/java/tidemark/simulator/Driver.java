package tidemark.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.simulator.model.ModelStatement;
import tidemark.simulator.model.ModelStatement.Kind;
import tidemark.simulator.wire.Connection;
import tidemark.simulator.wire.Observer;
import tidemark.simulator.wire.Request;
import tidemark.simulator.wire.Request.Answer;
import tidemark.simulator.wire.Request.Form;
import tidemark.simulator.wire.Request.Named;
import tidemark.simulator.wire.Request.Refusal;
import tidemark.simulator.wire.Request.Sent;
import tidemark.testkit.World;

/**
 * One connection, used as a database driver would: it picks a form for each statement, prepares
 * some by name, and sends requests in pipelines. It has every answer judged.
 */
final class Driver implements Observer {
  /** What all the drivers of a run share. */
  record Context(
      World world,
      Ledger ledger,
      Deadlines deadlines,
      Diary diary,
      RandomGenerator random,
      long habitSeed) {}

  /** What a pipeline ended with: its first error, and its last answer. */
  record Outcome(@Nullable Refusal error, @Nullable Answer answer) {}

  private enum Habit {
    LITERALS,
    UNTYPED,
    DECLARED,
    NAMED
  }

  private static final List<Habit> HABITS = List.of(Habit.values());

  final Endpoint endpoint;
  private final Context context;
  private final boolean varies;
  private final Referee referee;
  private final Deadlines.Watch watch;
  private final Connection connection;
  private final Map<String, Named> prepared = new HashMap<>();
  private final List<ModelStatement> toPrepare = new ArrayList<>();
  private final List<Request> pipeline = new ArrayList<>();
  private int names;
  private int partsSent;
  private long token;
  private long stalenessNanos;
  private long sentNanos;
  private long recoveredTs;
  private Outcome outcome = new Outcome(null, null);
  private @Nullable Consumer<Outcome> whenAnswered;

  /**
   * @param varies false to send every statement in one form, so that a repeat can be a hit
   */
  Driver(Context context, Endpoint endpoint, boolean varies) {
    this.context = context;
    this.endpoint = endpoint;
    this.varies = varies;
    referee = new Referee(context.ledger);
    watch = context.deadlines.new Watch(endpoint.node(), this);
    connection = new Connection(context.world, endpoint.port(), context.random, this);
  }

  /** The highest label or token that this user has been given or has brought. */
  long token() {
    return token;
  }

  /** Hands the connection to its next user. */
  Driver begin(long newToken, long stalenessMillis) {
    token = newToken;
    stalenessNanos = stalenessMillis * Scheduler.MILLIS;
    List<Sent> settings = new ArrayList<>();
    for (String sql :
        List.of(
            "RESET tidemark.token",
            "SET tidemark.token = '" + newToken + "'",
            "SET tidemark.max_staleness = '" + stalenessMillis + "ms'")) {
      settings.add(new Sent(ModelStatement.control(sql), null));
    }
    connection.send(
        List.of(
            new Request(Form.SIMPLE, settings, new Judged(Form.SIMPLE, settings, null, false))));
    return this;
  }

  /** Adds reads that belong to no transaction to the pipeline. */
  Driver read(List<ModelStatement> queries) {
    return add(queries, null, false);
  }

  /** Adds a request to the pipeline. With {@code commits} it is the transaction's last. */
  Driver add(List<ModelStatement> statements, @Nullable Transaction transaction, boolean commits) {
    boolean copies = statements.stream().anyMatch(each -> each.copyData() != null);
    // A catalog query is supported only as the sole statement of a Query.
    boolean mustBeExtended =
        statements.size() > 1 && statements.stream().anyMatch(each -> each.kind() == Kind.CATALOG);
    Form form =
        copies || (!mustBeExtended && habitOf(statements.getFirst()) == Habit.LITERALS)
            ? Form.SIMPLE
            : context.random.nextBoolean() ? Form.TEXT_PARAMETERS : Form.BINARY_PARAMETERS;
    List<Sent> sent =
        statements.stream()
            .map(each -> form == Form.SIMPLE ? new Sent(each, null) : put(each))
            .toList();
    if (transaction != null) {
      transaction.add(
          sent.stream().map(Sent::statement).toList(), commits, context.world.nowNanos());
    }
    pipeline.add(new Request(form, sent, new Judged(form, sent, transaction, commits)));
    return this;
  }

  /** Sends the pipeline in one write. */
  void send(Consumer<Outcome> then) {
    outcome = new Outcome(null, null);
    whenAnswered = then;
    context.diary.note(
        pipeline.size() > 1 ? "pipelines" : "lone requests",
        () -> pipeline + " at " + endpoint.name() + " with token " + token);
    partsSent = pipeline.stream().mapToInt(Driver::partsOf).sum();
    connection.send(List.copyOf(pipeline));
    pipeline.clear();
  }

  /** Rolls back what has failed, and prepares what has been used without a name. */
  void tidy(Runnable then) {
    if (connection.isInTransaction()) {
      add(List.of(ModelStatement.control("ROLLBACK")), null, false);
    }
    if (!toPrepare.isEmpty()) {
      List<Sent> sent =
          List.of(new Sent(toPrepare.getLast(), new Named("s" + ++names, List.of(), List.of())));
      pipeline.add(new Request(Form.PREPARE, sent, new Judged(Form.PREPARE, sent, null, false)));
      toPrepare.clear();
    }
    if (pipeline.isEmpty()) {
      then.run();
    } else {
      send(_ -> then.run());
    }
  }

  @Override
  public String toString() {
    return "%s, sent at %.4f".formatted(connection, sentNanos / 1e9);
  }

  /** An application mostly sends one statement in one way. */
  private Habit habitOf(ModelStatement statement) {
    RandomGenerator choice =
        context.random.nextInt(5) == 0
            ? context.random
            : new SplittableRandom(context.habitSeed ^ statement.sql().hashCode());
    return varies ? HABITS.get(choice.nextInt(HABITS.size())) : Habit.UNTYPED;
  }

  private Sent put(ModelStatement statement) {
    Habit habit = statement.typing() == null ? Habit.UNTYPED : habitOf(statement);
    Named named = prepared.get(statement.sql());
    if (habit == Habit.DECLARED) {
      return new Sent(statement.typedAs(statement.parameterOids(context.ledger.newest())), null);
    }
    if (habit == Habit.NAMED && named != null) {
      // Every value keeps its described type. A null has none to keep.
      List<Integer> oids =
          statement.typedAs(named.parameterOids()).parameters().stream()
              .map(each -> each.text() != null ? each.declaredOid() : 0)
              .toList();
      return new Sent(statement.typedAs(oids), named);
    }
    if (habit == Habit.NAMED) {
      toPrepare.add(statement);
    }
    return new Sent(statement, null);
  }

  @Override
  public void onArrival() {
    sentNanos = context.world.nowNanos();
    recoveredTs = endpoint.recoveredWatermark();
    watch.start(partsSent > 1);
  }

  @Override
  public void onWrite(UUID transaction) {
    watch.onWrite(transaction);
  }

  @Override
  public void onProgress() {
    watch.onProgress();
  }

  /** A request that writes goes home as one, unless it has a {@code COPY}. */
  private static int partsOf(Request request) {
    List<Kind> kinds = request.statements().stream().map(sent -> sent.statement().kind()).toList();
    boolean copies =
        request.statements().stream().anyMatch(sent -> sent.statement().copyData() != null);
    return kinds.contains(Kind.WRITE) && !copies
        ? 1
        : kinds.size() - Collections.frequency(kinds, Kind.CONTROL);
  }

  /** Takes one request's answers to the referee. */
  private final class Judged implements Request.Listener {
    private final Form form;
    private final List<Sent> statements;
    private final @Nullable Transaction transaction;
    private final boolean commits;
    private boolean failed;

    Judged(Form form, List<Sent> statements, @Nullable Transaction transaction, boolean commits) {
      this.form = form;
      this.statements = statements;
      this.transaction = transaction;
      this.commits = commits;
    }

    @Override
    public void onAnswer(Sent sent, Answer answer) {
      Kind kind = sent.statement().kind();
      if (kind == Kind.CONTROL) {
        return;
      }
      Referee.Asked asked = asked(sent);
      if (form == Form.PREPARE) {
        note("statements prepared", answer, asked);
        referee.checkDescription(asked, answer);
        String name = Objects.requireNonNull(sent.named()).name();
        prepared.put(
            sent.statement().sql(), new Named(name, answer.parameterOids(), answer.columns()));
      } else if (kind == Kind.CATALOG) {
        note("catalog queries", answer, asked);
        referee.checkCatalog(asked, answer);
      } else if (transaction == null || !transaction.writes()) {
        note("reads from " + answer.source(), answer, asked);
        referee.checkRead(asked, answer, recoveredTs);
        token = Math.max(token, answer.label());
      }
      if (transaction != null) {
        transaction.onAnswer(answer);
      }
      if (form != Form.PREPARE) {
        context.diary.count(sent.named() == null ? "answers to " + form : "answers by name", 1);
        context.diary.count("copies", sent.statement().copyData() == null ? 0 : 1);
      }
      token = Math.max(token, connection.token());
      outcome = new Outcome(outcome.error, answer);
    }

    @Override
    public void onError(@Nullable Sent culprit, Refusal error) {
      failed = true;
      Referee.Asked asked =
          asked(culprit == null ? new Sent(ModelStatement.control("Sync"), null) : culprit);
      boolean writes = transaction != null && transaction.writes();
      note((writes ? "writes" : "reads") + " failed with " + error.sqlState(), error, asked);
      referee.checkError(asked, error);
      if (culprit != null && culprit.named() != null && context.random.nextBoolean()) {
        prepared.remove(culprit.statement().sql());
      }
      token = Math.max(token, connection.token());
      outcome = new Outcome(outcome.error == null ? error : outcome.error, outcome.answer);
    }

    @Override
    public void onReady(long label) {
      if (transaction != null && commits && !failed && transaction.writes()) {
        context.diary.note("writes confirmed", () -> label + " " + transaction.id);
        referee.checkConfirmation(transaction, token, label);
        token = Math.max(token, label);
      }
      Consumer<Outcome> then = whenAnswered;
      if (!connection.isWaiting() && then != null) {
        watch.stop();
        whenAnswered = null;
        then.accept(outcome);
      }
    }

    private Referee.Asked asked(Sent sent) {
      return new Referee.Asked(
          endpoint.name(), form, statements, sent, transaction, token, stalenessNanos, sentNanos);
    }

    private void note(String what, Object heard, Referee.Asked asked) {
      context.diary.note(what, () -> heard + " for " + asked);
    }
  }
}
