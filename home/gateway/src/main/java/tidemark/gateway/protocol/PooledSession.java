package tidemark.gateway.protocol;

import java.nio.BufferUnderflowException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.gateway.convoy.Convoy;
import tidemark.gateway.convoy.Convoys;
import tidemark.gateway.convoy.LoneRead;
import tidemark.gateway.lending.FirstMessages;
import tidemark.gateway.lending.Pins;
import tidemark.gateway.lending.Pool;
import tidemark.gateway.lending.WaitQueue;
import tidemark.gateway.logins.LoginChecks;
import tidemark.gateway.logins.Profiles;
import tidemark.passthrough.tunnel.Stream;
import tidemark.passthrough.wire.Collisions;
import tidemark.passthrough.wire.Coverage;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.Splitter;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.session.Restoration;
import tidemark.pgclient.session.SessionSql;
import tidemark.pgclient.session.SessionState;

/**
 * Home's end of a session's stream. It borrows a connection whenever there is something to run, and
 * gives it back as soon as the session has neither a transaction nor anything else that pins it.
 */
public final class PooledSession
    implements Stream.Listener, Convoy.Rider, Exchange.Owner, Pins.Holder {
  private static final int MAX_WHOLE_BYTES = 80 << 20;

  /** The notices that one statement is overdue come within this, and the next one's after it. */
  private static final long NOTICES_NANOS = 2 * Scheduler.SECONDS;

  /** For a quick statement that started just before the first notice. */
  private static final long LAST_START_NANOS = 250 * Scheduler.MILLIS;

  /** A shorter wait is not taken off a timeout, and this much is left for our own statements. */
  private static final long TIMEOUT_SLACK_NANOS = 250 * Scheduler.MILLIS;

  private static final int MAX_AHEAD = 8;

  private static final Note GAVE_WAY =
      new Note.Ended(
          "this session has run code that Tidemark cannot read, and so kept its connection to"
              + " PostgreSQL, which others now need: connect again, and see home's --stateless");

  /** Where its next transaction stands with the earlier writes that are in doubt. */
  private enum Precedence {
    TO_ASK,
    WAITING,
    HAS_WAITED
  }

  private final Pool pool;
  private final Profiles profiles;
  private final Convoys convoys;
  private final LoginChecks checks;
  private final BooleanSupplier isTurnedAway;
  private final String site;
  private final Stream stream;
  private final Splitter input = new Splitter("BQF", MAX_WHOLE_BYTES);
  private final Replies replies;
  private Note.@Nullable Open open;
  private @Nullable SessionState state;

  /** Taken from the input, and waiting for its turn. */
  private final ArrayDeque<FramedMessage> taken = new ArrayDeque<>(1);

  private @Nullable ServerConnection connection;

  /** Null while the connection is being made ready. */
  private @Nullable Exchange exchange;

  /** What it waits with, for as long as that may go in a {@link Convoy}. */
  private @Nullable LoneRead loneRead;

  /** What it last asked for a connection with. */
  private @Nullable FirstMessages firstMessages;

  private int topic;
  private boolean isLasting;

  /** Whether the site's wait may have gone on sending what it asked for a connection with. */
  private boolean isLong;

  private long waitingSinceNanos;

  private Precedence precedence = Precedence.TO_ASK;
  private long consumedBytes;
  private long groupsRun;
  private long noticeNanos;
  private boolean wasAnsweredInTime;
  private boolean isInLongMessage;
  private boolean awaitsLogin;
  private boolean isWaiting;
  private boolean hasRun;
  private boolean isOver;

  public PooledSession(
      Pool pool,
      Profiles profiles,
      Convoys convoys,
      LoginChecks checks,
      BooleanSupplier isTurnedAway,
      String site,
      Stream stream) {
    this.pool = pool;
    this.profiles = profiles;
    this.convoys = convoys;
    this.checks = checks;
    this.isTurnedAway = isTurnedAway;
    this.site = site;
    this.stream = stream;
    replies = new Replies(pool, site, stream, () -> exchange, this::lose);
  }

  @Override
  public void onBytes(byte[] bytes) {
    if (!isOver) {

      input.add(bytes);
      proceed();
    }
  }

  @Override
  public void proceed() {
    try {
      while (!isOver && step()) {}
    } catch (SqlException | BufferUnderflowException malformed) {
      lose();
    }
    if (connection != null && stream.mayStart()) {
      connection.flush();
    }
    stream.consumed(input.consumedBytes());
    replies.flush();
  }

  @Override
  public void onPermitted() {
    proceed();
  }

  /** What PostgreSQL is running could still commit. An idle transaction can wait for its site. */
  @Override
  public void onForsaken() {
    if (exchange != null && (exchange.isRunning() || exchange.probe.holdsForSite())) {
      lose();
    }
  }

  @Override
  public void onTick() {
    if (exchange != null && !isInLongMessage) {
      exchange.watchProcess();
    }
  }

  private boolean step() {
    if (awaitsLogin || (open != null && !stream.mayStart())) {
      return false;
    }
    if (exchange != null && exchange.awaitsSite()) {
      return seekAnswer(exchange);
    }
    if (exchange != null && exchange.advance()) {
      return true;
    }
    FramedMessage message = peek();
    if (message == null) {
      if (exchange != null && !hasMore()) {
        exchange.onCaughtUp();
        precedence = Precedence.TO_ASK;
      }
      return false;
    }
    if (isTurnedAway.getAsBoolean()) {
      refuse(Pool.notSent("the other home nodes are given another PostgreSQL than this one"));
    } else if (open == null) {
      taken.remove();
      begin(Note.read(message));
    } else if (firstMessages == null
        && message.type() == Note.TYPE
        && Note.read(message) instanceof Note.Arrive) {
      taken.remove();
      state().isArriving = true;
    } else if (firstMessages == null
        && message.type() == Note.TYPE
        && Note.read(message) instanceof Note.Provisional) {
      taken.remove();
      confirmLogin();
    } else if (exchange != null) {
      if (exchange.isIdle() && waitsForEarlierWrites(this::proceed)) {
        return false;
      }
      if (!exchange.offer(message)) {
        return exchange != null && (exchange.awaitsSite() || exchange.advance());
      }
      isInLongMessage = !message.isLast();
      taken.remove();
    } else if (connection != null || isWaiting) {
      return false;
    } else if (Exchange.isCopyData(message) || message.type() == 'H') {
      taken.remove();
    } else {
      isWaiting = true;
      waitingSinceNanos = pool.scheduler.nowNanos();
      firstMessages = FirstMessages.of(message, input);
      state().namesPlpgsqlSetting = firstMessages.spells("plpgsql.");
      topic = pool.topicOf(firstMessages, opening().login());
      isLong = message.bytes().length > Stream.WINDOW_BYTES;
      isLasting = firstMessages.seemLasting();
      loneRead =
          need() == Note.Need.WRITE || state().isArriving ? null : LoneRead.of(firstMessages);
      pool.borrow(this);
      return false;
    }
    return true;
  }

  /** Only its first group can be known to be a read, and a query may call what writes. */
  private boolean mayWrite() {
    return opening().need() == Note.Need.WRITE
        || groupsRun > 0
        || Objects.requireNonNull(firstMessages)
            .mayWrite(pool.statements, pool.watchOf(Objects.requireNonNull(connection)).graph());
  }

  private boolean waitsForEarlierWrites(Runnable then) {
    if (precedence == Precedence.TO_ASK
        && mayWrite()
        && pool.doubts.holdBack(opening().login().user(), new AfterEarlierWrites(then))) {
      precedence = Precedence.WAITING;
    }
    return precedence == Precedence.WAITING;
  }

  private boolean hasMore() {
    return !taken.isEmpty() || !input.isBetweenMessages();
  }

  private @Nullable FramedMessage peek() {
    FramedMessage more = taken.isEmpty() ? input.next() : null;
    if (more != null) {
      taken.add(more);
    }
    return taken.peek();
  }

  @Override
  public List<FramedMessage> ahead() {
    for (FramedMessage more; taken.size() < MAX_AHEAD && (more = input.next()) != null; ) {
      taken.add(more);
    }
    return taken.stream().limit(MAX_AHEAD).toList();
  }

  /** It sets aside only what the site has sent within one round trip. */
  private boolean seekAnswer(Exchange asker) {
    for (FramedMessage more; (more = input.next()) != null; ) {
      taken.add(more);
    }
    // The answer is among the last, and a long pipeline may wait before it.
    for (Iterator<FramedMessage> rest = taken.descendingIterator(); rest.hasNext(); ) {
      Note note = Exchange.noteIn(rest.next());
      if (note != null && asker.takeOutOfTurn(note)) {
        rest.remove();
        if (note instanceof Note.Heard) {
          // The site has taken back all before it, so a pipeline pays for one objection only.
          while (rest.hasNext()) {
            if (Exchange.noteIn(rest.next()) instanceof Note.Presume) {
              rest.remove();
            }
          }
        }
        return true;
      }
    }
    return false;
  }

  private void begin(Note first) {
    switch (first) {
      case Note.Open opened -> {
        open = opened;
        state = new SessionState(opened);
        state.loginNanos = pool.scheduler.nowNanos() - opened.ageNanos();
      }
      default -> {
        isOver = true;
        checks.answer(first, this::onChecked);
      }
    }
  }

  private void confirmLogin() {
    awaitsLogin = true;
    checks.confirm(
        opening(),
        () -> {
          awaitsLogin = false;
          if (!isOver) {
            proceed();
          }
        },
        lastWord -> {
          if (!isOver) {
            endWith(lastWord);
          }
        });
  }

  private void onChecked(Note answer) {
    if (answer instanceof Note.Admitted admitted && admitted.run().token() != 0) {
      // The session's first read waits for that token.
      pool.seals.askFor(site);
    }
    endWith(answer);
  }

  /** In a long pipeline, the site's wait began with an earlier group. */
  private boolean hasQueued() {
    return pool.scheduler.nowNanos() - waitingSinceNanos > Scheduler.SECONDS;
  }

  @Override
  public boolean awaitsTurn() {
    return !isOver
        && exchange == null
        && hasMore()
        && hasQueued()
        && firstMessages != null
        && need() == Note.Need.WRITE
        && outlook() == WaitQueue.Outlook.MOVING;
  }

  @Override
  public void onOverdue() {
    boolean awaitsTurn = awaitsTurn();
    boolean isUnstarted = exchange == null && (isWaiting || awaitsLogin || connection != null);
    if (isUnstarted && (!(hasRun || isLong) || hasQueued()) && !awaitsTurn) {
      refuse(pool.shedding.tooLate());
    }
    long nowNanos = pool.scheduler.nowNanos();
    if (nowNanos - noticeNanos > NOTICES_NANOS) {
      noticeNanos = nowNanos;
      wasAnsweredInTime = false;
      pool.longWaits.add(awaitsTurn && isUnstarted ? 1 : 0);
    }
    wasAnsweredInTime |= nowNanos - noticeNanos < LAST_START_NANOS && isHoldingAnswer();
  }

  /** A statement that was still running at the first notice is waited for, and so is its token. */
  @Override
  public boolean isStalled() {
    return (wasAnsweredInTime && isHoldingAnswer())
        || (connection != null && pool.scheduler.isFallingSilent(connection.channel));
  }

  /** A long upload may take its time. */
  @Override
  public boolean hasYetToStart() {
    return !isOver
        && hasMore()
        && input.queuedBytes() < Stream.WINDOW_BYTES
        && !isLong
        && (exchange == null || !exchange.isRunning());
  }

  /** Whether PostgreSQL has done its part, and home waits for a look, a token or the standbys. */
  private boolean isHoldingAnswer() {
    if (exchange == null) {
      return replies.isHolding();
    }
    return (replies.isHolding() && !exchange.isRunning())
        || (exchange.isBusy() && exchange.isConcluding());
  }

  @Override
  public Note.Open opening() {
    return Objects.requireNonNull(open);
  }

  @Override
  public SessionState state() {
    return Objects.requireNonNull(state);
  }

  /** That of the server process which it holds; 0 if there is none. */
  public int pid() {
    return connection == null ? 0 : connection.pid();
  }

  @Override
  public String site() {
    return site;
  }

  @Override
  public Note.Need need() {
    return hasRun ? Note.Need.WRITE : opening().need();
  }

  @Override
  public int topic() {
    return topic;
  }

  @Override
  public boolean isLasting() {
    return isLasting;
  }

  @Override
  public WaitQueue.Outlook outlook() {
    return pool.shedding.outlookOf(this);
  }

  @Override
  public boolean isHeldBack() {
    return pool.matching.holdsBack(this);
  }

  @Override
  public boolean tryToHurry() {
    if (!pool.isMirrored(opening().login())
        || !Objects.requireNonNull(firstMessages)
            .mayBeHurried(pool.statements, pool.watches.mirrored.graph())) {
      return false;
    }
    // Only an application whose own pool is filling up gains by an early refusal.
    long sinceNanos =
        opening().readers() == Note.Readers.CROWDED
            ? pool.scheduler.nowNanos()
            : pool.queue.patientSinceNanos(this);
    pool.queue.remove(this);
    topic = WaitQueue.HURRIED;
    pool.queue.add(this, sinceNanos);
    return true;
  }

  @Override
  public void changeLine() {
    if (topic != WaitQueue.HURRIED) {
      long sinceNanos = pool.queue.sinceNanos(this);
      pool.queue.remove(this);
      topic = pool.topicOf(Objects.requireNonNull(firstMessages), opening().login());
      pool.queue.add(this, sinceNanos);
    }
  }

  @Override
  public long waitingBytes() {
    return input.queuedBytes();
  }

  @Override
  public void onLent(ServerConnection lent) {
    isWaiting = false;
    if (!stream.mayStart()) {
      // The queued statements of a site that is cut off would otherwise fill the pool.
      pool.giveBack(lent, false);
      return;
    }
    connection = lent;
    precedence = Precedence.TO_ASK;
    lent.handOver(new Preparing());
    if (lent.residue == null) {
      profiles.read(lent, Reply.of(_ -> onStarted(lent), this::refuseToRestore));
    } else if (lent.isLastOf(state().session)) {
      restore(lent);
    } else {
      pool.lastValues.save(lent, () -> restore(lent));
    }
  }

  /**
   * A session keeps its role's old defaults, to which only a connection that starts with them
   * resets.
   */
  private void onStarted(ServerConnection lent) {
    pool.quota.learn(lent.residue().profile);
    if (state().isArriving) {
      state().settings = lent.residue().profile.preset();
    }
    if (!lent.suits(state())) {
      takeOlderThan(lent);
      return;
    }
    Map<String, String> needed = new HashMap<>(state().startsWith);
    needed.putAll(lent.residue().lacking(state().defaults));
    if (needed.equals(state().startsWith)) {
      if (lent.residue().resetsToRoleOf(state())) {
        restore(lent);
      } else {
        refuseToRestore(Restoration.roleIsRenamed());
      }
      return;
    }
    state().startsWith = needed;
    connection = null;
    pool.giveBack(lent, false);
    proceed();
  }

  private void takeOlderThan(ServerConnection unsuitable) {
    connection = null;
    pool.giveBack(unsuitable, false);
    isWaiting = true;
    if (!pool.lendOlder(this)) {
      endWith(
          new Note.Ended(
              "PostgreSQL now starts this role's sessions with settings that cannot be undone for"
                  + " an older session: connect again"));
    }
  }

  private void restore(ServerConnection lent) {
    lent.statements.sweep(!lent.isLastOf(state().session), lent::closeUnseen);
    long oldName = state().session;
    Restoration restoration = lent.residue().passTo(state(), pool.random.nextLong());
    pool.lastValues.onRenamed(oldName, state().session);
    boolean doubtsToken = pool.tokens.doubts(opening().token());
    if (restoration.isEmpty() && !doubtsToken) {
      plantAndStart(lent);
    } else {
      restoration.run(
          lent,
          doubtsToken ? SessionSql.POSITION : "",
          Reply.of(
              rows -> onRestored(lent, rows, doubtsToken), error -> onNotRestored(lent, error)));
    }
  }

  /** On a new connection, PostgreSQL deals with a library's setting as it would have directly. */
  private void onNotRestored(ServerConnection lent, SqlException error) {
    if (state().needsNewConnection
        || !Restoration.isLibrarysRefusal(error.state())
        || state().settings.keySet().stream().noneMatch(name -> name.contains("."))) {
      refuseToRestore(error);
      return;
    }
    state().needsNewConnection = true;
    connection = null;
    lent.isRetired = true;
    pool.giveBack(lent, false);
    proceed();
  }

  private void onRestored(
      ServerConnection lent, List<List<@Nullable String>> rows, boolean doubtsToken) {
    SqlException refusal =
        doubtsToken
            ? refusalOfToken(lent.residue().server, SessionSql.position(rows.getLast().getFirst()))
            : null;
    if (refusal != null) {
      connection = null;
      pool.giveBack(lent, false);
      refuse(refusal);
    } else {
      plantAndStart(lent);
    }
  }

  private @Nullable SqlException refusalOfToken(String server, long position) {
    long token = opening().token();
    if (pool.tokens.isAhead(token, server, position)) {
      return new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the token %d is ahead of PostgreSQL's log".formatted(token));
    }
    return pool.tokens.isUnforeseen(token, server, position)
        ? Pool.notSent("this home node is too far behind the others for the session's token")
        : null;
  }

  private void plantAndStart(ServerConnection lent) {
    pool.lastValues.plant(
        lent, state().session, Objects.requireNonNull(firstMessages), () -> start(lent));
  }

  private void refuseToRestore(SqlException error) {
    refuse(
        error.state().equals("57P03")
            ? Pool.notSent(error.getMessage())
            : new SqlException(
                error.state(), "cannot restore the session's settings: " + error.getMessage()));
  }

  private void start(ServerConnection lent) {
    if (waitsForEarlierWrites(() -> start(lent))) {
      return;
    }
    state().needsNewConnection = false;
    if (pool.tokens.knows(lent.residue().server) && convoys.tryToStart(this, lent)) {
      connection = null;
      isWaiting = true;
    } else {
      replies.comeFrom(lent);
      exchange = new Exchange(pool, lent, state(), site, this, hurryOn(lent));
      hasRun = true;
      proceed();
    }
  }

  private TimeoutOverride hurryOn(ServerConnection lent) {
    if (topic == WaitQueue.HURRIED) {
      return TimeoutOverride.pastLocks();
    }
    long leftNanos =
        Math.max(state().deadlineNanos - pool.scheduler.nowNanos(), TIMEOUT_SLACK_NANOS);
    return state().deadlineNanos != 0
            && opening().timeoutNanos() - leftNanos > TIMEOUT_SLACK_NANOS
            && need() == Note.Need.WRITE
            && pool.isMirrored(lent.login)
            && !pool.guardsSetConfig
            && Objects.requireNonNull(firstMessages)
                .mayHaveLessTime(pool.statements, pool.watchOf(lent).graph())
        ? TimeoutOverride.within(leftNanos, firstMessages.isBatch())
        : TimeoutOverride.none();
  }

  @Override
  public @Nullable LoneRead loneRead() {
    return loneRead;
  }

  @Override
  public void onAnswered(List<FramedMessage> answer, long token) {
    if (isOver) {
      return;
    }
    LoneRead read = Objects.requireNonNull(loneRead);
    isWaiting = false;
    hasRun = true;
    taken.remove();
    for (int i = 1; i < read.length(); i++) {
      input.next();
    }
    tell(new Note.Seen(Coverage.of(token), 0, Collisions.NONE).message());
    answer.subList(0, answer.size() - 1).forEach(this::tell);
    tell(state().settled(token).message());
    tell(answer.getLast());
    tell(FramedMessage.of('Z', out -> out.int8('I')));
    pool.seals.askFor(site);
    proceed();
  }

  @Override
  public void onSetDown(boolean mayRideAgain) {
    if (!isOver) {
      loneRead = mayRideAgain ? loneRead : null;
      pool.queue.add(this, waitingSinceNanos);
    }
  }

  @Override
  public void onSettled(boolean usedSequences) {
    ServerConnection held = Objects.requireNonNull(connection);
    precedence = Precedence.TO_ASK;
    if (state().isPinned()) {
      pool.pin(held, this);
    } else {
      // With more at hand, it keeps its turn: the rest of a pipeline must not be shed.
      if (peek() == null) {
        connection = null;
        exchange = null;
        replies.flush();
        pool.giveBack(held, usedSequences);
      }
    }
  }

  @Override
  public boolean isIdle() {
    return exchange != null && exchange.isIdle() && !hasMore() && !replies.isHolding();
  }

  @Override
  public boolean mayGiveWay() {
    return state().isPinnedByDoubt() && isIdle();
  }

  @Override
  public void giveWay() {
    tell(GAVE_WAY.message());
    lose();
  }

  @Override
  public void tell(FramedMessage message) {
    replies.add(message);
    groupsRun += message.type() == 'Z' ? 1 : 0;
    if (replies.writtenBytes() - consumedBytes > Stream.WINDOW_BYTES && connection != null) {
      connection.pause();
    }
  }

  @Override
  public void expectRows() {
    replies.expectRows();
  }

  @Override
  public void onConsumed(long totalBytes) {
    consumedBytes = totalBytes;
    if (replies.writtenBytes() - consumedBytes <= Stream.WINDOW_BYTES && connection != null) {
      connection.resume();
    }
  }

  @Override
  public void onInterrupt() {
    if (exchange != null) {
      exchange.cancel(hasMore());
    } else if (isWaiting || connection != null || (!isOver && hasMore())) {
      refuse(Pool.cancelled("user request"));
    }
  }

  @Override
  public void refuse(SqlException reason) {
    endWith(exchange == null ? Note.Refused.after(groupsRun, reason) : new Note.Lost());
  }

  @Override
  public void lose() {
    endWith(new Note.Lost());
  }

  private void endWith(Note lastWord) {
    onEnd();
    tell(lastWord.message());
    replies.flushLast(lastWord);
  }

  @Override
  public void onEnd() {
    isOver = true;
    if (isWaiting) {
      isWaiting = false;
      pool.withdraw(this);
    }
    if (connection != null) {
      pool.discard(connection, running());
    }
    connection = null;
    exchange = null;
  }

  private Pool.Running running() {
    if (exchange == null) {
      return Pool.Running.READ;
    }
    if (!exchange.isBusy()) {
      return Pool.Running.NOTHING;
    }
    if (stream.isHungUp()) {
      return Pool.Running.UNAWAITED;
    }
    return mayWrite() ? Pool.Running.WRITE : Pool.Running.READ;
  }

  /** Does nothing if the connection that it waited with has been lost. */
  private final class AfterEarlierWrites implements Reply<Boolean> {
    private final ServerConnection held = Objects.requireNonNull(connection);
    private final Runnable then;

    AfterEarlierWrites(Runnable then) {
      this.then = then;
    }

    @Override
    public void succeed(Boolean unused) {
      if (held.equals(connection)) {
        precedence = Precedence.HAS_WAITED;
        then.run();
      }
    }

    @Override
    public void fail(SqlException error) {
      if (held.equals(connection) && exchange != null) {
        exchange.refuseNextStatement(error);
        succeed(true);
      } else if (held.equals(connection)) {
        refuse(error);
      }
    }
  }

  /** Nothing of the session's has been sent yet, so another connection will do as well. */
  private final class Preparing implements ServerConnection.Listener {
    @Override
    public void onMessage(FramedMessage message) {}

    @Override
    public void onClosed() {
      pool.discard(Objects.requireNonNull(connection), Pool.Running.NOTHING);
      connection = null;
      proceed();
    }
  }
}
