package tidemark.transport.wire;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The home nodes that this node was started with. One that has lost its list founds a database of
 * its own, at the address where the cluster expects one of its replicas. Only a caller's longer
 * list can show that. Any thread may use it.
 */
public final class Listing {
  /** A caller that is refused dials again well within this. */
  private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Objection(String why, long nanos) {}

  private volatile @Nullable Objection latest;
  private volatile List<String> names = List.of();
  private volatile String cluster = "";
  private volatile boolean hasRun;
  private volatile boolean demandsSameZones;
  private volatile @Nullable Consumer<String> onStray;

  public void set(List<String> homeNodes) {
    names = List.copyOf(homeNodes);
  }

  /** Call it before the first connection. Nodes talk only if they have the same, or none. */
  public void setCluster(String name) {
    cluster = name;
  }

  /** For the built-in database, which has no PostgreSQL to say what a local time means. */
  public void demandSameZones() {
    demandsSameZones = true;
  }

  boolean demandsSameZones() {
    return demandsSameZones;
  }

  String cluster() {
    return cluster;
  }

  /** This node is a replica, and has taken part in a running database. */
  public void noteRunning() {
    hasRun = true;
  }

  /**
   * From now on, callers that list other home nodes are refused.
   *
   * @param stray is told why, if such a caller is itself a replica of a running database
   */
  public void guard(Consumer<String> stray) {
    onStray = stray;
  }

  /** The node has been told of others, so it is no longer taken for a stray. */
  public void stopGuarding() {
    onStray = null;
  }

  /** Why a caller was refused just now; null if none was. */
  public @Nullable String recentObjection() {
    Objection last = latest;
    return last != null && System.nanoTime() - last.nanos < RECENT_NANOS ? last.why : null;
  }

  List<String> names() {
    return names;
  }

  boolean hasRun() {
    return hasRun;
  }

  /** Why a caller is refused; null if it is not. */
  @Nullable String objection(String caller, List<String> listed, boolean isOfRunningDatabase) {
    Consumer<String> stray = onStray;
    if (stray == null || names.containsAll(listed)) {
      return null;
    }
    String why =
        "%s lists the home nodes %s, but this one was started with only %s"
            .formatted(caller, String.join(", ", listed), String.join(", ", names));
    latest = new Objection(why, System.nanoTime());
    if (isOfRunningDatabase) {
      stray.accept(why);
    }
    return why;
  }
}
