package tidemark.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.FileUtils;

/**
 * The files of one replica.
 *
 * <pre>
 * FORMAT                          the version of everything here
 * JOINING                         there until a replica that began empty has caught up
 * restored/                       a restored checkpoint, until the replica first starts
 * state/                          RocksDB
 * raft/GROUP/current/             the Raft log
 * raft/GROUP/sm/TERM_INDEX/       a checkpoint of the state, which lets the log before it go
 * scratch/                        checkpoints in the making
 * </pre>
 */
record DataDirectory(Path root) {
  static final UUID GROUP = UUID.fromString("74696465-6d61-726b-0000-000000000001");

  private static final String FORMAT = "tidemark database 1";

  /** Makes the directory, or checks that this program can read it. */
  static DataDirectory open(Path root) throws IOException {
    DataDirectory directory = new DataDirectory(root.toAbsolutePath());
    if (Files.exists(root.resolve("FORMAT"))
        || Files.exists(directory.raft())
        || Files.exists(directory.restored())) {
      checkFormat(root);
    } else {
      Files.createDirectories(root);
      sync(Files.writeString(directory.joining(), ""));
      writeFormat(root);
    }
    return directory;
  }

  static void writeFormat(Path directory) throws IOException {
    Path draft = directory.resolve("FORMAT.new");
    sync(Files.writeString(draft, FORMAT + "\n"));
    move(draft, directory.resolve("FORMAT"));
  }

  static void checkFormat(Path directory) throws IOException {
    Path file = directory.resolve("FORMAT");
    if (!Files.isRegularFile(file)) {
      throw new IOException(directory + " has no FORMAT file: it is no whole database or backup");
    }
    String found = new String(Files.readAllBytes(file), StandardCharsets.UTF_8).strip();
    if (!found.equals(FORMAT)) {
      throw new IOException(
          "%s is in the format \"%s\", and this version of Tidemark reads only \"%s\""
              .formatted(directory, found, FORMAT));
    }
  }

  boolean isJoining() {
    return Files.exists(joining());
  }

  void endJoining() throws IOException {
    Files.delete(joining());
    sync(root);
  }

  private Path joining() {
    return root.resolve("JOINING");
  }

  Path restored() {
    return root.resolve("restored");
  }

  Path state() {
    return root.resolve("state");
  }

  Path raft() {
    return root.resolve("raft");
  }

  /** A path in the scratch directory at which there is nothing. */
  Path scratch(String name) throws IOException {
    Path path = Files.createDirectories(root.resolve("scratch")).resolve(name);
    FileUtils.deleteFully(path);
    return path;
  }

  Path snapshot(TermIndex last) {
    return snapshots().resolve(last.getTerm() + "_" + last.getIndex());
  }

  Path log() {
    return raft().resolve(GROUP.toString()).resolve("current");
  }

  private Path snapshots() {
    return raft().resolve(GROUP.toString()).resolve("sm");
  }

  /** Oldest first. */
  List<TermIndex> listSnapshots() throws IOException {
    return list(Files.createDirectories(snapshots())).stream()
        .map(path -> path.getFileName().toString().split("_", -1))
        .map(parts -> TermIndex.valueOf(Long.parseLong(parts[0]), Long.parseLong(parts[1])))
        .sorted()
        .toList();
  }

  /** Puts a snapshot's contents in place of the state, which must be closed. */
  void replaceState(TermIndex snapshot) throws IOException {
    Path draft = Files.createDirectories(scratch("state"));
    for (Path file : list(snapshot(snapshot))) {
      // Ratis does not sync the snapshots that it receives.
      sync(file);
      Path copy = draft.resolve(file.getFileName());
      if (file.toString().endsWith(".sst")) {
        Files.createLink(copy, file);
      } else {
        sync(Files.copy(file, copy));
      }
    }
    sync(snapshot(snapshot));
    sync(draft);
    Path old = scratch("old-state");
    move(state(), old);
    move(draft, state());
    FileUtils.deleteFully(old);
  }

  /** The files in a directory, less the digests that Ratis leaves beside those that it receives. */
  static List<Path> list(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> !file.toString().endsWith(".md5")).sorted().toList();
    }
  }

  /** Renames, durably. */
  static void move(Path from, Path to) throws IOException {
    Path parent = Files.createDirectories(Objects.requireNonNull(to.toAbsolutePath().getParent()));
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    sync(parent);
  }

  static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
