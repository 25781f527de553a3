package tidemark.store.files;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataDirectoryTest {
  @ParameterizedTest
  @CsvSource({"'', green", "green, ''", "green, blue"})
  void aMirrorOpensOnlyInTheClusterThatMadeIt(String own, String other, @TempDir Path dir)
      throws IOException {
    DataDirectory folder = new DataDirectory(dir.resolve("data"));
    folder.claimForCluster(other);
    folder.claimForCluster(own);
    DataDirectory.open(folder.root()).claimFor(/* isMirror= */ true);

    assertThrows(IOException.class, () -> folder.claimForCluster(other));
    folder.claimForCluster(own);
  }
}
