package tidemark.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** Unpacks the data folders that earlier releases wrote, from a module's test resources. */
public final class ReleasedFolders {
  private ReleasedFolders() {}

  public static void unzip(String release, String folder, Path root) throws IOException {
    String archive = "/released/" + release + "/folders.zip";
    try (var zip = new ZipInputStream(ReleasedFolders.class.getResourceAsStream(archive))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        String name = entry.getName();
        if (name.startsWith(folder) || name.equals("answers")) {
          if (entry.isDirectory()) {
            Files.createDirectories(root.resolve(name));
          } else {
            Files.copy(zip, root.resolve(name));
          }
        }
      }
    }
  }
}
