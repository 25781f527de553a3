package tidemark.sql.exec;

import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.DifferingZones;
import tidemark.core.Jsonb;
import tidemark.core.KeyRange;
import tidemark.core.Rows;
import tidemark.core.SqlState;
import tidemark.core.TimeZones;
import tidemark.sql.Call;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.RowSource;
import tidemark.sql.Scanned;
import tidemark.sql.SessionFunctions;

/**
 * The state of one execution of a plan. Every column of every relation in the statement has a slot,
 * which holds its value in the current row, so rows pass between operators without being copied.
 */
public final class Run {
  private static final int ROWS_PER_CHECKPOINT = 4096;
  private static final int ROWS_PER_PULSE = 32;
  private static final int BYTES_PER_COMPARISON = 2;
  private static final int BYTES_PER_REPORT = 256 << 10;

  /** Going through so much of a value counts as visiting a row. */
  private static final int BYTES_PER_ROW = 64;

  static final int BYTES_PER_CHECKPOINT = BYTES_PER_ROW * ROWS_PER_CHECKPOINT;

  /** For what reads no table: defaults, filters and rewrites. */
  public static final RowSource NO_ROWS =
      (range, descending) -> {
        throw new IllegalStateException("this expression cannot read a table");
      };

  final Call call;
  final DifferingZones zones;
  final boolean readsNewerForms;
  final @Nullable Object[] arguments;
  public final @Nullable Object[] slots;
  public final RowSource source;

  /** For building one key at a time. */
  final ByteWriter key = new ByteWriter(32);

  /** For a {@code Ranker}: the key of the current driving row, and how many there have been. */
  public byte @Nullable [] drivingKey;

  public int drivingRows;

  private final List<Scanned> scanned;
  private final int[] rangeCounts;
  private final boolean usesTimeZone;
  private int @Nullable [] overflowPositions;
  private @Nullable SessionFunctions session;
  private @Nullable ZoneId zone;
  private long workingBytes;
  private long reportedBytes;
  private long recordedBytes;
  private long rowsVisited;
  private long spentBytes;
  private long watchedRows = Long.MAX_VALUE;
  private LongUnaryOperator watcher = LongUnaryOperator.identity();
  private @Nullable LargeValues largeValues;

  public Run(Program program, Call call, RowSource source, List<Scanned> scanned) {
    this.call = call;
    zones = program.zones();
    usesTimeZone = program.usesTimeZone();
    readsNewerForms = program.readsNewerForms();
    this.source = source;
    this.scanned = scanned;
    slots = new Object[program.slotCount()];
    rangeCounts = new int[program.scans().size()];
    arguments = Rows.decode(call.arguments());
    if (arguments.length != program.parameterTypes().size()) {
      throw Errors.of(
          SqlState.PROTOCOL_VIOLATION,
          "the statement takes %d parameters, but was given %d",
          program.parameterTypes().size(),
          arguments.length);
    }
    for (int i = 0; i < program.constants().length && !NO_ROWS.equals(source); i++) {
      program.constants()[i].eval(this);
    }
  }

  /** A run that reads no table. */
  public Run(Program program, Call call) {
    this(program, call, NO_ROWS, List.of());
  }

  public ZoneId zone() {
    if (zone == null) {
      if (usesTimeZone) {
        // The node that has sent the call may have another edition of the zones.
        zones.requireNoneIn(call.timeZone());
      }
      zones.follow();
      zone = TimeZones.parse(call.timeZone());
    }
    return zone;
  }

  public Workspace workspace() {
    return (Workspace) source;
  }

  public void useSession(SessionFunctions functions) {
    session = functions;
  }

  SessionFunctions session() {
    if (session == null) {
      throw Errors.unsupported("a session function outside a client's session");
    }
    return session;
  }

  /** Once it has visited about so many rows it tells the watcher, which says when to tell next. */
  public void watch(long rows, LongUnaryOperator given) {
    watchedRows = rows;
    watcher = given;
  }

  /** Counts a row against the limit on work, and lets the source end a long statement. */
  void visitRow() {
    if (++rowsVisited % ROWS_PER_PULSE != 0) {
      return;
    }
    source.pulse();
    if (rowsVisited >= watchedRows) {
      watchedRows = watcher.applyAsLong(rowsVisited);
    }
    if (rowsVisited % ROWS_PER_CHECKPOINT == 0) {
      source.checkpoint();
      if (rowsVisited > Limits.ROWS_VISITED) {
        throw Errors.limit("statement visits more than " + Limits.ROWS_VISITED + " rows");
      }
    }
  }

  /** Counts work on so many bytes of values, which within one row may be without end. */
  public void spend(long bytes) {
    long before = spentBytes;
    spentBytes += bytes;
    for (long n = before / BYTES_PER_CHECKPOINT; n < spentBytes / BYTES_PER_CHECKPOINT; n++) {
      source.checkpoint();
    }
    long bytesPerPulse = BYTES_PER_ROW * ROWS_PER_PULSE;
    if (before / bytesPerPulse != spentBytes / bytesPerPulse) {
      source.pulse();
    }
  }

