package tidemark.pgclient.session;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The prepared statements on one connection. Its session's <i>own</i> have the client's names, and
 * go when it does. <i>Shared</i> ones have names of ours, and serve whoever prepared the same
 * thing.
 */
public final class HeldStatements {
  private static final int MAX_SHARED = 200;

  /** No statement has this id, so a name that has it is prepared again, and closed in the end. */
  private static final long IN_DOUBT = -1;

  /**
   * All that goes into a prepared statement.
   *
   * @param source the end of its Parse: the text and the types
   * @param resultType what the client has been told
   * @param settings those under which it is parsed
   * @param catalog counts the changes to the catalog, after which types may be inferred otherwise
   */
  public record Key(
      ByteBuffer source, long resultType, Map<String, String> settings, long catalog) {
    public String name() {
      return "tidemark " + Integer.toHexString(hashCode());
    }
  }

  /** The id of each, by name. */
  private final Map<String, Long> own = new HashMap<>();

  /** By name, the least recently used first. A null stands for one that is in doubt. */
  private final SequencedMap<String, @Nullable Key> shared = new LinkedHashMap<>();

  public boolean hasOwn(String name, long id) {
    return Objects.equals(own.get(name), id);
  }

  public void addOwn(String name, long id) {
    own.put(name, id);
  }

  /** A Close has been sent, which an error before it would have PostgreSQL skip. */
  public void doubt(String name) {
    own.replace(name, IN_DOUBT);
    shared.replace(name, null);
  }

  public void doubtOwn() {
    own.replaceAll((_, _) -> IN_DOUBT);
  }

  public void doubtShared() {
    shared.replaceAll((_, _) -> null);
  }

  /** PostgreSQL no longer has it. */
  public void remove(String name) {
    own.remove(name);
    shared.remove(name);
  }

  /** PostgreSQL has dropped all that have names. */
  public void removeNamed() {
    own.keySet().removeIf(name -> !name.isEmpty());
    doubtOwn();
    shared.clear();
  }

  /** Gives whether it has the statement, which then counts as used. */
  public boolean useShared(String name, Key key) {
    boolean isHere = key.equals(shared.get(name));
    if (isHere) {
      shared.putLast(name, key);
    }
    return isHere;
  }

  public List<String> sharedNames() {
    return List.copyOf(shared.keySet());
  }

  public boolean hasShared() {
    return !shared.isEmpty();
  }

  public boolean hasRoomForShared() {
    return shared.size() < 2 * MAX_SHARED;
  }

  public void addShared(String name, Key key) {
    shared.putLast(name, key);
  }

  /** Between two loans, has what is no longer wanted closed. */
  public void sweep(boolean isForAnother, Consumer<String> close) {
    if (isForAnother) {
      own.keySet().forEach(close);
      own.clear();
    }
    while (shared.size() > MAX_SHARED) {
      close.accept(shared.pollFirstEntry().getKey());
    }
  }
}
