package tidemark.store.election;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.store.state.ReplicatedLog;

/**
 * This node's copy of the mirror: its store, and the log that leads up to that. Its methods block,
 * and are called one at a time unless they say otherwise.
 */
public interface OwnCopy {
  /** The store at one point, as files. */
  interface Checkpoint {
    Manifest manifest();

    byte[] read(String file, long offset, int length) throws IOException;

    void delete() throws IOException;
  }

  /** What a checkpoint consists of. None of its files is empty. */
  record Manifest(Point point, List<Part> files) {}

  /** One file of a checkpoint. */
  record Part(String name, long bytes) {}

  /** Loads the replica, and gives the end of the log. */
  Point open(ReplicatedLog log) throws IOException;

  /**
   * Logs and applies the next entry.
   *
   * @param isCurrent false while the node is catching up
   */
  void store(Point point, byte[] entry, boolean isCurrent) throws IOException;

  /** Does nothing unless it is open. */
  void close() throws IOException;

  /** Closes and empties it. */
  void discard() throws IOException;

  /** Adds to a file of the checkpoint that is to replace a discarded copy. */
  void receive(String file, byte[] piece) throws IOException;

  /** Makes the files that it has received the ones that it opens next. */
  void install(Point point) throws IOException;

  /** A few megabytes of entries; null if the log lacks the point. It may overlap the others. */
  @Nullable List<byte[]> entriesAfter(Point point) throws IOException;

  /** It may overlap the others. */
  Checkpoint checkpoint() throws IOException;

  /** See {@link ReplicatedLog#onceDurable}. */
  void onceDurable(Runnable task);
}
