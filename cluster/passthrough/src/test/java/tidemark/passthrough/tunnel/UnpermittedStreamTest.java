package tidemark.passthrough.tunnel;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import tidemark.net.Network.Lane;

class UnpermittedStreamTest {
  @Test
  void homeDoesNotVouchForAStatementThatItMayNotStart() {
    Holding home = new Holding();
    Stream stream = new Stream(1, 1, home, new LongTransfers(), _ -> home);
    stream.renew(new Permit(1, 0, new Permit.Terms(500, 4_000)));
    assertTrue(stream.onOverdue(), "it has stalled");

    stream.renew(new Permit(2, home.nowNanos(), new Permit.Terms(500, 4_000)));
    assertFalse(stream.onOverdue());
  }

  private static final class Holding implements Stream.Carrier, Stream.Listener {
    @Override
    public boolean hasYetToStart() {
      return true;
    }

    @Override
    public long nowNanos() {
      return 2_000_000_000;
    }

    @Override
    public BooleanSupplier send(TunnelMessage frame, Lane lane) {
      return () -> false;
    }

    @Override
    public void onClose(Stream stream) {}

    @Override
    public void onBytes(byte[] bytes) {}

    @Override
    public void onConsumed(long totalBytes) {}

    @Override
    public void onEnd() {}
  }
}
