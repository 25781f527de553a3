package tidemark.bench.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.bench.model.Answer;
import tidemark.bench.model.Checker;
import tidemark.bench.model.Commit;
import tidemark.bench.model.Ledger;
import tidemark.bench.model.Model;
import tidemark.bench.model.Progress;
import tidemark.bench.model.Read;
import tidemark.bench.model.TextRows;
import tidemark.bench.workload.Fernway;

class PeersTest {
  private final Fernway fernway = new Fernway(0.0002, 1);

  @Test
  void aWriteMadeByOneGeneratorDecidesAnswersAtAnother() throws Exception {
    List<InetSocketAddress> addresses = List.of(freeAddress(), freeAddress());
    Read read = fernway.availability(3, 10, 1);
    byte[] loaded = new Model(fernway.cells()).answer(read, 0, new TextRows());
    var checker = new Checker(new Model(fernway.cells()), new Ledger(), 1, 2);
    checker.submit(
        new ArrayList<>(
            List.of(
                new Answer(read, loaded, 99, 0, 0, "eu-1", "node"),
                new Answer(read, loaded, 100, 0, 0, "eu-1", "node"))));

    try (var writer = new Peers(addresses, 0, fernway, checker, _ -> {});
        var _ = new Peers(addresses, 1, fernway, checker, _ -> {})) {
      writer.connect(Instant.now());
      writer.publish(
          new Progress(List.of(new Commit(100, false, fernway.setPrice(3, 10, 1))), 100, 100));
      Instant deadline = Instant.now().plusSeconds(30);
      while (checker.answersWaiting() > 0 && Instant.now().isBefore(deadline)) {
        Thread.sleep(10);
        checker.advance();
      }
      assertEquals(1, checker.verdict().right());
      assertEquals(1, checker.verdict().wrong());
      writer.finish();
    }
  }

  private static InetSocketAddress freeAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return (InetSocketAddress) socket.getLocalSocketAddress();
    }
  }
}
