package tidemark.bench.model;

import java.util.List;
import java.util.stream.Stream;

/**
 * The checker's count of answers.
 *
 * @param inDoubt not compared, because a write of unknown outcome touched their rows
 * @param skipped not compared, because the checker was behind or another generator's writes never
 *     arrived
 * @param examples the first few wrong ones
 */
public record Verdict(long right, long wrong, long inDoubt, long skipped, List<String> examples) {
  public static final Verdict NOTHING = new Verdict(0, 0, 0, 0, List.of());

  public Verdict plus(Verdict other) {
    return new Verdict(
        right + other.right,
        wrong + other.wrong,
        inDoubt + other.inDoubt,
        skipped + other.skipped,
        Stream.concat(examples.stream(), other.examples.stream()).toList());
  }
}
