package tidemark.builtin.database.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.statemachine.TransactionContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.store.files.DataDirectory;

class RaftMachineTest {
  /** Ratis spins for ever on an exception that comes while it closes. */
  @Test
  void anEntryThatCannotBeAppliedStopsTheMachineWithoutAnException(@TempDir Path root) {
    var members = List.of(new StoreSettings.Member("db-1", "127.0.0.1:1"));
    var settings =
        new StoreSettings(root, "db-1", members, InetAddress.getLoopbackAddress(), null, 1 << 20);
    var unopened = new RaftMachine(new DataDirectory(root), settings, null, null, _ -> false);
    long before = unopened.appliedIndex();

    apply(unopened, 1);
    Throwable first = unopened.failure();
    apply(unopened, 2);

    assertNotNull(first);
    assertSame(first, unopened.failure(), "it tried the entry after the one that failed");
    assertEquals(before, unopened.appliedIndex());
  }

  private static void apply(RaftMachine machine, long index) {
    TransactionContext transaction =
        TransactionContext.newBuilder()
            .setStateMachine(machine)
            .setServerRole(RaftPeerRole.FOLLOWER)
            .setLogEntry(
                LogEntryProto.newBuilder()
                    .setTerm(1)
                    .setIndex(index)
                    .setStateMachineLogEntry(StateMachineLogEntryProto.getDefaultInstance())
                    .build())
            .build();
    machine.applyTransaction(transaction).join();
  }
}
