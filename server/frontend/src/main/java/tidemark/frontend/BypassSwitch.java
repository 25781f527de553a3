package tidemark.frontend;

import java.io.IOException;
import java.net.InetSocketAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.frontend.clients.Bypass;
import tidemark.session.uplink.Uplink;

/**
 * Keeps the SQL port shut during a {@link Bypass}. A refused connection is the one thing after
 * which every driver tries its next host, and which every balancer notices. One thread calls it,
 * which it may block.
 */
final class BypassSwitch {
  private static final Logger LOG = LoggerFactory.getLogger(BypassSwitch.class);

  private final Frontend frontend;
  private final InetSocketAddress address;
  private final Bypass bypass;
  private final Uplink uplink;
  private boolean hasComplained;

  BypassSwitch(Frontend frontend, InetSocketAddress address, Bypass bypass, Uplink uplink) {
    this.frontend = frontend;
    this.address = address;
    this.bypass = bypass;
    this.uplink = uplink;
  }

  void look() {
    // The built-in database can be reached in no other way.
    bypass.onLook(uplink.isReachable() || uplink.mode() == Uplink.Mode.BUILT_IN, uplink.nowNanos());
    if (bypass.isOn() && frontend.isListeningSql()) {
      LOG.warn("No home node answers, so the SQL port is shut and idle connections are closed");
      frontend.shutSql();
    } else if (!bypass.isOn() && !frontend.isListeningSql()) {
      reopen();
    }
  }

  private void reopen() {
    try {
      frontend.listenSql(address);
      hasComplained = false;
      LOG.info("A home node answers, so the SQL port is open again");
    } catch (IOException e) {
      if (!hasComplained) {
        LOG.error("Will go on trying to open the SQL port: {}", e.getMessage());
      }
      hasComplained = true;
    }
  }
}
