package tidemark.frontend.routing.passage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.frontend.routing.state.PinnedRead;
import tidemark.frontend.routing.state.RoutedSession;
import tidemark.frontend.routing.state.WaitingMessage;
import tidemark.origin.LogSight;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;

/**
 * Moves a read-only transaction from a snapshot of the site's to one of PostgreSQL's, which is
 * later. PostgreSQL first runs again all that the transaction has read. If the rows are the same,
 * the transaction could have had the later snapshot from its start.
 *
 * <p>Rows may also differ because a query leaves them open, as {@code LIMIT} does among equals. So
 * a difference is forgiven if the log shows that the query's tables were untouched meanwhile.
 */
final class SnapshotCheck {
  private static final String NAME = "tidemark snapshot";
  private static final byte[] NO_VALUES = new byte[3 * Short.BYTES];

  enum Stage {
    COMPARING,
    AWAITING_LOG,
    PASSED,
    FAILED
  }

  private final RoutedSession client;
  private final long pinnedTs;
  private final long deadlineNanos;
  private final List<PinnedRead> reads = new ArrayList<>();
  private final List<Integer> doubtedTables = new ArrayList<>();
  private final List<ByteBuffer> theirs = new ArrayList<>();
  private final ByteWriter row = new ByteWriter();
  private @Nullable List<ByteBuffer> ours;
  private long leftBytes;
  private int next;
  private long answeredNanos;
  private Stage stage = Stage.COMPARING;
  private SqlException failure =
      new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: what the transaction has read in the site has changed since,"
              + " and this statement needs PostgreSQL; run the transaction again");

  SnapshotCheck(RoutedSession client, long pinnedTs, PinnedRead newest, long patienceNanos) {
    deadlineNanos = client.routing.nowNanos() + patienceNanos;
    this.client = client;
    this.pinnedTs = pinnedTs;
    for (PinnedRead each = newest; each != null; each = each.earlier()) {
      reads.add(each);
    }
  }

  /** One group, whose replies are for {@link #take}. */
  void writeTo(ByteWriter out) {
    for (PinnedRead read : reads) {
      byte[] parse = FramedMessage.parse(NAME, read.sql(), read.types()).bytes();
      out.raw(
          new Note.Prepare(client.namespace.newId(), parse, Note.Prepare.Use.NAMED, 0)
              .message()
              .bytes());
      out.raw(bindOf(read.bind()).bytes());
      out.raw(FramedMessage.EXECUTE.bytes());
    }
    out.raw(new Note.Forget(NAME).message().bytes()).raw(FramedMessage.SYNC.bytes());
  }

  private static FramedMessage bindOf(@Nullable WaitingMessage original) {
    byte[] values = original == null ? NO_VALUES : original.message.bytes();
    int start = original == null ? 0 : original.valuesStart;
    return FramedMessage.of(
        'B',
        body -> FramedMessage.put(body.int8(0), NAME).raw(values, start, values.length - start));
  }

  void take(FramedMessage reply) {
    switch (reply.type()) {
      case 'D' -> takeRow(reply);
      case 'C' -> compare(reads.get(next++));
      case 'E' -> {
        // A cancel or a timeout is the client's own to hear of.
        failure = reply.field('C').startsWith("57") ? reply.asError() : failure;
        stage = Stage.FAILED;
      }
      case 'Z' -> {
        answeredNanos = client.routing.nowNanos();
        stage = doubtedTables.isEmpty() ? Stage.PASSED : Stage.AWAITING_LOG;
      }
      default -> {}
    }
  }

  private List<ByteBuffer> ours() {
    if (ours == null) {
      ours = reads.get(next).rows().get();
      leftBytes = ours.stream().mapToLong(ByteBuffer::remaining).sum();
    }
    return ours;
  }

  /** It keeps no more than the site's rows took. */
  private void takeRow(FramedMessage piece) {
    var _ = ours();
    leftBytes -= piece.bytes().length;
    if (leftBytes >= 0) {
      row.raw(piece.bytes());
      if (piece.isLast()) {
        theirs.add(ByteBuffer.wrap(row.toBytes()));
        row.clear();
      }
    }
  }

  private void compare(PinnedRead read) {
    List<ByteBuffer> expected = ours == null ? read.rows().get() : ours;
    boolean isSame =
        read.isOrdered()
            ? expected.equals(theirs)
            : expected.stream().sorted().toList().equals(theirs.stream().sorted().toList());
    if (!isSame || leftBytes < 0) {
      doubtedTables.addAll(read.tables());
    }
    ours = null;
    leftBytes = 0;
    theirs.clear();
    row.clear();
  }

  /** While it awaits the log, it has the session woken to ask again. */
  Stage stage() {
    if (stage != Stage.AWAITING_LOG) {
      return stage;
    }
    long waitedNanos = client.routing.nowNanos() - answeredNanos;
    LogSight sight = client.routing.backend.sight(0, waitedNanos);
    if (sight == null
        || client.routing.nowNanos() - deadlineNanos > 0
        || !sight.isUntouchedSince(doubtedTables, pinnedTs)) {
      stage = Stage.FAILED;
    } else if (sight.isFloorProved() && sight.closedTs() >= sight.floorTs()) {
      stage = Stage.PASSED;
    } else {
      client.wakeSoon();
    }
    return stage;
  }

  SqlException failure() {
    return failure;
  }
}
