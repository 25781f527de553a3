package tidemark.bench.team;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.bench.data.Database;
import tidemark.bench.model.Chapter;
import tidemark.bench.model.Chronicle;
import tidemark.bench.model.Ledger;
import tidemark.bench.model.Model;
import tidemark.bench.report.Bulletin;
import tidemark.bench.report.Scoreboard;
import tidemark.bench.workload.Workload;

/**
 * The generator that reads the starting state, puts everyone's writes in order, and gathers
 * everyone's figures.
 */
public final class Hub implements Team {
  /** A member that is silent for this long is taken to be dead. */
  static final Duration PATIENCE = Duration.ofSeconds(30);

  static final Duration MAX_GATHERING_TIME = Duration.ofMinutes(15);

  private static final Duration MAX_FINISHING_TIME = Duration.ofSeconds(90);
  // Both are longer than the staleness bound, so that no answer predates the starting state.
  private static final Duration NOTICE_ALONE = Duration.ofMillis(2500);
  private static final Duration NOTICE = PLAN_AHEAD.plusSeconds(2);

  /**
   * What the hub is to do.
   *
   * @param run the options on which all generators must agree
   * @param address where members join; null if there are none
   * @param generators how many there are to be, with the hub
   * @param startAt null to begin when all are ready
   * @param surveys whether the data may differ from what was loaded, and answers are checked
   * @param settles whether the database has labels to settle unknown outcomes with
   */
  public record Plan(
      String run,
      Map<String, Double> shares,
      int earlierRuns,
      @Nullable InetSocketAddress address,
      int generators,
      @Nullable Instant startAt,
      boolean surveys,
      boolean settles) {}

  private final Plan plan;
  private final Database database;
  private final Workload workload;
  private final Scoreboard scoreboard;
  private final Consumer<String> log;
  private final Roster roster;
  private final Chronicle chronicle = new Chronicle();
  private final Backlog backlog = new Backlog();
  private final Settler settler;
  private final Thread settling;
  private final @Nullable ServerSocket server;
  private volatile boolean closed;

  /** The members' bulletins go to {@code scoreboard}. */
  public Hub(
      Plan plan, Database database, Workload workload, Scoreboard scoreboard, Consumer<String> log)
      throws IOException {
    this.plan = plan;
    this.database = database;
    this.workload = workload;
    this.scoreboard = scoreboard;
    this.log = log;
    roster = new Roster(plan.run(), plan.generators(), plan.shares(), plan.earlierRuns());
    chronicle.add(0);
    settler = new Settler(database, workload, chronicle, log);
    settling = Thread.ofPlatform().name("settler").daemon().start(settler::runUntilInterrupted);
    server =
        plan.address() == null ? null : Link.listen(plan.address(), PATIENCE, this::serve, log);
  }

  @Override
  public Seat seat() {
    return new Seat(0, Map.of(), plan.earlierRuns());
  }

  @Override
  public Instant prepare(Model model) throws IOException, SQLException, InterruptedException {
    if (plan.surveys()) {
      log.accept("reading what earlier runs changed");
      database.survey(workload, model);
    }
    if (server == null) {
      return startTime(NOTICE_ALONE);
    }
    Codec.encode(model, backlog::add);
    backlog.add(Message.of(Message.Kind.END_OF_STATE));
    log.accept("waiting for the other generators");
    Instant startAt = plan.startAt();
    Instant deadline =
        startAt == null
            ? Instant.now().plus(MAX_GATHERING_TIME)
            : startAt.minus(NOTICE).minusSeconds(1);
    if (!roster.awaitAllReady(deadline) && startAt == null) {
      throw new IOException("only " + roster + " became ready");
    }
    Instant start = startTime(NOTICE);
    backlog.add(Message.json(Message.Kind.START, start.toEpochMilli()));
    log.accept("starting at " + start.getEpochSecond() + " with " + roster);
    return start;
  }

  private Instant startTime(Duration notice) throws IOException {
    Instant earliest = Instant.now().plus(notice);
    if (plan.startAt() != null && plan.startAt().isBefore(earliest)) {
      throw new IOException("--start-at left too little time to prepare");
    }
    return plan.startAt() == null ? earliest : plan.startAt();
  }

  @Override
  public void exchange(Ledger ledger, Consumer<Chapter> chapters) {
    Thread.ofPlatform().name("chronicle").daemon().start(() -> chronicle(ledger, chapters));
  }

  private void chronicle(Ledger ledger, Consumer<Chapter> chapters) {
    boolean writing = true;
    while (!closed) {
      LockSupport.parkNanos(INTERVAL.toNanos());
      if (writing) {
        var progress = ledger.takeProgress();
        chronicle.onProgress(0, progress);
        writing = !progress.isLast();
      }
      Chapter chapter = chronicle.nextChapter();
      chapters.accept(chapter);
      if (plan.settles()) {
        settler.onChapter(chapter);
      }
      if (server != null) {
        backlog.add(Codec.encode(chapter));
      }
      if (chapter.isLast()) {
        break;
      }
    }
    backlog.close();
  }

  private void serve(Link link) throws IOException, InterruptedException {
    Message first = link.read();
    if (first.kind() == Message.Kind.FOLLOW) {
      backlog.serve(first, link);
      return;
    }
    Message.Hello hello = first.as(Message.Hello.class);
    Message.Welcome welcome;
    try {
      welcome = roster.admit(hello);
    } catch (IllegalArgumentException e) {
      link.write(Message.json(Message.Kind.REFUSAL, String.valueOf(e.getMessage())));
      throw e;
    }
    int member = welcome.seat().number();
    chronicle.add(member);
    try {
      link.write(Message.json(Message.Kind.WELCOME, welcome));
      hear(member, link);
    } catch (IOException | RuntimeException e) {
      String problem = "%s, which drove %s (%s)".formatted(hello.relay(), hello.shares(), e);
      scoreboard.addProblem("lost generator", problem);
      log.accept("lost the generator at " + problem);
    } finally {
      chronicle.lose(member);
      roster.onGone(member);
    }
  }

  private void hear(int member, Link link) throws IOException {
    while (true) {
      Message message = link.read();
      switch (message.kind()) {
        case READY -> roster.onReady(member);
        case PROGRESS -> chronicle.onProgress(member, Codec.progress(message));
        case BULLETIN -> scoreboard.add(member, message.as(Bulletin.class));
        case HEARTBEAT -> {}
        case GOODBYE -> {
          return;
        }
        default -> throw new IOException("unexpected " + message.kind());
      }
    }
  }

  /** The hub's own bulletins are on the scoreboard already. */
  @Override
  public void publish(Bulletin bulletin) {}

  @Override
  public void finish() throws InterruptedException {
    roster.awaitAllGone(Instant.now().plus(MAX_FINISHING_TIME));
  }

  @Override
  public void close() throws IOException {
    closed = true;
    settling.interrupt();
    backlog.close();
    if (server != null) {
      server.close();
    }
  }
}
