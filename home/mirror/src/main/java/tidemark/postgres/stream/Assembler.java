package tidemark.postgres.stream;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.Snapshot;

/**
 * Turns the messages of {@code pgoutput}, protocol 2, into commits.
 *
 * <p>A large transaction arrives in blocks while it is still running, between the small ones. If it
 * outruns the stream, or leaves too much to be done at its commit, its changes to that table are
 * shed: comparing the table afterwards holds up no other.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each message wraps a whole array.
public final class Assembler {
  /**
   * A bulk change of a table that is not large mostly ends within two seconds. One of a large table
   * may go on, and the server skips its rows no faster than it writes them, so a lag would stay.
   */
  private static final int YOUNG_WINDOWS = 13;

  private static final double PATIENCE_WHILE_YOUNG = 1.6;

  /** A repair compares every row, so a change of less than this share is sooner followed. */
  private static final double SHARE_WORTH_FOLLOWING = 0.02;

  /** The server sends these in under two seconds, for which all other tables may have to wait. */
  private static final long MOST_ROWS_WORTH_FOLLOWING = 400_000;

  private final StreamLimits limits;
  private final LongUnaryOperator tableRows;
  private final Consumer<Set<Long>> onShedding;
  private final Map<Long, ColumnLayout> layouts = new HashMap<>();
  private final Map<Integer, UnfinishedChanges> open = new HashMap<>();
  private final Queue<Preview> previews = new ConcurrentLinkedQueue<>();
  private final Backlog backlog = new Backlog();
  private final Floods floods = new Floods(this::rowsWorthFollowing);
  private final Surges surges = new Surges();
  private @Nullable UnfinishedChanges current;
  private boolean isInBlock;
  private long otherBytes;

  /** The listener is told, at each change, which tables the server had better not send. */
  public Assembler(
      StreamLimits limits, LongUnaryOperator tableRows, Consumer<Set<Long>> onShedding) {
    this.tableRows = tableRows;
    this.limits = limits;
    this.onShedding = onShedding;
  }

  /** Takes the next message, and gives the commit that it completes, if any. */
  public @Nullable StreamedCommit accept(ByteBuffer in) {
    byte kind = in.get();
    switch (kind) {
      case 'B' -> enter(in.getInt(in.position() + 2 * Long.BYTES), false);
      case 'S' -> enter(in.getInt(), true);
      case 'E' -> {
        Objects.requireNonNull(current).endBlock(previews::add);
        current = null;
      }
      case 'C' -> {
        return commit(Objects.requireNonNull(current).xid, in);
      }
      case 'c' -> {
        return commit(in.getInt(), in);
      }
      case 'A' -> abort(in.getInt(), in.getInt());
      case 'O', 'Y' -> {}
      default -> {
        UnfinishedChanges transaction = current;
        // A message that is not transactional stands by itself.
        if (transaction != null) {
          acceptInside(kind, transaction, isInBlock ? in.getInt() : transaction.xid, in);
        }
      }
    }
    return null;
  }

  /**
   * Takes the start of a message that is too long to be held. If it is a row, its table is shed.
   */
  void acceptCut(ByteBuffer start) {
    if ("IUD".indexOf(start.get()) >= 0) {
      start.position(start.position() + (isInBlock ? Integer.BYTES : 0));
      shed(Objects.requireNonNull(current), oid(start));
    }
  }

  /** Those that have been changed so far by the transaction whose block is being read. */
  Set<Long> tablesOfBlock() {
    return Objects.requireNonNull(current).layouts.keySet();
  }

  /** Any thread may call it. */
  @Nullable Preview pollPreview() {
    return previews.poll();
  }

  /** Any thread may call it. */
  void onServer(long position, Snapshot snapshot) {
    backlog.onServer(position, snapshot);
  }

  /** Follows each message. Gives up the tables whose changes leave the stream too far behind. */
  void onRead(long position, long nowNanos) {
    if (!backlog.onRead(position, nowNanos)) {
      return;
    }
    // Unpublishing makes the seal wait for a new heartbeat, which doubles a lag that has lasted.
    if (floods.endWindow(
        backlog.isPressed() && backlog.nanos() > limits.backlogNanos() / 2,
        backlog.serverBytesPerNano(),
        nowNanos)) {
      reportShedding();
    }
    Long surging =
        surges.endWindow(backlog.pace(limits.backlogNanos()), backlog.overload(), nowNanos);
    if (surging != null && floods.rest(surging, backlog.serverBytesPerNano(), nowNanos)) {
      reportShedding();
    }
    for (UnfinishedChanges transaction : open.values()) {
      transaction
          .endWindow()
          .forEach(
              (table, busyWindows) -> {
                boolean endsSoon = busyWindows < YOUNG_WINDOWS && tableRows.applyAsLong(table) == 0;
                double patience = endsSoon ? PATIENCE_WHILE_YOUNG : 1;
                if (backlog.nanos() > patience * limits.backlogNanos()
                    && backlog.isRunning(transaction.xid)
                    && transaction.rows(table) > rowsWorthFollowing(table)) {
                  shed(transaction, table);
                }
              });
    }
  }

  private long rowsWorthFollowing(long table) {
    return Math.min(
        MOST_ROWS_WORTH_FOLLOWING,
        (long) (SHARE_WORTH_FOLLOWING * (double) tableRows.applyAsLong(table)));
  }

  private void enter(int xid, boolean isBlock) {
    UnfinishedChanges transaction = open.computeIfAbsent(xid, UnfinishedChanges::new);
    current = transaction;
    isInBlock = isBlock;
    otherBytes = open.size() == 1 ? 0 : heldBytes() - transaction.bytes();
  }

  private void acceptInside(byte kind, UnfinishedChanges transaction, int subxid, ByteBuffer in) {
    Map<Long, ColumnLayout> known = isInBlock ? transaction.layouts : layouts;
    switch (kind) {
      case 'I', 'U', 'D' -> {
        ColumnLayout layout = Objects.requireNonNull(known.get(oid(in)));
        int rows = transaction.add(subxid, layout, in.array(), in.position());
        if (rows > limits.tableRows()) {
          shed(transaction, layout.table());
        }
        while (otherBytes + transaction.bytes() > limits.heldBytes()) {
          UnfinishedChanges largest =
              Collections.max(open.values(), Comparator.comparingLong(UnfinishedChanges::bytes));
          shed(largest, largest.largestTable());
          otherBytes = heldBytes() - transaction.bytes();
        }
      }
      case 'R' -> {
        ColumnLayout layout = layout(in);
        known.put(layout.table(), layout);
      }
      case 'T' -> {
        int count = in.getInt();
        in.get();
        for (int i = 0; i < count; i++) {
          transaction.add(subxid, Objects.requireNonNull(known.get(oid(in))), Change.TRUNCATION, 0);
        }
      }
      case 'M' -> {
        in.position(in.position() + 1 + Long.BYTES);
        if (string(in).equals(StreamedCommit.HEARTBEAT) && in.getInt() == Long.BYTES) {
          transaction.mark = in.getLong();
        }
      }
      default -> throw new IllegalStateException("an unknown kind of message: " + (char) kind);
    }
  }

  private StreamedCommit commit(int xid, ByteBuffer in) {
    UnfinishedChanges transaction = finish(xid);
    layouts.putAll(transaction.layouts);
    in.get();
    transaction.forEachTable((table, rows) -> onCommitted(table, rows, transaction.weight(table)));
    StreamedCommit commit = transaction.commit(in.getLong(), in.getLong(), in.getLong());
    backlog.onCommit(commit.anchor().micros());
    return commit;
  }

  private void onCommitted(long table, int rows, int weight) {
    if (rows >= Floods.BATCH_ROWS) {
      floods.onBatch(table, rows, weight);
    } else {
      surges.onRows(table, weight);
    }
  }

  private void abort(int xid, int subxid) {
    UnfinishedChanges transaction = open.get(xid);
    if (transaction != null && xid == subxid) {
      finish(xid).voidPreview();
    } else if (transaction != null) {
      transaction.rollBack(subxid);
    }
  }

  private UnfinishedChanges finish(int xid) {
    UnfinishedChanges transaction = Objects.requireNonNull(open.remove(xid));
    current = null;
    if (!transaction.shed().isEmpty()) {
      reportShedding();
    }
    return transaction;
  }

  private void shed(UnfinishedChanges transaction, long table) {
    transaction.shed(table);
    reportShedding();
  }

  private void reportShedding() {
    Set<Long> tables = new HashSet<>(floods.resting());
    open.values().forEach(each -> tables.addAll(each.shed()));
    onShedding.accept(tables);
  }

  private long heldBytes() {
    return open.values().stream().mapToLong(UnfinishedChanges::bytes).sum();
  }

  private static ColumnLayout layout(ByteBuffer in) {
    long table = oid(in);
    string(in);
    string(in);
    boolean isFull = in.get() == 'f';
    List<String> names = new ArrayList<>();
    List<Long> types = new ArrayList<>();
    Set<Integer> identity = new HashSet<>();
    for (int i = 0, count = in.getShort(); i < count; i++) {
      if ((in.get() & 1) != 0) {
        identity.add(i);
      }
      names.add(string(in));
      types.add(oid(in));
      in.getInt();
    }
    return new ColumnLayout(table, names, types, isFull ? null : identity);
  }

  private static long oid(ByteBuffer in) {
    return Integer.toUnsignedLong(in.getInt());
  }

  private static String string(ByteBuffer in) {
    int start = in.position();
    while (in.get() != 0) {
      // It ends with a zero.
    }
    return new String(in.array(), start, in.position() - start - 1, StandardCharsets.UTF_8);
  }
}
