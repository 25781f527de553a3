package tidemark.store.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import tidemark.core.DurableFiles;
import tidemark.store.rocks.OwnerOnly;

/**
 * The files of one replica.
 *
 * <pre>
 * FORMAT                          the version of everything here
 * CLUSTER                         which cluster it belongs to
 * DIVERGED                        there once the data has proved not to be the leader's, or old
 * REFUSED                         there from a damaged snapshot's arrival until it is cleared away
 * JOINING                         there until a replica that began empty has caught up
 * MIRROR                          there if the tables are a mirror of PostgreSQL's; locked while in use
 * NAME                            that of a mirror's cluster, if it has one
 * PASS                            left by the last orderly stop
 * ROSTER                          the nodes that have reported, for the status page; may be absent
 * SEEN                            how far the other replicas have been seen to get; may be absent
 * TIMELINES                       the record of PostgreSQL's servers, and which of them is the primary
 * entries/                        a mirror's log, which takes the place of raft/
 * restored/                       a seed, which takes the place of all data at the next start
 * state/                          RocksDB
 * raft/GROUP/current/             the Raft log
 * raft/GROUP/applied              how far the log is known to be whole, and to be committed
 * raft/GROUP/sm/TERM_INDEX/       a checkpoint of the state, which lets the log before it go
 * scratch/                        checkpoints in the making
 * </pre>
 */
public record DataDirectory(Path root) {
  public static final UUID GROUP = UUID.fromString("74696465-6d61-726b-0000-000000000001");

  /** To be raised when anything is stored that the last release would misread. */
  static final String FORMAT = "tidemark database 3";

  /**
   * Only a mirror has references in its indexes, patches to its catalog, and a log that is not
   * Raft's.
   */
  private static final String MIRROR_FORMAT = "tidemark database 6";

  /** Their tables need no conversion. */
  private static final List<String> READABLE_FORMATS =
      List.of(
          "tidemark database 1",
          "tidemark database 2",
          FORMAT,
          "tidemark database 4",
          "tidemark database 5",
          MIRROR_FORMAT);

  /** Makes the directory, or checks that this program can read it. */
  public static DataDirectory open(Path root) throws IOException {
    DataDirectory directory = new DataDirectory(root.toAbsolutePath());
    if (Files.exists(root.resolve("FORMAT"))
        || Files.exists(directory.raft())
        || Files.exists(directory.restored())) {
      checkFormat(root);
      if (!directory.isMirror()) {
        directory.checkLog();
      }
      directory.raiseFormat();
    } else if (Files.exists(root.resolve("scratch"))) {
      throw new IOException(
          root + " holds a restore that did not finish: empty it, and restore again");
    } else {
      OwnerOnly.folderUnlessPresent(root);
      DurableFiles.sync(Files.writeString(directory.joining(), ""));
      writeFormat(root);
    }
    return directory;
  }

  /** A mirror would delete the tables that it found, and writes would spoil a mirror. */
  public void claimFor(boolean isMirror) throws IOException {
    Path mark = mirrorMark();
    if (Files.exists(mark) && !isMirror) {
      throw new IOException(
          root + " holds a mirror of PostgreSQL: pass --postgres, or use another folder");
    }
    if (isMirror && !Files.exists(mark)) {
      if (Files.exists(raft()) || Files.exists(restored())) {
        throw new IOException(
            root + " holds a database of its own: give the mirror another folder");
      }
      DurableFiles.replace(mark, "");
      Files.deleteIfExists(joining());
    }
    raiseFormat();
  }

  /** Call it before a mirror opens the folder. Its rows go with one cluster's slot. */
  public void claimForCluster(String name) throws IOException {
    Path file = root.resolve("NAME");
    String owner = Files.exists(file) ? Files.readString(file).strip() : "";
    if (owner.equals(name)) {
      return;
    }
    if (isMirror()) {
      throw new IOException(
          "%s was made with --cluster '%s', and this node has '%s': give it that name, or an empty folder"
              .formatted(root, owner, name));
    }
    OwnerOnly.folderUnlessPresent(root);
    DurableFiles.replace(file, name + "\n");
  }

  public boolean isMirror() {
    return Files.exists(mirrorMark());
  }

  private Path mirrorMark() {
    return root.resolve("MIRROR");
  }

  /** Without its log a replica has forgotten what it acknowledged, whatever else is left. */
  private void checkLog() throws IOException {
    if (Files.exists(raft()) || Files.exists(restored())) {
      return;
    }
    if (Files.exists(state())) {
      throw new IOException(
          root + " has tables but no Raft log. If it is a backup, use `tidemark restore`");
    }
    Files.deleteIfExists(sightings());
    DurableFiles.replace(joining(), "");
  }

  /** Precedes any write, so that an older release refuses the folder and does not misread it. */
  public void raiseFormat() throws IOException {
    String format = isMirror() ? MIRROR_FORMAT : FORMAT;
    if (READABLE_FORMATS.indexOf(checkFormat(root)) < READABLE_FORMATS.indexOf(format)) {
      writeFormat(root, format);
    }
  }

  public static void writeFormat(Path directory) throws IOException {
    writeFormat(directory, FORMAT);
  }

  public static void writeFormat(Path directory, String format) throws IOException {
    DurableFiles.replace(directory.resolve("FORMAT"), format + "\n");
  }

  /** Gives the format, which is one that this program reads. */
  public static String checkFormat(Path directory) throws IOException {
    Path file = directory.resolve("FORMAT");
    if (!Files.isRegularFile(file)) {
      throw new IOException(directory + " has no FORMAT file: it is no whole database or backup");
    }
    String found = new String(Files.readAllBytes(file), StandardCharsets.UTF_8).strip();
    if (!READABLE_FORMATS.contains(found)) {
      throw new IOException(
          "%s is in the format \"%s\", and this version of Tidemark reads up to \"%s\""
              .formatted(directory, found, READABLE_FORMATS.getLast()));
    }
    return found;
  }

