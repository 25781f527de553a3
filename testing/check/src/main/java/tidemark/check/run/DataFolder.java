package tidemark.check.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Does to a dead node's folder what disks and people do. */
record DataFolder(Path dir) {
  private static final int DAMAGED_BYTES = 16;

  void empty() throws IOException {
    for (Path path : contents().reversed()) {
      Files.delete(path);
    }
  }

  /** Overwrites a few bytes of some files, cuts some short, and removes some. */
  void damage(RandomGenerator random) throws IOException {
    for (Path file : contents()) {
      long size = Files.isRegularFile(file) ? Files.size(file) : 0;
      if (size == 0 || random.nextInt(3) != 0) {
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
          channel.write(ByteBuffer.wrap(noise), random.nextLong(size));
        }
      }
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
