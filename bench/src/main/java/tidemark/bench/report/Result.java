package tidemark.bench.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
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

  public static Result read(Path file) throws IOException {
    return JsonMapper.shared().readValue(Files.readAllBytes(file), Result.class);
  }

  public void write(Path file) throws IOException {
    Files.write(file, JsonMapper.shared().writeValueAsBytes(this));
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
