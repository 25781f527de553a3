package tidemark.transport.loop;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.MultithreadEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/**
 * Spreads clients over a group's threads, and keeps them spread. Connections are dealt to several
 * times as many {@link Lane}s as there are threads, and lanes move from busy threads to idle ones.
 */
public final class Lanes {
  private static final int LANES_PER_THREAD = 4;

  /** Each lane has buffers and tables of its own. */
  private static final int MOST_LANES = 128;

  private static final long PERIOD_MILLIS = 50;

  private final List<IoEventLoop> threads = new ArrayList<>();
  private final List<Lane> lanes = new ArrayList<>();
  private final LongAdder moves;
  private final long[] lastBusyNanos;
  private final double[] loads;
  private int[] threadOfLane;
  private long lastNanos = System.nanoTime();

  private Lanes(EventLoopGroup group, LongAdder moves) {
    this.moves = moves;
    group.forEach(thread -> threads.add((IoEventLoop) thread));
    int each =
        threads.size() == 1 ? 1 : Math.clamp(MOST_LANES / threads.size(), 1, LANES_PER_THREAD);
    threadOfLane = new int[each * threads.size()];
    Arrays.setAll(threadOfLane, lane -> lane % threads.size());
    Arrays.stream(threadOfLane).forEach(thread -> lanes.add(new Lane(group, threads.get(thread))));
    lastBusyNanos = new long[lanes.size()];
    loads = new double[lanes.size()];
  }

  /** The loops to deal connections to. Without epoll they are the threads themselves. */
  public static EventLoopGroup over(EventLoopGroup group, LongAdder moves) {
    Lanes all = new Lanes(group, moves);
    if (!SocketTypes.EPOLL) {
      return group;
    }
    if (all.threads.size() > 1) {
      var _ =
          all.threads
              .getFirst()
              .scheduleWithFixedDelay(
                  all::balance, PERIOD_MILLIS, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }
    Iterator<Lane> lanes = all.lanes.iterator();
    return new MultithreadEventLoopGroup(all.lanes.size(), group) {
      @Override
      protected EventLoop newChild(Executor unused, Object... none) {
        return lanes.next();
      }
    };
  }

  /**
   * Whenever a channel has bytes and no other news, its lane asks the reader first, and Netty reads
   * only if that gives false. Call it on the channel's loop.
   */
  public static void readDirectly(Channel channel, BooleanSupplier reader) {
    if (channel.eventLoop() instanceof Lane lane) {
      lane.socketOf((EpollIoHandle) channel.unsafe()).reader = reader;
    }
  }

  private void balance() {
    long nowNanos = System.nanoTime();
    for (int lane = 0; lane < loads.length; lane++) {
      long busyNanos = lanes.get(lane).busyNanos();
      double load = (double) (busyNanos - lastBusyNanos[lane]) / (double) (nowNanos - lastNanos);
      loads[lane] += (Math.min(load, 1) - loads[lane]) / 4;
      lastBusyNanos[lane] = busyNanos;
    }
    lastNanos = nowNanos;
    int[] placed = Balance.of(threads.size(), threadOfLane, loads);
    for (int lane = 0; lane < placed.length; lane++) {
      if (placed[lane] != threadOfLane[lane]) {
        lanes.get(lane).moveTo(threads.get(placed[lane]));
        moves.increment();
      }
    }
    threadOfLane = placed;
  }
}
