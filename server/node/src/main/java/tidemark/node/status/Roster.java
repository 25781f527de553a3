package tidemark.node.status;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * Every node that has reported and that no operator has removed since. Each replica has a copy, and
 * copies that have been merged agree, in whatever order that was done. A removed node leaves an
 * entry behind, so that an old copy cannot bring it back.
 */
public final class Roster {
  static final int MAX_NODES = 10_000;

  /** A tie goes to the entry that keeps the node, since wrongly missing is the safer error. */
  private static final Comparator<Entry> NEWEST_LAST =
      Comparator.comparingLong(Entry::epoch)
          .thenComparing(entry -> !entry.forgotten)
          .thenComparing(Entry::site)
          .thenComparing(Entry::replica);

  /**
   * The last thing known of a node.
   *
   * @param epoch when it reported or was forgotten, in milliseconds since 1970. It rises with every
   *     change, even if the clock does not.
   */
  public record Entry(String name, String site, boolean replica, long epoch, boolean forgotten) {
    void writeTo(ByteWriter out) {
      out.string(name).string(site).bool(replica).int64(epoch).bool(forgotten);
    }

    static Entry readFrom(ByteReader in) {
      return new Entry(in.string(), in.string(), in.bool(), in.int64(), in.bool());
    }
  }

  /** Where a replica's copy outlasts its process. */
  public interface Store {
    /** For a cache, which keeps no roster. */
    Store NONE =
        new Store() {
          @Override
          public List<Entry> found() {
            return List.of();
          }

          @Override
          public void save(List<Entry> entries) {}
        };

    /** What it held when the node started. */
    List<Entry> found();

    /** Returns without waiting for a disk. */
    void save(List<Entry> entries);
  }

  private final Map<String, Entry> entries = new TreeMap<>();

  List<Entry> entries() {
    return List.copyOf(entries.values());
  }

  @Nullable Entry find(String name) {
    return entries.get(name);
  }

  /** Each change returns whether it has added or removed a node. */
  boolean onReport(String name, String site, boolean isReplica, long nowMillis) {
    return merge(new Entry(name, site, isReplica, nextEpoch(name, nowMillis), false));
  }

  boolean forget(Entry node, long nowMillis) {
    return merge(
        new Entry(node.name, node.site, node.replica, nextEpoch(node.name, nowMillis), true));
  }

  boolean merge(Collection<Entry> others) {
    boolean hasChanged = false;
    for (Entry other : others) {
      hasChanged |= merge(other);
    }
    return hasChanged;
  }

  private boolean merge(Entry other) {
    Entry own = entries.get(other.name);
    if (own == null ? !makeRoom() : NEWEST_LAST.compare(other, own) <= 0) {
      return false;
    }
    entries.put(other.name, other);
    return own == null || own.forgotten != other.forgotten;
  }

  private long nextEpoch(String name, long nowMillis) {
    Entry own = entries.get(name);
    return own == null ? nowMillis : Math.max(own.epoch + 1, nowMillis);
  }

  /** A full roster drops the node that was forgotten longest ago, or else takes no more. */
  private boolean makeRoom() {
    if (entries.size() < MAX_NODES) {
      return true;
    }
    Optional<Entry> oldest = entries.values().stream().filter(Entry::forgotten).min(NEWEST_LAST);
    oldest.ifPresent(entry -> entries.remove(entry.name));
    return oldest.isPresent();
  }
}
