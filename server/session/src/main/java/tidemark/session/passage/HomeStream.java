package tidemark.session.passage;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Splitter;
import tidemark.session.uplink.Pipe;

/** One pipe to home, with the replies that have come through it and have yet to be taken. */
final class HomeStream implements Pipe.Listener {

  private static final int MAX_WHOLE_BYTES = 256 << 20;
  private static final int REPORT_BYTES = 128 << 10;

  /** A pipe leaves {@code NONE} once, and the replies that came before are still passed on. */
  private enum Break {
    NONE,
    /** Nothing had left by then. */
    BEFORE_OPENING,
    AFTER_OPENING
  }

  final Pipe pipe;
  private final Runnable wake;
  private final Splitter replies = new Splitter("", MAX_WHOLE_BYTES);
  private long reportedBytes;
  private Break broken = Break.NONE;

  HomeStream(Runnable wake, Function<Pipe.Listener, Pipe> open) {
    this.wake = wake;
    pipe = open.apply(this);
  }

  @Nullable FramedMessage next() {
    FramedMessage reply = replies.next();
    if (replies.consumedBytes() - reportedBytes >= REPORT_BYTES) {
      reportedBytes = replies.consumedBytes();
      pipe.consumed(reportedBytes);
    }
    return reply;
  }

  boolean isBroken() {
    return broken != Break.NONE;
  }

  boolean brokeAfterOpening() {
    return broken == Break.AFTER_OPENING;
  }

  long heldBytes() {
    return replies.queuedBytes() + pipe.backlogBytes();
  }

  @Override
  public void onBytes(byte[] bytes) {
    replies.add(bytes);
    wake.run();
  }

  @Override
  public void onRoom() {
    wake.run();
  }

  @Override
  public void onEnd(boolean wasOpen) {
    broken = wasOpen ? Break.AFTER_OPENING : Break.BEFORE_OPENING;
    wake.run();
  }
}
