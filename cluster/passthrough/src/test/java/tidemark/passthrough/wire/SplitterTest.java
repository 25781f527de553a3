package tidemark.passthrough.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteWriter;

class SplitterTest {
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
