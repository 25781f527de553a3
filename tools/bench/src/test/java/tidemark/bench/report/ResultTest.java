package tidemark.bench.report;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.bench.model.Verdict;
import tidemark.bench.workload.DataSet;

class ResultTest {
  @Test
  void joinedFilesGiveThePercentilesOfAllReadsAndCountANodeOnce(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("result.json");
    result(tally("node", 980, 1)).write(file);

    Window timed =
        Result.read(file).plus(result(tally("home", 15, 250), tally("72000", 5, 1))).timed();

    Operations reads = timed.reads("eu");
    assertEquals(1, reads.millis(50), 0.01);
    assertEquals(250, reads.millis(99), 2.5);
    assertEquals(2, reads.percentSlow(), 1e-9);
    assertEquals(98, reads.percentLocal(), 1e-9);
    assertEquals(5, reads.errors());
    assertEquals(15, timed.databaseReadsPerThousand(), 1e-9);
  }

  @Test
  void aTargetWithNoFigureIsNotMet() {
    assertTrue(new Target("p99", Double.NaN, 5).toString().endsWith("not measured"));
    assertTrue(new Target("p99", 5.1, 5).toString().endsWith("MISSED"));
  }

  @Test
  void aPlotKeepsItsTitleAsText() throws Exception {
    String svg = Plot.svg("<a> & b", Map.of("now", result(tally("node", 10, 1))));

    var document =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(new ByteArrayInputStream(svg.getBytes(StandardCharsets.UTF_8)));

    assertEquals("<a> & b", document.getElementsByTagName("text").item(0).getTextContent());
  }

  private static Tally tally(String outcome, int count, int millis) {
    Histogram histogram = Tally.newHistogram();
    histogram.recordValueWithCount(millis * 1000L, count);
    return Tally.of(new Series("eu", Series.Role.READ, "hotel", outcome), histogram);
  }

  private static Result result(Tally... tallies) {
    var warmUp = new Second(List.of(tally("home", 1000, 500)), List.of());
    var timed =
        new Second(
            List.of(tallies),
            List.of(new Measure("db-1", "home", true, Measure.Name.DATABASE_READS, 15)));
    return new Result(
        new DataSet("fernway", 0.1, 1),
        "",
        List.of("eu"),
        new ScenarioChoice("steady", "eu", 0, 1),
        1,
        Verdict.NOTHING,
        Map.of(),
        List.of(warmUp, timed));
  }
}
