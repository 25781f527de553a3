package tidemark.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.net.PendingRequest;
import tidemark.net.PendingRequests;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

class PendingRequestsTest {
  private final World world = new World(1);
  private final SimNode node = world.start("eu-1", "eu");
  private final List<String> outcomes = new ArrayList<>();
  private final PendingRequests<PendingRequest<String>> pending =
      new PendingRequests<>(node, new Random(1), _ -> new SqlException("57014", "late"), () -> {});

  private PendingRequest<String> add() {
    PendingRequest<String> request =
        new PendingRequest<>(
            ByteReader::string, Reply.of(outcomes::add, error -> outcomes.add(error.getMessage())));
    pending.add(request, node.nowNanos() + Scheduler.SECONDS);
    pending.charge(request, 100);
    return request;
  }

  @Test
  void aRequestEndsOnceAndGivesBackItsBytes() {
    PendingRequest<String> answered = add();
    PendingRequest<String> ignored = add();
    pending.succeed(answered, new ByteReader(new ByteWriter().string("rows").toBytes()));
    assertEquals(100, pending.bytes());
    world.runFor(2 * Scheduler.SECONDS);
    pending.fail(answered, new SqlException("57014", "again"));
    pending.fail(ignored, new SqlException("57014", "again"));
    assertEquals(List.of("rows", "late"), outcomes);
    assertEquals(0, pending.bytes());
  }

  @Test
  void aMalformedAnswerLeavesTheRequestWaiting() {
    PendingRequest<String> request = add();
    assertThrows(SqlException.class, () -> pending.succeed(request, new ByteReader(new byte[0])));
    assertSame(request, pending.get(request.id()));
  }
}
