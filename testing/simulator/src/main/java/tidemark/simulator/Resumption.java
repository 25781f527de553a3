package tidemark.simulator;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import tidemark.net.Peer;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/**
 * A lone home node is resumed from a snapshot of its memory, clock and all, while no cache looks.
 * It is left alone until it has used the lost timestamps again.
 */
final class Resumption {
  private enum Absence {
    CUT_OFF,
    PAUSED,
    KILLED
  }

  private final World world;
  private final Cluster cluster;
  private final Diary diary;
  private final RandomGenerator random;
  private final Peer home;
  private final List<Runnable> returns = new ArrayList<>();

  Resumption(World world, Cluster cluster, Diary diary) {
    this.world = world;
    this.cluster = cluster;
    this.diary = diary;
    random = world.newRandom();
    home = cluster.leader();
  }

  /** The caches come back one by one after this has returned. */
  void strike(Runnable workThatIsLost) {
    long snapshotNanos = world.nowNanos();
    Runnable resume = cluster.snapshotMemory(home);
    world.runFor(2 * SECONDS);
    workThatIsLost.run();
    cluster.caches().forEach(this::hide);
    world.runFor(random.nextLong(SECONDS));

    long lostNanos = world.nowNanos() - snapshotNanos;
    diary.note("resumptions", () -> lostNanos / MILLIS + " ms back");
    resume.run();
    world.runFor(lostNanos + SECONDS);
    if (random.nextBoolean()) {
      diary.note("restarts after a resumption", home::name);
      cluster.endpoint(home).node().kill();
      cluster.start(home);
      world.runFor(2 * SECONDS);
    }
    returns.forEach(each -> world.after(random.nextLong(SECONDS), each));
  }

  private void hide(Peer cache) {
    Absence absence = Absence.values()[random.nextInt(Absence.values().length)];
    diary.note("caches " + absence, cache::name);
    SimNode node = cluster.endpoint(cache).node();
    returns.add(
        switch (absence) {
          case CUT_OFF -> world.links().cut((from, to) -> from.equals(cache) != to.equals(cache));
          case PAUSED -> {
            node.pause();
            yield node::resume;
          }
          case KILLED -> {
            node.kill();
            yield () -> cluster.start(cache);
          }
        });
  }
}
