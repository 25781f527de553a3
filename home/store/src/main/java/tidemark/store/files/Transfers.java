package tidemark.store.files;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.ratis.util.FileUtils;
import tidemark.core.DurableFiles;

/**
 * Looks after the snapshots that a leader sends here. Ratis writes each attempt to {@code
 * tmp/snapshot-ID/TERM_INDEX/}, and neither syncs it nor deletes it if it breaks off.
 *
 * <p>Ratis would not notice files that vanish from a live transfer. So one is deleted only when it
 * can no longer finish, and never for being slow.
 */
public final class Transfers {
  private final DataDirectory directory;
  private final Set<Path> synced = new HashSet<>();
  private final Set<Path> failed = new HashSet<>();
  private List<Path> known = List.of();

  public Transfers(DataDirectory directory) {
    this.directory = directory;
  }

  /** Clears what a crash left. Ratis must not be running. */
  public static void recover(DataDirectory directory) throws IOException {
    FileUtils.deleteFully(incoming(directory));
    // Ratis moves the old snapshot aside before it puts the new one in its place.
    for (Path aside : children(directory.group(), "sm.tmp*")) {
      if (directory.listSnapshots().isEmpty()) {
        DurableFiles.move(aside, directory.group().resolve("sm"));
      } else {
        FileUtils.deleteFully(aside);
      }
    }
  }

  /** Deletes the transfers that a later one has replaced, or that the log has overtaken. */
  public void sweep(long appliedIndex) throws IOException {
    List<Path> present = children(incoming(directory), "*");
    boolean hasNew = !known.containsAll(present);
    for (Path transfer : present) {
      if ((hasNew && known.contains(transfer)) || isOvertaken(transfer, appliedIndex)) {
        FileUtils.deleteFully(transfer);
      }
    }
    known = present;
  }

  private static boolean isOvertaken(Path transfer, long appliedIndex) throws IOException {
    for (Path snapshot : children(transfer, "*_*")) {
      String name = snapshot.getFileName().toString();
      if (Long.parseLong(name.substring(name.indexOf('_') + 1)) <= appliedIndex) {
        return true;
      }
    }
    return false;
  }

  /**
   * Syncs the files that have arrived whole. Calling it often leaves little to do at the end, while
   * the leader waits.
   */
  public synchronized void sync() throws IOException {
    Set<Path> whole = new HashSet<>();
    for (Path transfer : children(incoming(directory), "*")) {
      for (Path snapshot : children(transfer, "*_*")) {
        for (Path digest : children(snapshot, "*.md5")) {
          whole.add(Path.of(digest.toString().replaceFirst("\\.md5$", "")));
        }
        try {
          for (Path file : whole) {
            if (!synced.contains(file)) {
              syncOnce(file);
            }
          }
          DurableFiles.sync(snapshot);
          DurableFiles.sync(transfer);
        } catch (NoSuchFileException _) {
          // It has just been installed or swept away.
          whole.removeIf(file -> file.startsWith(snapshot));
        }
      }
    }
    synced.retainAll(whole);
    failed.clear();
  }

  /** A second try would succeed without writing what the first had failed to. */
  private void syncOnce(Path file) throws IOException {
    if (!failed.add(file)) {
      throw new IOException("an earlier sync of %s has failed".formatted(file));
    }
    DurableFiles.sync(file);
    failed.remove(file);
    synced.add(file);
  }

  private static Path incoming(DataDirectory directory) {
    return directory.group().resolve("tmp");
  }

  private static List<Path> children(Path folder, String glob) throws IOException {
    List<Path> children = new ArrayList<>();
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(folder, glob)) {
      stream.forEach(children::add);
    } catch (NoSuchFileException _) {
      // Then it has none.
    }
    return children;
  }
}
