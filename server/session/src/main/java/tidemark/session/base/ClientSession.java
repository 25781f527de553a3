package tidemark.session.base;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.requests.Portals;
import tidemark.session.requests.RoutedNamespace;
import tidemark.session.requests.Step;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.state.ParameterReporter;
import tidemark.session.state.State;
import tidemark.session.wire.Inbox;
import tidemark.session.wire.Output;

/**
 * One client's session: protocol messages in, protocol messages out. It has the client's queue,
 * state and prepared statements, and its subclass decides where the messages run. It belongs to one
 * event loop, and takes no callbacks: whatever it waits for only has it woken.
 */
public abstract class ClientSession<M extends WaitingMessage> {
  /** What a reset returns to. */
  public final State initial;

  /** Asks for another turn, which never begins before the call has returned. */
  public final Runnable wake;

  public final RoutedNamespace namespace = new RoutedNamespace();
  public final ParameterReporter reporter = new ParameterReporter();
  public State state;
  protected final Inbox<M> inbox;

  private List<Step> steps = List.of();
  private int nextStep;
  private boolean isHungUp;
  private boolean isOver;
  private @Nullable FramedMessage lastWord;

  protected ClientSession(State initial, Inbox.Limits limits, Runnable wake) {
    this.initial = initial;
    this.wake = wake;
    state = initial.copy();
    inbox = new Inbox<>(limits, message -> read(reporter.unpackToken(message, state)));
  }

  /** If it throws, the session ends once the earlier messages have been answered. */
  protected abstract M read(FramedMessage message);

  /** Goes on with the client's messages, unless it has to wait. It may {@link #reply}. */
  protected abstract boolean advance(Output out);

  /** Whether a statement is under way. */
  public abstract boolean isBusy();

  public abstract void cancel();

  /** The error with which to close the session now, which must not pass off a commit as failed. */
  public abstract SqlException explain(SqlException reason);

  /** Whether what the client sent before it left is still run. */
  public abstract boolean outlastsClient();

  /** Its client has left of its own accord. */
  public final void noteHangUp() {
    isHungUp = true;
  }

  protected final boolean isHungUp() {
    return isHungUp;
  }

  /** Rolls back whatever is open, and frees whatever is held. */
  protected abstract void onEnd();

  /** The parameters that end a start-up. */
  public void greet(Output out) {
    reporter.greet(state.settings.profile, out);
  }

  public void ready(Output out) {
    reporter.ready(state, out);
  }

  /** Takes bytes from the client. */
  public void offer(byte[] bytes) {
    inbox.add(bytes);
  }

  /** Whether it has enough to do, so that the client should be read no further. */
  public final boolean isFull() {
    return inbox.isFull();
  }

  /** Whether the client sends faster than its steps take. */
  public final boolean isBehind() {
    return inbox.isBehind();
  }

  /** Takes one step, unless it has to wait for the client, the backend or home. */
  public boolean step(Output out) {
    return !isOver && (isReplying() || advance(out)) && write(out);
  }

  /** What answers its next groups without it. Null unless it is at rest, as it is until a step. */
  public abstract @Nullable Repeats rest();

  /** The steps that it has taken are all for now. */
  public void endTurn() {}

  /** Has these written, in the place of any that are left, before it advances again. */
  protected final void reply(List<Step> replies) {
    steps = replies;
    nextStep = 0;
  }

  protected final boolean isReplying() {
    return nextStep < steps.size();
  }

  private boolean write(Output out) {
    for (; isReplying() && out.size() < Step.CHUNK_BYTES; nextStep++) {
      if (!steps.get(nextStep).writeTo(out)) {
        return out.size() >= Step.CHUNK_BYTES;
      }
    }
    if (nextStep > 0 && !isReplying()) {
      reply(List.of());
    }
    return true;
  }

  /** Whether the last word was ReadyForQuery, outside a transaction. */
  public boolean isIdle() {
    return state.status == 'I' && !isBusy();
  }

  /** False while a long message has been written only in part. */
  public boolean isBetweenMessages() {
    return true;
  }

  public long heldBytes() {
    return inbox.heldBytes()
        + namespace.heldBytes()
        + state.settings.heldBytes
        + Portals.heldBytes(state.portals);
  }

  public final void close() {
    end(null);
  }

  /** Rolls back whatever is open, and leaves the error as the session's last word. */
  public final void end(@Nullable FramedMessage error) {
    if (!isOver) {
      isOver = true;
      lastWord = error;
      onEnd();
      inbox.remove(inbox.requests().size());
    }
  }

  public final boolean isOver() {
    return isOver;
  }

  /** The error with which the session is over, if it has one. */
  public final @Nullable FramedMessage lastWord() {
    return lastWord;
  }
}
