package tidemark.cache.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteWriter;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.protocol.Branch;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

class NeighboursTest {
  private final World world = new World(1);

  @Test
  void aMessageThatIsTooLargeFailsOnlyItsRequest() {
    Consumer<ByteWriter> tooLarge = out -> out.raw(new byte[Network.MAX_MESSAGE_BYTES]);
    SimNode holder = world.start("eu-2", "eu");
    neighboursOf(holder).handle(Neighbours.Ask.ROWS, (_, reply) -> reply.succeed(tooLarge));
    Neighbours asker = neighboursOf(world.start("eu-1", "eu"));
    List<String> outcomes = new ArrayList<>();
    for (Consumer<ByteWriter> request : List.of(tooLarge, out -> out.int8(0))) {
      asker.ask(
          holder.self(),
          Neighbours.Ask.ROWS,
          request,
          Scheduler.SECONDS,
          _ -> "answered",
          Reply.of(outcomes::add, error -> outcomes.add(error.state())));
    }
    world.runFor(2 * Scheduler.SECONDS);
    assertEquals(List.of("54000", "54000"), outcomes);
  }

  private Neighbours neighboursOf(SimNode node) {
    return new Neighbours(
        node, node, new Placement(node, node.self()), Branch::none, () -> true, world.newRandom());
  }
}