  /** Lets the source stop an expression before it starts on operands of this weight. */
  void beginOn(Expr maker, long bytes) {
    if (bytes >= LargeValues.LEAST_BYTES) {
      if (largeValues == null) {
        largeValues = new LargeValues(memory());
      }
      largeValues.set(maker, bytes);
      spend(bytes);
    }
  }

  /** Counts and gives back the value that an expression has made of its operands. */
  @Nullable Object made(Expr maker, @Nullable Object value) {
    long bytes = LargeValues.weigh(value);
    if (largeValues != null) {
      largeValues.dropOperandsOf(maker);
      largeValues.set(maker, 0);
    }
    beginOn(maker, bytes);
    return value;
  }

  /** An order in which a long sort can be stopped. */
  <T> Comparator<T> counting(Comparator<T> order) {
    return (a, b) -> {
      spend(BYTES_PER_COMPARISON);
      return order.compare(a, b);
    };
  }

  /**
   * Notes a range before it is read, so that an error too has its cause on record.
   *
   * @return its position for {@link #narrow}, or -1 if it was merged into a wider one
   */
  public int record(int scan, KeyRange range) {
    int count = rangeCounts[scan];
    spend(range.keyBytes() > BYTES_PER_ROW ? range.keyBytes() : 0);
    if (count < Limits.RANGES_PER_SCAN && recordedBytes < Limits.RANGE_BYTES) {
      rangeCounts[scan]++;
      recordedBytes += range.keyBytes();
      scanned.add(new Scanned(scan, range, drivingKey));
      return scanned.size() - 1;
    }
    if (overflowPositions == null) {
      overflowPositions = new int[rangeCounts.length];
    }
    int position = overflowPositions[scan];
    if (position == 0) {
      overflowPositions[scan] = scanned.size();
      scanned.add(new Scanned(scan, range));
    } else {
      scanned.set(position, new Scanned(scan, hull(scanned.get(position).range(), range)));
    }
    return -1;
  }

  /** Replaces a recorded range by the part of it that was read. */
  void narrow(int position, KeyRange read) {
    if (position >= 0) {
      scanned.set(position, new Scanned(scanned.get(position).scan(), read));
    }
  }

  public long rowsVisited() {
    return rowsVisited;
  }

  public Memory memory() {
    return memory(Limits.WORKING_BYTES);
  }

  Memory memory(long maxBytes) {
    return new Memory(maxBytes);
  }

  /** What an operator keeps in a slot from one of its calls to the next. */
  <T> T state(int slot, Class<T> type, Supplier<T> initial) {
    if (slots[slot] == null) {
      slots[slot] = initial.get();
    }
    return type.cast(Objects.requireNonNull(slots[slot]));
  }

  private static KeyRange hull(KeyRange a, KeyRange b) {
    return new KeyRange(
        a.indexId(),
        Arrays.compareUnsigned(a.low(), b.low()) <= 0 ? a.low() : b.low(),
        Arrays.compareUnsigned(a.high(), b.high()) >= 0 ? a.high() : b.high());
  }

  /** One operator's share of the statement's working memory, by estimate. */
  public final class Memory {
    private static final int ROW_BYTES = 64;
    private static final long VALUE_BYTES = 32;

    private final long maxBytes;
    private long heldBytes;

    private Memory(long maxBytes) {
      this.maxBytes = maxBytes;
    }

    public void hold(@Nullable Object[] values) {
      hold(sizeOf(values));
    }

    void hold(long bytes) {
      heldBytes += bytes;
      workingBytes += bytes;
      if (Math.abs(workingBytes - reportedBytes) >= BYTES_PER_REPORT) {
        reportedBytes = workingBytes;
        source.onWorkingBytes(workingBytes);
      }
      if (workingBytes > Limits.WORKING_BYTES || heldBytes > maxBytes) {
        throw Errors.limit(
            "statement needs more than %d MB to sort, group or join"
                .formatted(Limits.WORKING_BYTES >> 20));
      }
    }

    void drop(@Nullable Object[] values) {
      hold(-sizeOf(values));
    }

    void release() {
      hold(-heldBytes);
    }

    static long sizeOf(@Nullable Object[] values) {
      long bytes = ROW_BYTES;
      for (Object value : values) {
        bytes += sizeOfValue(value);
      }
      return bytes;
    }

    static long sizeOfValue(@Nullable Object value) {
      if (value instanceof String text) {
        return VALUE_BYTES + text.length();
      }
      if (value instanceof Jsonb json) {
        return VALUE_BYTES + json.text().length();
      }
      if (value instanceof BigDecimal numeric) {
        return VALUE_BYTES + numeric.precision();
      }
      return value instanceof List<?> list ? sizeOf(list.toArray()) : VALUE_BYTES;
    }
  }
}