  /** From now on the replica does not start on this data. */
  public void markDiverged(String why) {
    try {
      DurableFiles.replace(diverged(), why);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Why its data must not be used, and what to do; null if it may be, or a seed replaces it. */
  public @Nullable String divergence() throws IOException {
    return Files.exists(diverged()) && !Files.exists(restored())
        ? Files.readString(diverged())
        : null;
  }

  private Path diverged() {
    return root.resolve("DIVERGED");
  }

  public void markSnapshotRefused() throws IOException {
    DurableFiles.replace(refused(), "");
  }

  public boolean hasRefusedSnapshot() {
    return Files.exists(refused());
  }

  /**
   * Drops a refused snapshot and the log that rests on it. The replica then counts as one that has
   * lost its disk.
   */
  public void forgetLog() throws IOException {
    DurableFiles.replace(joining(), "");
    Files.deleteIfExists(pass());
    for (Path path : List.of(log(), snapshots(), AppliedMark.path(this))) {
      FileUtils.deleteFully(path);
    }
    DurableFiles.sync(group());
    Files.delete(refused());
    DurableFiles.sync(root);
  }

  private Path refused() {
    return root.resolve("REFUSED");
  }

  public boolean isJoining() {
    return Files.exists(joining());
  }

  public void endJoining() throws IOException {
    Files.delete(joining());
    DurableFiles.sync(root);
  }

  private Path joining() {
    return root.resolve("JOINING");
  }

  public Path identity() {
    return root.resolve("CLUSTER");
  }

  public Path roster() {
    return root.resolve("ROSTER");
  }

  public Path sightings() {
    return root.resolve("SEEN");
  }

  public Path pass() {
    return root.resolve("PASS");
  }

  /** Deletes what the seed in {@link #restored} takes the place of. */
  public void clearForSeed() throws IOException {
    for (Path path :
        List.of(
            state(), raft(), identity(), joining(), pass(), sightings(), diverged(), refused())) {
      FileUtils.deleteFully(path);
    }
    DurableFiles.sync(root);
  }

  /** Keeps other processes out of a mirror's folder until the channel is closed. */
  public FileChannel lock() throws IOException {
    FileChannel channel = FileChannel.open(mirrorMark(), StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() != null) {
        return channel;
      }
    } catch (OverlappingFileLockException _) {
      // This process has it.
    }
    channel.close();
    throw new IOException("a home node is running in %s: stop it first".formatted(root));
  }

  /** Deletes a mirror's rows and log. What it knows of PostgreSQL's servers stays. */
  public void discardMirror() throws IOException {
    // RocksDB takes a folder without this file for an empty or a broken one, never for a whole one.
    Files.deleteIfExists(state().resolve("CURRENT"));
    for (Path path : List.of(entries(), restored())) {
      delete(path);
    }
    clearScratch();
    clearForSeed();
  }

  public static void delete(Path path) throws IOException {
    FileUtils.deleteFully(path);
  }

  public Path entries() {
    return root.resolve("entries");
  }

  /** Where a mirror's checkpoint arrives. */
  public Path incoming() {
    return root.resolve("scratch").resolve("incoming");
  }

  public Path restored() {
    return root.resolve("restored");
  }

  public Path state() {
    return root.resolve("state");
  }

  public Path raft() {
    return root.resolve("raft");
  }

  /** A path in the scratch directory at which there is nothing. */
  public Path scratch(String name) throws IOException {
    Path path = OwnerOnly.folder(root.resolve("scratch")).resolve(name);
    FileUtils.deleteFully(path);
    return path;
  }

  public void clearScratch() throws IOException {
    FileUtils.deleteFully(root.resolve("scratch"));
  }

  public Path snapshot(TermIndex last) {
    return snapshots().resolve(last.getTerm() + "_" + last.getIndex());
  }

  public Path group() {
    return raft().resolve(GROUP.toString());
  }

  public Path log() {
    return group().resolve("current");
  }

  private Path snapshots() {
    return group().resolve("sm");
  }

  /** Oldest first. */
  public List<TermIndex> listSnapshots() throws IOException {
    return list(Files.createDirectories(snapshots())).stream()
        .map(path -> path.getFileName().toString().split("_", -1))
        .map(parts -> TermIndex.valueOf(Long.parseLong(parts[0]), Long.parseLong(parts[1])))
        .sorted()
        .toList();
  }

  /** Puts a snapshot's contents in place of the state, which must be closed. */
  public void replaceState(TermIndex snapshot) throws IOException {
    Path draft = scratch("state");
    copyCheckpoint(snapshot(snapshot), draft);
    Path old = scratch("old-state");
    DurableFiles.move(state(), old);
    DurableFiles.move(draft, state());
    FileUtils.deleteFully(old);
  }

  /** Makes a copy that RocksDB may change. The two share the files that it never rewrites. */
  public static void copyCheckpoint(Path from, Path to) throws IOException {
    Files.createDirectories(to);
    for (Path file : list(from)) {
      // Ratis does not sync the snapshots that it receives.
      DurableFiles.sync(file);
      Path copy = to.resolve(file.getFileName());
      if (file.toString().endsWith(".sst")) {
        Files.createLink(copy, file);
      } else {
        DurableFiles.sync(Files.copy(file, copy));
      }
    }
    DurableFiles.sync(from);
    DurableFiles.sync(to);
  }

  /** The files in a directory, less the digests that Ratis leaves beside those that it receives. */
  public static List<Path> list(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> !file.toString().endsWith(".md5")).sorted().toList();
    }
  }
}
