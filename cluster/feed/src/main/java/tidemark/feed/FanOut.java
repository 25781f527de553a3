package tidemark.feed;

import java.util.List;
import tidemark.net.Peer;

/** The tree along which a site passes the log, so that no node sends many copies. */
final class FanOut {
  private static final int WIDTH = 6;

  private FanOut() {}

  /** Those to which a member of the view passes the log. The view starts with the relay. */
  static List<Peer> children(List<Peer> view, Peer member) {
    int place = view.indexOf(member);
    int first = place < 0 ? view.size() : Math.min(WIDTH * place + 1, view.size());
    return List.copyOf(view.subList(first, Math.min(first + WIDTH, view.size())));
  }
}
