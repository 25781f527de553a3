package tidemark.session.passage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Splitter;
import tidemark.session.wire.Output;

/** What a client gets of a group that is lost. Each reply is shown by its type. */
class ReplyBufferTest {
  private final Output client = new Output(256);
  private int bytesAtLastRaise = -1;
  private final ReplyBuffer buffer =
      new ReplyBuffer(new Awaited<String>(_ -> {}), () -> bytesAtLastRaise = client.size());

  private void reply(char type, String text) {
    buffer.add(FramedMessage.of(type, out -> FramedMessage.put(out, text)));
    var _ = buffer.sendDue(false, client);
  }

  private String received() {
    Splitter replies = new Splitter("", Integer.MAX_VALUE);
    replies.add(client.since(0));
    StringBuilder types = new StringBuilder();
    for (FramedMessage reply; (reply = replies.next()) != null; ) {
      types.append(reply.type());
    }
    return types.toString();
  }

  private String receivedAfterLoss() {
    buffer.dropResults();
    buffer.output().error(new SqlException("08007", "lost"));
    var _ = buffer.sendDue(true, client);
    return received();
  }

  @Test
  void aLostWriteGetsItsErrorInThePlaceOfItsRowsAndTag() {
    reply('1', "");
    buffer.keep();
    List.of('2', 'D').forEach(type -> reply(type, ""));
    reply('C', "INSERT 0 1");

    assertEquals("", received());
    assertEquals("1E", receivedAfterLoss());
  }

  @Test
  void aLabelOutlastsTheLossOfTheRowsBehindIt() {
    buffer.output().parameterStatus("tidemark.token", "7");
    reply('D', "");

    assertEquals("SE", receivedAfterLoss());
  }

  @Test
  void theTagOfACommitLeavesAtOnceButAfterTheFloorHasRisen() {
    reply('C', "INSERT 0 1");
    reply('C', "COMMIT");
    assertEquals("CC", received());
    assertEquals(0, bytesAtLastRaise);

    reply('C', "INSERT 0 1");
    assertEquals("CCE", receivedAfterLoss());
  }

  @Test
  void aLongResultLeavesInBlocksAndItsEndIsKeptBack() {
    for (int row = 0; row < 7; row++) {
      reply('D', "x".repeat(3000));
    }
    reply('C', "INSERT 0 7");

    assertEquals("DDDDD", received());
    assertEquals("DDDDDE", receivedAfterLoss());
  }
}
