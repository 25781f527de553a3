package tidemark.check.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Does to a dead node's folder what disks and people do. */
record DataFolder(Path dir) {
  private static final int DAMAGED_BYTES = 16;
  private static final int PAGE_BYTES = 4096;

  void empty() throws IOException {
    for (Path path : contents().reversed()) {
      Files.delete(path);
    }
  }

  /** Overwrites a few bytes in some pages of most files, cuts some short, and removes some. */
  void damage(RandomGenerator random) throws IOException {
    for (Path file : contents()) {
      long size = Files.isRegularFile(file) ? Files.size(file) : 0;
      if (size == 0) {
        continue;
      }
      int way = random.nextInt(5);
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        if (way == 0) {
          Files.delete(file);
        } else if (way == 1) {
          channel.truncate(random.nextLong(size));
        } else {
          byte[] noise = new byte[DAMAGED_BYTES];
          random.nextBytes(noise);
          for (long at = 0; at < size; at += PAGE_BYTES) {
            // The start of a page is the most likely part to be in use.
            if (random.nextInt(4) == 0) {
              channel.write(ByteBuffer.wrap(noise), at + random.nextInt(DAMAGED_BYTES));
            }
          }
        }
      }
    }
  }

  /** Its node may be running. */
  Map<Path, byte[]> read() throws IOException {
    Map<Path, byte[]> files = new TreeMap<>();
    try {
      for (Path file : contents()) {
        if (Files.isRegularFile(file)) {
          files.put(file, Files.readAllBytes(file));
        }
      }
    } catch (NoSuchFileException | UncheckedIOException _) {
      // It has just emptied its disk.
    }
    return files;
  }

  /** Takes a quarter of its files' pages back to what they had earlier. */
  void loseWritesSince(Map<Path, byte[]> earlier, RandomGenerator random) throws IOException {
    for (Map.Entry<Path, byte[]> file : read().entrySet()) {
      byte[] bytes = file.getValue();
      byte[] old = Arrays.copyOf(earlier.getOrDefault(file.getKey(), new byte[0]), bytes.length);
      for (int at = 0; at < bytes.length; at += PAGE_BYTES) {
        if (random.nextInt(4) == 0) {
          System.arraycopy(old, at, bytes, at, Math.min(PAGE_BYTES, bytes.length - at));
        }
      }
      Files.write(file.getKey(), bytes);
    }
  }

  /** Exchanges it for a folder that some cache had earlier. The first call only sets one aside. */
  void swapWithEarlierCopy() throws IOException {
    DataFolder earlier = new DataFolder(dir.resolveSibling(".earlier-cache"));
    if (Files.exists(earlier.dir)) {
      Path aside = dir.resolveSibling(".swapped-cache");
      Files.move(dir, aside);
      Files.move(earlier.dir, dir);
      Files.move(aside, earlier.dir);
      return;
    }
    Files.copy(dir, earlier.dir);
    for (Path path : contents()) {
      Files.copy(path, earlier.dir.resolve(dir.relativize(path)));
    }
  }

  private List<Path> contents() throws IOException {
    try (Stream<Path> paths = Files.walk(dir)) {
      return paths.skip(1).sorted(Comparator.naturalOrder()).toList();
    }
  }
}
