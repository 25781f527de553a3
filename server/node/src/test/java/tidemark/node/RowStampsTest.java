package tidemark.node;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.log.BulkChange;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.log.SchemaChange;
import tidemark.log.Touch;
import tidemark.passthrough.wire.SavedRows;

class RowStampsTest {
  private static final UUID EPOCH = new UUID(1, 1);
  private static final UUID OTHER_EPOCH = new UUID(2, 2);
  private static final int TABLE = 7;
  private static final byte[] KEY = {1};
  private static final byte[] OTHER_KEY = {2};

  private final RowStamps stamps = new RowStamps();

  @BeforeEach
  void start() {
    stamps.onFrame(Frame.of(0, 10, List.of()), EPOCH);
  }

  static List<LogRecord> changesToTheRow() {
    return List.of(
        change(TABLE, KEY, KEY, 1),
        change(TABLE, KEY, null, 1),
        change(TABLE, null, KEY, 1),
        change(TABLE, OTHER_KEY, OTHER_KEY, RowStamps.MAX_UNREAD_BYTES),
        new BulkChange(11, 1, List.of(), List.of(), null),
        new SchemaChange(11, new byte[0]),
        new Touch(11, Touch.CATALOG));
  }

  @ParameterizedTest
  @MethodSource("changesToTheRow")
  void whatMayHaveChangedARowCountsUntilTheEndOfItsFrame(LogRecord record) {
    stamps.onFrame(Frame.of(10, 20, List.of(record)), EPOCH);

    assertTrue(mayHaveChanged(EPOCH, 19));
    assertFalse(mayHaveChanged(EPOCH, 20));
  }

  @Test
  void otherRowsAndTablesDoNotCount() {
    List<RowChange> others =
        List.of(change(TABLE, OTHER_KEY, OTHER_KEY, 1), change(TABLE + 1, KEY, KEY, 1));
    stamps.onFrame(Frame.of(10, 20, others), EPOCH);

    assertFalse(mayHaveChanged(EPOCH, 10));
  }

  @Test
  void nothingIsKnownAcrossAGap() {
    stamps.onFrame(Frame.of(15, 20, List.of()), EPOCH);

    assertTrue(mayHaveChanged(EPOCH, 10));
  }

  @Test
  void nothingIsKnownAcrossABreak() {
    stamps.onBreak();
    assertTrue(mayHaveChanged(EPOCH, 10));

    stamps.onFrame(Frame.of(10, 20, List.of()), EPOCH);
    assertTrue(mayHaveChanged(EPOCH, 10));
  }

  @Test
  void nothingIsKnownOfAnotherEpoch() {
    assertTrue(mayHaveChanged(OTHER_EPOCH, 10));

    stamps.onFrame(Frame.of(10, 20, List.of()), OTHER_EPOCH);
    assertTrue(mayHaveChanged(OTHER_EPOCH, 10));
    assertTrue(mayHaveChanged(EPOCH, 20));
    assertFalse(mayHaveChanged(OTHER_EPOCH, 20));
  }

  private boolean mayHaveChanged(UUID epoch, long afterTs) {
    return stamps.mayHaveChanged(new SavedRows(epoch, afterTs, TABLE, List.of(KEY)));
  }

  private static RowChange change(
      int table, byte @Nullable [] oldKey, byte @Nullable [] newKey, int rowBytes) {
    var keys = new RowChange.IndexKeys(table, oldKey, newKey);
    return new RowChange(11, 0, 1, List.of(keys), null, new byte[rowBytes]);
  }
}
