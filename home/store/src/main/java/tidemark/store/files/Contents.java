package tidemark.store.files;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.common.hash.Hashing;
import org.apache.ratis.thirdparty.com.google.common.io.MoreFiles;
import tidemark.core.DurableFiles;
import tidemark.store.rocks.OwnerOnly;
import tidemark.store.rocks.RocksCheck.DamageException;

/** A backup's list of its files, in the form that {@code sha256sum --check} reads. */
public final class Contents {
  private static final String FILE = "SHA256SUMS";

  private Contents() {}

  public static void write(Path backup) throws IOException {
    List<String> lines = describe(backup.resolve("state"));
    DurableFiles.replace(backup.resolve(FILE), String.join("\n", lines) + "\n");
    OwnerOnly.file(backup.resolve(FILE));
  }

  /** Compares a copy of a backup's state with its list. The first two formats need have none. */
  static void check(Path backup, Path copy) throws IOException {
    if (!Files.exists(backup.resolve(FILE))) {
      if (DataDirectory.checkFormat(backup).equals(DataDirectory.FORMAT)) {
        throw new DamageException(backup, "it has no " + FILE);
      }
      return;
    }
    List<String> listed = Files.readAllLines(backup.resolve(FILE), StandardCharsets.ISO_8859_1);
    List<String> found = describe(copy);
    for (String line : listed) {
      if (!found.contains(line)) {
        throw new DamageException(
            backup, line.substring(line.lastIndexOf(' ') + 1) + " is missing or has changed");
      }
    }
    if (found.size() > listed.size()) {
      throw new DamageException(backup, "it has files that " + FILE + " does not list");
    }
  }

  private static List<String> describe(Path state) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path file : DataDirectory.list(state)) {
      lines.add(
          MoreFiles.asByteSource(file).hash(Hashing.sha256()) + "  state/" + file.getFileName());
    }
    return lines;
  }
}
