package tidemark.bench.report;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tidemark.bench.model.Verdict;
import tidemark.bench.workload.DataSet;
import tools.jackson.databind.json.JsonMapper;

/**
 * A whole run, as stored in a result file.
 *
 * @param warmUpSeconds how many of {@code seconds} came before the timed part
 * @param errorExamples one message for each error code met
 */
public record Result(
    DataSet data,
    String settings,
    List<String> userSites,
    ScenarioChoice scenario,
    int warmUpSeconds,
    Verdict verdict,
    Map<String, String> errorExamples,
    List<Second> seconds) {

  /** A file whose name ends in {@code .gz} is compressed. */
  public static Result read(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return JsonMapper.shared()
          .readValue(isCompressed(file) ? new GZIPInputStream(in) : in, Result.class);
    }
  }

  public void write(Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      JsonMapper.shared().writeValue(isCompressed(file) ? new GZIPOutputStream(out) : out, this);
    }
  }

  private static boolean isCompressed(Path file) {
    return file.toString().endsWith(".gz");
  }

  /** Joins the results of two generators of the same run. */
  public Result plus(Result other) {
    if (!data.equals(other.data)
        || warmUpSeconds != other.warmUpSeconds
        || seconds.size() != other.seconds.size()) {
      throw new IllegalArgumentException("these results are not from the same run");
    }
    Map<String, String> examples = new TreeMap<>(errorExamples);
    examples.putAll(other.errorExamples);
    return new Result(
        data,
        settings,
        userSites,
        scenario,
        warmUpSeconds,
        verdict.plus(other.verdict),
        examples,
        IntStream.range(0, seconds.size())
            .mapToObj(i -> seconds.get(i).plus(other.seconds.get(i)))
            .toList());
  }

  public Window timed() {
    return new Window(seconds.subList(warmUpSeconds, seconds.size()));
  }
}
