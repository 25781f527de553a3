package tidemark.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.net.Peer;

class FanOutTest {
  @Test
  void theLogReachesEveryMemberOnceAndEntersEachMachineOnce() {
    List<Peer> view = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      view.add(new Peer("ap-" + i, "ap", "host" + i / 15 + ":" + (7000 + i)));
    }
    List<Peer> reached = new ArrayList<>(List.of(view.getFirst()));
    int crossings = 0;
    for (int next = 0; next < reached.size(); next++) {
      Peer parent = reached.get(next);
      for (Peer child : FanOut.children(view, parent)) {
        reached.add(child);
        crossings += view.indexOf(child) / 15 == view.indexOf(parent) / 15 ? 0 : 1;
      }
    }
    assertEquals(150, reached.size());
    assertEquals(Set.copyOf(view), Set.copyOf(reached));
    assertEquals(9, crossings);
  }
}
