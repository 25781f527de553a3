package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.time.Duration;
import tidemark.postgres.accord.Claim;
import tidemark.postgres.accord.Offsets;
import tidemark.postgres.connect.Machine;
import tidemark.postgres.seal.Sealer;

/**
 * The offset of all of one stream's seals. It is agreed before their heartbeats are sent, so they
 * cover every write whose token has a lower one.
 */
record AgreedOffset(Offsets offsets, Claim claim) implements Sealer.Offset {

  private static final Duration PATIENCE = Duration.ofSeconds(4);
  private static final Duration PAUSE = Duration.ofMillis(10);

  static AgreedOffset await(Offsets offsets, Machine machine, String server, long position)
      throws SQLException, InterruptedException {
    for (long tries = PATIENCE.dividedBy(PAUSE); tries > 0; tries--) {
      offsets.propose(server, position);
      long offset = offsets.agreed(server);
      if (offset != 0 && offsets.maySeal()) {
        return new AgreedOffset(offsets, new Claim(server, offset));
      }
      machine.sleep(PAUSE);
    }
    throw new SQLException("the home nodes have yet to agree on this server's timestamps");
  }

  @Override
  public long beyond(long position, long closedTs) throws SQLException {
    offsets.outdo(claim.server(), position, closedTs);
    if (!offsets.latest().equals(claim)) {
      throw new SQLException("the home nodes have moved on to later timestamps");
    }
    if (!offsets.maySeal()) {
      throw new SQLException("this home node cannot show its timestamps to other clusters");
    }
    return claim.offset();
  }
}
