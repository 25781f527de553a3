package tidemark.bench.load;

import java.util.Locale;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import tidemark.bench.model.Write;
import tidemark.bench.workload.Workload;

/**
 * What kinds of write there are, and how they are sent.
 *
 * @param failingPercent of all writes, those that break a constraint
 * @param batchPercent of the rest of those that no user makes, those of {@code batchRows} rows
 * @param isOrm whether each is a transaction that first loads its row, and that awaits the answer
 *     to every statement
 */
public record WriteMix(double failingPercent, double batchPercent, int batchRows, boolean isOrm) {
  Write draw(
      Workload.Traffic traffic,
      RandomGenerator random,
      int user,
      LongSupplier newIds,
      double seconds) {
    if (random.nextDouble(100) < failingPercent) {
      return traffic.failingWrite(seconds);
    }
    if (user != 0) {
      return traffic.userWrite(user, newIds.getAsLong(), seconds);
    }
    return random.nextDouble(100) < batchPercent
        ? traffic.batch(batchRows, seconds)
        : traffic.homeWrite(seconds);
  }

  public String describe() {
    return String.format(
        Locale.ROOT,
        "%s%% failing, %s%% batches of %d rows%s",
        failingPercent,
        batchPercent,
        batchRows,
        isOrm ? ", as an ORM sends them" : "");
  }
}
