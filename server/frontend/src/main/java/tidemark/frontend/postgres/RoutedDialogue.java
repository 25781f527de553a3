package tidemark.frontend.postgres;

import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.routing.Router;
import tidemark.frontend.session.Turn;
import tidemark.frontend.wire.Output;
import tidemark.passthrough.wire.FramedMessage;

/** A session in front of PostgreSQL, which its {@link Router} runs. */
final class RoutedDialogue implements Dialogue {
  private final Router router;
  private final Waker waker;
  private final Output out;
  private final LongTurns.Taker turns;
  private long turnNanos;

  RoutedDialogue(SqlPort port, Waker waker, Router router) {
    this.router = router;
    this.waker = waker;
    out = port.output;
    turns = port.longTurns.new Taker();
  }

  @Override
  public void greet(int processId, int secretKey) {
    router.greet(out);
    out.begin('K').int32(processId).int32(secretKey).end();
    router.ready(out);
  }

  @Override
  public void take(byte[] bytes) {
    router.offer(bytes);
  }

  @Override
  public boolean beginTurn() {
    turnNanos = System.nanoTime();
    long delayNanos = turns.delayNanos(turnNanos);
    if (delayNanos > 0) {
      waker.wakeAfter(delayNanos);
    }
    return delayNanos == 0;
  }

  @Override
  public boolean step(Turn turn) {
    return router.step(out);
  }

  @Override
  public void endTurn() {
    turns.onTurn(turnNanos, System.nanoTime());
  }

  /** A client may send all before it reads anything, so it is read while its answers wait. */
  @Override
  public boolean wantsInput(boolean isClientReading) {
    return !router.isFull();
  }

  @Override
  public boolean outlastsClient() {
    return true;
  }

  @Override
  public boolean isBusy() {
    return router.isBusy();
  }

  @Override
  public boolean isIdle() {
    return router.isIdle();
  }

  @Override
  public boolean isOver() {
    return router.isOver();
  }

  @Override
  public byte @Nullable [] lastWord() {
    FramedMessage lastWord = router.lastWord();
    return lastWord == null ? null : lastWord.bytes();
  }

  @Override
  public @Nullable SqlException explain(SqlException reason) {
    return router.isBetweenMessages() ? router.explain(reason) : null;
  }

  @Override
  public long heldBytes() {
    return router.heldBytes();
  }

  @Override
  public void cancel() {
    router.cancel();
  }

  @Override
  public void close() {
    router.close();
  }
}
