package tidemark.store.raftfiles;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.DurableFiles;
import tidemark.store.files.AppliedMark;
import tidemark.store.files.DataDirectory;
import tidemark.store.files.Transfers;

/**
 * Checks the Raft log before Ratis reads it. A tail that a crash tore was never synced, so nobody
 * was told of it, and it is cut off. Any other flaw is damage: nothing is changed, and the replica
 * does not start.
 *
 * <p>A power loss keeps any of the unsynced blocks, so whole entries may follow a torn one. What
 * tells that from damage is {@link AppliedMark}. A replica with the only copy syncs each entry by
 * itself, and then its mark, so there a whole entry after a flaw is always damage.
 */
public final class LogRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);
  private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
  private static final long OPEN = -1;

  /** Ratis syncs after this many entries at most. */
  private static final int UNSYNCED_ENTRIES = RaftServerConfigKeys.Log.FORCE_SYNC_NUM_DEFAULT;

  private record Segment(Path path, long first, long last) {}

  private final DataDirectory directory;
  private final OptionalLong applied;
  private final long snapshotIndex;
  private final boolean hasOnlyCopy;
  private long lastTerm;

  private LogRepair(DataDirectory directory, boolean hasOnlyCopy) throws IOException {
    this.hasOnlyCopy = hasOnlyCopy;
    this.directory = directory;
    this.applied = AppliedMark.read(directory);
    List<TermIndex> snapshots = directory.listSnapshots();
    this.snapshotIndex = snapshots.isEmpty() ? -1 : snapshots.getLast().getIndex();
    this.lastTerm = snapshots.isEmpty() ? 0 : snapshots.getLast().getTerm();
  }

  /**
   * Gives the term of the last entry. The caller must hold the folder's lock, or it may cut a write
   * that is under way.
   */
  public static long run(DataDirectory directory, boolean hasOnlyCopy) throws IOException {
    Transfers.recover(directory);
    LogRepair repair = new LogRepair(directory, hasOnlyCopy);
    repair.check();
    return repair.lastTerm;
  }

  private void check() throws IOException {
    List<Segment> segments = segments();
    if (!segments.isEmpty()) {
      // Ratis stops at a failed sync. This comes first, so that what is checked is on the disk.
      DurableFiles.syncAnew(segments.getLast().path);
    }
    long next = 0;
    for (Segment segment : segments) {
      if (segment.first > Math.max(next, snapshotIndex + 1)) {
        throw damaged("the entries before %s are missing".formatted(segment.path));
      }
      SegmentFile file = new SegmentFile(segment.path, segment.first);
      next = file.nextIndex();
      lastTerm = Math.max(lastTerm, file.lastTerm());
      boolean isLast = segment.equals(segments.getLast());
      boolean isShort = next <= segment.last;
      boolean isBroken = file.brokenBytes() > 0 && (segment.last == OPEN || isShort);
      if ((isBroken && !(isLast && segment.last == OPEN && isTorn(file)))
          || (isShort && !isLast)
          || (isLast && lacksApplied(next))) {
        throw damaged(
            "entry %d, at byte %d of %s, is broken or missing"
                .formatted(next, file.wholeBytes(), segment.path));
      }
      if (isBroken) {
        cut(segment, file);
      } else if (isShort) {
        finishTruncation(segment);
      }
    }
    if (lacksApplied(next)) {
      throw damaged("its files in %s are missing".formatted(directory.log()));
    }
    // After a kill the last entries may be only in memory, and Ratis takes them to be on disk.
    for (Segment segment : segments()) {
      DurableFiles.sync(segment.path);
    }
    if (!segments.isEmpty()) {
      DurableFiles.sync(directory.log());
    }
  }

  private boolean lacksApplied(long nextIndex) {
    return applied.orElse(-1) > Math.max(nextIndex - 1, snapshotIndex);
  }

  private boolean isTorn(SegmentFile file) {
    // With no mark to go by, any whole entry further on may have been confirmed.
    int unsynced = applied.isPresent() && !hasOnlyCopy ? UNSYNCED_ENTRIES : 0;
    return file.looksTorn() && !file.goesOnTo(file.nextIndex() + unsynced);
  }

  private void cut(Segment segment, SegmentFile file) throws IOException {
    // A pass would vouch that the replica still has all that it acknowledged.
    Files.deleteIfExists(directory.pass());
    DurableFiles.sync(directory.root());
    LOG.warn(
        "Dropping {} bytes that a crash left half written, from entry {} in {}",
        file.brokenBytes(),
        file.nextIndex(),
        segment.path);
    try (FileChannel channel = FileChannel.open(segment.path, StandardOpenOption.WRITE)) {
      channel.truncate(file.wholeBytes());
    }
  }

  /** To drop entries that a new leader overrules, Ratis shortens a file and then renames it. */
  private static void finishTruncation(Segment segment) throws IOException {
    DurableFiles.move(segment.path, segment.path.resolveSibling("log_inprogress_" + segment.first));
  }

  private List<Segment> segments() throws IOException {
    List<Segment> segments = new ArrayList<>();
    if (Files.isDirectory(directory.log())) {
      for (Path path : DataDirectory.list(directory.log())) {
        Matcher name = NAME.matcher(path.getFileName().toString());
        if (name.matches()) {
          segments.add(
              name.group(1) != null
                  ? new Segment(path, Long.parseLong(name.group(1)), OPEN)
                  : new Segment(
                      path, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
        }
      }
    }
    segments.sort(Comparator.comparingLong(Segment::first));
    return segments;
  }

  private static IOException damaged(String flaw) {
    return new IOException(
        "the Raft log is damaged, and confirmed writes may be lost with it: "
            + flaw
            + ". Move the data folder aside. Then start this replica empty if the others are well,"
            + " or else restore a backup");
  }
}
