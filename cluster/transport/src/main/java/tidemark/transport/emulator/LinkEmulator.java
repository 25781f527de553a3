package tidemark.transport.emulator;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Stands in for the long links between sites on one machine: a UDP proxy that needs no root. */
public final class LinkEmulator implements AutoCloseable {
  private final List<EmulatedLink> links = new CopyOnWriteArrayList<>();

  /** The link between home and one far site. It has a thread of its own. */
  public EmulatedLink addLink(String site, LinkConditions conditions) {
    EmulatedLink link = new EmulatedLink(site, conditions);
    links.add(link);
    return link;
  }

  @Override
  public void close() {
    links.forEach(EmulatedLink::close);
  }
}
