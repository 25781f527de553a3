package tidemark.postgres.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.Reign;

class TimelineFileTest {
  @Test
  void whatCouldNotBeSavedIsSavedLater(@TempDir Path folder) throws Exception {
    PostgresUrl url = PostgresUrl.parse("postgresql://app@a.invalid,b.invalid/shop", _ -> null);
    TimelineFile file = new TimelineFile(folder, url);
    file.keep();
    Path obstacle = Files.createDirectory(folder.resolve("TIMELINES.new"));
    String seat = new PrimaryRecord("b.invalid:5432", "b", new Reign(1, 2)).text();
    new Failovers(url).add(seat);
    Files.delete(obstacle);
    Path saved = folder.resolve("TIMELINES");
    for (int i = 0; i < 300 && !Files.exists(saved); i++) {
      Thread.sleep(100);
    }
    assertEquals(seat + "\n", Files.readString(saved));
  }
}
