package tidemark.postgres.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimelineFileTest {
  @Test
  void whatCouldNotBeSavedIsSavedLater(@TempDir Path folder) throws Exception {
    PostgresUrl url = PostgresUrl.parse("postgresql://app@a.invalid,b.invalid/shop", _ -> null);
    TimelineFile file = new TimelineFile(folder, url);
    file.keep();
    Path obstacle = Files.createDirectory(folder.resolve("TIMELINES.new"));
    file.learn("b.invalid:5432 1 2\n");
    Files.delete(obstacle);
    Path saved = folder.resolve("TIMELINES");
    for (int i = 0; i < 300 && !Files.exists(saved); i++) {
      Thread.sleep(100);
    }
    assertEquals("b.invalid:5432 1 2\n", Files.readString(saved));
  }
}
