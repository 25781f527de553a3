package tidemark.builtin.database;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import tidemark.core.ByteReader;
import tidemark.core.Rows;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.Shape;

/** Builds calls and writes, and reads results back. */
final class Sql {
  private Sql() {}

  static Call call(String sql, Object... arguments) {
    Object[] values =
        Arrays.stream(arguments)
            .map(a -> a instanceof Integer i ? (Object) i.longValue() : a)
            .toArray();
    return new Call(new Shape(sql, List.of()), Rows.encode(values), "UTC", 0);
  }

  static Write.Step step(String sql, Object... arguments) {
    return new Write.Step(call(sql, arguments), List.of());
  }

  /** Runs an insert for each row, as a load does. */
  static Write.Step copy(String insert, List<Object[]> rows) {
    List<byte[]> more = rows.stream().skip(1).map(row -> call(insert, row).arguments()).toList();
    return new Write.Step(call(insert, rows.getFirst()), more);
  }

  static Write whole(Write.Step... steps) {
    return part(UUID.randomUUID(), 0, Write.Ending.COMMIT, steps);
  }

  static Write part(UUID transaction, int part, Write.Ending ending, Write.Step... steps) {
    return new Write(transaction, part, 0, List.of(), List.of(steps), ending);
  }

  /** Like {@code 1,a;2,b}. */
  static String text(ResultRows rows) {
    List<String> lines = new ArrayList<>();
    for (ByteReader in = new ByteReader(rows.bytes()); in.remaining() > 0; ) {
      lines.add(
          String.join(",", Arrays.stream(Rows.decode(in.bytes())).map(String::valueOf).toList()));
    }
    return String.join(";", lines);
  }

  /** The SQLSTATE of an outcome's error, or {@code ok}. */
  static String state(WriteOutcome outcome) {
    return outcome.error() == null ? "ok" : outcome.error().state();
  }
}
