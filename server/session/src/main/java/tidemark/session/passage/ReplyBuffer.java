package tidemark.session.passage;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.wire.Output;

/**
 * Keeps a session's replies back until PostgreSQL itself would have sent them. Home sends Flushes
 * of its own, and so may bring a write's rows and tag before its commit, which clients take them
 * for.
 *
 * <p>PostgreSQL empties its buffer at ReadyForQuery, an error, a notice, the start of a {@code
 * COPY} from the client, the client's Flush, and a notification to an idle session. Otherwise it
 * sends only full blocks of 8 KB. Here the tag of a {@code COMMIT} leaves at once too, since the
 * error of a later loss would not tell of it. See journal/bug-replies-before-their-commit.md.
 */
final class ReplyBuffer {
  private static final int BLOCK_BYTES = 8192;
  private static final int INITIAL_BYTES = 256;

  /**
   * A Flush of the client's.
   *
   * @param requests how many came before it
   * @param copyEnds how many CopyDone and CopyFail messages did
   */
  private record Flush(long requests, int copyEnds) {}

  private final Awaited<?> awaited;
  private final Runnable beforeSending;
  private final ArrayDeque<Flush> flushes = new ArrayDeque<>(0);

  /** Null while the session waits for nothing from home. */
  private @Nullable Output held;

  // These four are positions in what is held.
  private int dueEnd;
  private int keptEnd;
  private int lastReplyEnd;
  private int commitEnd;

  /** What PostgreSQL's own buffer would have now, which lacks the site's labels. */
  private int blockBytes;

  private int copyStarts;
  private int copyEnds;

  /**
   * @param beforeSending runs before any of the replies goes to the client
   */
  ReplyBuffer(Awaited<?> awaited, Runnable beforeSending) {
    this.awaited = awaited;
    this.beforeSending = beforeSending;
  }

  /** Where all is written that follows from home's replies, so that it keeps its order. */
  Output output() {
    if (held == null) {
      held = new Output(INITIAL_BYTES);
    }
    return held;
  }

  int heldBytes() {
    return held == null ? 0 : held.size();
  }

  /** Takes the type of each message of the client's, once that is among the awaited. */
  void onSent(char type) {
    if (type == 'c' || type == 'f') {
      copyEnds++;
    } else if (type == 'H') {
      if (!flushes.isEmpty() && flushes.getLast().requests == awaited.addedCount()) {
        flushes.removeLast();
      }
      flushes.add(new Flush(awaited.addedCount(), copyEnds));
    }
  }

  void add(FramedMessage reply) {
    int start = heldBytes();
    if (start != lastReplyEnd) {
      keep();
    }
    lastReplyEnd = output().raw(reply.bytes()).size();
    blockBytes += reply.bytes().length;
    if (blockBytes > BLOCK_BYTES) {
      dueEnd = start;
      blockBytes = (blockBytes - 1) % BLOCK_BYTES + 1;
    }
    if (reply.isFirst() && reply.type() == 'G') {
      copyStarts++;
    } else if (reply.type() == 'E') {
      // A client need not end a COPY that has failed.
      copyStarts = 0;
    }
    if (leavesAtOnce(reply)) {
      flush();
    }
  }

  /** A reply that comes in pieces is far longer than a block. */
  private static boolean leavesAtOnce(FramedMessage reply) {
    return !(reply.isFirst() && reply.isLast())
        || "ENGW".indexOf(reply.type()) >= 0
        || (reply.type() == 'C' && FramedMessage.string(reply.body()).startsWith("COMMIT"));
  }

  /** Has all that is held leave. */
  void flush() {
    dueEnd = heldBytes();
    commitEnd = 0;
    blockBytes = 0;
  }

  /** The client has to get all that is held, whatever becomes of the group. */
  void keep() {
    keptEnd = heldBytes();
  }

  /** The last reply is the tag of a statement that may have committed, as a {@code CALL} can. */
  void markCommit() {
    commitEnd = heldBytes();
  }

  /** Whether such a tag is held back, so that the client would take an error for its place. */
  boolean holdsCommit() {
    return commitEnd > dueEnd;
  }

  /**
   * Takes back the last results of a group that is lost, since nothing has confirmed them. A label
   * or a change to the prepared statements stays, with all before it.
   */
  void dropResults() {
    if (held != null && held.size() == lastReplyEnd) {
      lastReplyEnd = Math.max(dueEnd, keptEnd);
      held.truncate(lastReplyEnd);
    }
  }

  /**
   * Passes on what is due, and says whether there was anything.
   *
   * @param isOver whether PostgreSQL has nothing more to say for now
   */
  boolean sendDue(boolean isOver, Output out) {
    while (!flushes.isEmpty() && flushes.getFirst().requests <= awaited.endedCount()) {
      // PostgreSQL ignores a Flush in the middle of a COPY.
      if (flushes.removeFirst().copyEnds >= copyStarts) {
        flush();
      }
    }
    if (isOver) {
      flush();
    }
    int sent = dueEnd;
    if (held != null && sent > 0) {
      beforeSending.run();
      out.raw(held.body().array(), 0, sent);
      held.dropFirst(sent);
      dueEnd = 0;
      keptEnd = Math.max(0, keptEnd - sent);
      commitEnd = Math.max(0, commitEnd - sent);
      lastReplyEnd = Math.max(0, lastReplyEnd - sent);
    }
    if (isOver) {
      held = null;
      copyStarts = 0;
      copyEnds = 0;
    }
    return sent > 0;
  }
}
