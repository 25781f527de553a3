package tidemark.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tidemark.frontend.security.UsersFile;
import tidemark.node.Secrets;

/** The nodes' copies of the users file, in a folder that {@code init} made. */
final class UserCopies {
  private UserCopies() {}

  static List<Path> in(Path dir) throws IOException {
    Path nodes = InitCommand.nodeDir(dir, "");
    if (!Files.isDirectory(nodes)) {
      return List.of();
    }
    try (Stream<Path> folders = Files.list(nodes)) {
      return folders.filter(Files::isDirectory).map(each -> new Secrets(each).users()).toList();
    }
  }

  /** Refuses if writing the original over these copies would delete a user. */
  static void requireNothingMore(Path original, List<Path> copies) throws IOException {
    Set<String> known = UsersFile.read(original).rights().keySet();
    for (Path copy : copies.stream().filter(Files::exists).toList()) {
      Set<String> more = new TreeSet<>(UsersFile.read(copy).rights().keySet());
      more.removeAll(known);
      if (!more.isEmpty()) {
        throw new UserError(
            "%s has users that %s lacks: %s. Copy the file that is right over the other",
            copy, original, String.join(", ", more));
      }
    }
  }
}
