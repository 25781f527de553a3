package tidemark.transport.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ThreadPlacementTest {
  private static final BitSet ALLOWED = BitSet.valueOf(new long[] {0b1011_0000});

  @Test
  void givesEachLoopOneOfTheAllowedCoresOnlyIfThereAreAsMany() {
    assertThat(ThreadPlacement.coresFor("sql-4-1", 3, ALLOWED).stream()).containsExactly(4);
    assertThat(ThreadPlacement.coresFor("sql-4-3", 3, ALLOWED).stream()).containsExactly(7);
    assertThat(ThreadPlacement.coresFor("sql-4-1", 2, ALLOWED)).isEqualTo(ALLOWED);
    assertThat(ThreadPlacement.coresFor("query-5-1", 3, ALLOWED)).isEqualTo(ALLOWED);
  }

  @Test
  void theKernelTakesAThreadsCoreAndPriorityAndLoweringTwiceAddsNothing() throws Exception {
    assumeTrue(SystemCall.AVAILABLE);
    BitSet one = new BitSet();
    one.set(LinuxThread.FIRST.cores().nextSetBit(0));
    FutureTask<BitSet> placed =
        new FutureTask<>(
            () -> {
              int before = nice();
              LinuxThread.CALLER.lowerBy(3);
              LinuxThread.CALLER.lowerBy(3);
              LinuxThread.CALLER.lowerBy(0);
              assertThat(nice()).isEqualTo(Math.min(19, before + 3));
              LinuxThread.CALLER.keepTo(one);
              return LinuxThread.CALLER.cores();
            });
    new Thread(placed, "placed").start();
    assertThat(placed.get()).isEqualTo(one);
  }

  private static int nice() throws Exception {
    return Integer.parseInt(Files.readString(Path.of("/proc/thread-self/stat")).split(" ", -1)[18]);
  }
}
