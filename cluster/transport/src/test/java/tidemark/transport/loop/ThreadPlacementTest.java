package tidemark.transport.loop;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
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
    assertEquals("{4}", ThreadPlacement.coresFor("sql-4-1", 3, ALLOWED).toString());
    assertEquals("{7}", ThreadPlacement.coresFor("sql-4-3", 3, ALLOWED).toString());
    assertEquals(ALLOWED, ThreadPlacement.coresFor("sql-4-1", 2, ALLOWED));
    assertEquals(ALLOWED, ThreadPlacement.coresFor("query-5-1", 3, ALLOWED));
  }

  @Test
  void aCourierTakesTheCoreFromALoopAndALoopFromLongWork() {
    long loopNanos = ThreadPlacement.turnNanosFor("sql-4-1");
    assertTrue(ThreadPlacement.turnNanosFor("quic-eu-1-3-1") < loopNanos);
    assertTrue(ThreadPlacement.turnNanosFor("uplink-6-1") < loopNanos);
    assertTrue(loopNanos < ThreadPlacement.turnNanosFor("C2 CompilerThre"));
    assertTrue(loopNanos < ThreadPlacement.turnNanosFor("ZWorkerYoung#0"));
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
              LinuxThread.CALLER.lowerBy(3, 200_000);
              LinuxThread.CALLER.lowerBy(3, 200_000);
              LinuxThread.CALLER.lowerBy(0, 200_000);
              assertEquals(Math.min(19, before + 3), nice());
              LinuxThread.CALLER.keepTo(one);
              return LinuxThread.CALLER.cores();
            });
    new Thread(placed, "placed").start();
    assertEquals(one, placed.get());
  }

  private static int nice() throws Exception {
    return Integer.parseInt(Files.readString(Path.of("/proc/thread-self/stat")).split(" ", -1)[18]);
  }
}
