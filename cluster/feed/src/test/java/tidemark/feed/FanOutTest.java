package tidemark.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.net.Peer;

class FanOutTest {
  @Test
  void theLogReachesEveryMemberOnceAndNoneSendsMoreThanSixCopies() {
    List<Peer> view = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      view.add(new Peer("ap-" + i, "ap", "host" + i / 15 + ":" + (7000 + i)));
    }
    List<Peer> reached = new ArrayList<>(List.of(view.getFirst()));
    int widest = 0;
    for (int next = 0; next < reached.size(); next++) {
      List<Peer> children = FanOut.children(view, reached.get(next));
      reached.addAll(children);
      widest = Math.max(widest, children.size());
    }
    assertEquals(150, reached.size());
    assertEquals(Set.copyOf(view), Set.copyOf(reached));
    assertEquals(6, widest);
  }
}
