package tidemark.log;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.log.RowChange.IndexKeys;

class FrameTest {
  private static final byte[] KEY = {1};
  private static final byte[] ROW = {2, 3};
  private static final RowChange UPDATE =
      new RowChange(40, 5, 1, List.of(new IndexKeys(1, KEY, KEY)), ROW, ROW).withFirstTs(47);

  private final List<LogRecord> records =
      List.of(
          new RowChange(10, 0, -1, List.of(new IndexKeys(1, null, KEY)), null, ROW),
          new Touch(20, 1),
          new RowChange(
                  30,
                  63,
                  1,
                  List.of(new IndexKeys(1, KEY, KEY), new IndexKeys(200, KEY, ROW)),
                  ROW,
                  new byte[300])
              .withFirstTs(35),
          UPDATE.withOnly(new RowPatch(1, ROW, ROW)),
          new Clock(50, 7));
  private final Frame frame = Frame.of(0, 59, records);

  @Test
  void aCutKeepsWholeRecordsAndClosesAllUpToTheNext() {
    for (int kept = 0; kept <= records.size(); kept++) {
      Frame part = frame.through(10L * kept);
      assertArrayEquals(frame.with(records.subList(0, kept)).encoded(), part.encoded());
      assertEquals(10L * kept + 9, part.closedTs());
    }
  }

  @Test
  void summariesAndPatchesNameTheFirstCommitToo() {
    for (Frame each : List.of(frame, frame.withholding(-1))) {
      assertEquals(List.of(10L, 35L, 47L), firstTimestamps(each));
    }
  }

  @Test
  void aRecordOfAnEarlierReleaseHasItsOwnTimestampForItsFirstCommit() {
    byte[] stored = HexFormat.of().parseHex("000000000000000a" + "00000103000201" + "00030203");
    assertEquals(List.of(10L), firstTimestamps(new Frame(0, 19, 0, stored)));
  }

  private static List<Long> firstTimestamps(Frame frame) {
    return frame.records().stream()
        .filter(RowChange.class::isInstance)
        .map(record -> ((RowChange) record).firstTs())
        .toList();
  }

  @Test
  void aFrameKnowsItsLongestRecord() {
    assertEquals(frame.with(records.subList(2, 3)).encoded().length, frame.longestRecordBytes());
  }
}
