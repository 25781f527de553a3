package tidemark.passthrough.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;

class SplitterTest {
  @Test
  void aVeryLongErrorIsCutAndNeverHeldWhole() {
    byte[] error =
        FramedMessage.error("ERROR", new SqlException("22P02", "€".repeat(3 << 20))).bytes();
    Splitter splitter = new Splitter("", Integer.MAX_VALUE).cuttingLongReports();
    List<FramedMessage> got = new ArrayList<>();
    for (int at = 0; at < error.length; at += 50_000) {
      splitter.add(Arrays.copyOfRange(error, at, Math.min(error.length, at + 50_000)));
      Optional.ofNullable(splitter.next()).ifPresent(got::add);
      assertTrue(splitter.queuedBytes() < 2 << 20);
    }
    splitter.add(FramedMessage.SYNC.bytes());

    assertEquals(List.of("22P02"), got.stream().map(each -> each.field('C')).toList());
    assertEquals("", got.getFirst().field('M').replace("€", ""));
    assertEquals('S', splitter.next().type());
  }

  @Test
  void theFirstPieceOfALongBindHasItsNamesWhereverItsBytesAreCut() {
    byte[] bind =
        FramedMessage.of(
                'B',
                out ->
                    FramedMessage.put(FramedMessage.put(out, "portal"), "name")
                        .raw(new byte[40_000]))
            .bytes();
    for (int cut = 1; cut < 40; cut++) {
      Splitter splitter = new Splitter("B", 1 << 20);
      ByteWriter whole = new ByteWriter();
      for (byte[] part :
          new byte[][] {Arrays.copyOf(bind, cut), Arrays.copyOfRange(bind, cut, bind.length)}) {
        splitter.add(part);
        for (FramedMessage piece; (piece = splitter.next()) != null; ) {
          if (piece.isFirst()) {
            ByteBuffer body = piece.body();
            assertEquals(
                "portal name", FramedMessage.string(body) + " " + FramedMessage.string(body));
          }
          whole.raw(piece.bytes());
        }
      }
      assertArrayEquals(bind, whole.toBytes());
    }
  }
}
