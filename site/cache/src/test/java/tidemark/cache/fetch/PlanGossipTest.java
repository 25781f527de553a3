package tidemark.cache.fetch;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.cache.fetch.PlanGossip.Rumour;
import tidemark.origin.Layout;

class PlanGossipTest {
  @Test
  void aReplyTellsOfEveryIndexButHasOnlyTheLayoutsThatFit() {
    List<Rumour> all = List.of(rumour(1, 50_000), rumour(2, 3_000), rumour(3, 3_000), rumour(4, 1));
    assertEquals(
        List.of("1 false", "2 true", "3 false", "4 true"),
        PlanGossip.fitted(all).stream()
            .map(each -> each.indexId() + " " + (each.layout() != null))
            .toList());
  }

  private static Rumour rumour(int indexId, int splits) {
    return new Rumour(
        indexId, 1, 1, new Layout(indexId, 0, Collections.nCopies(splits, new byte[1_000]), false));
  }
}
