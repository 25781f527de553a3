package tidemark.sql.exec;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted sources, so that a limit over a union reads only the start of each. A source cannot
 * be paused, so it is read again for each portion, which is larger than all before it.
 *
 * @param keys their positions are among the {@code columns}
 */
public record MergedRows(List<Source> sources, SavedSlots columns, List<SortKey> keys)
    implements RowProducer {
  private static final int FIRST_PORTION = 32;
  private static final int GROWTH = 4;

  /** One that is not sorted is read whole. */
  public record Source(RowProducer rows, boolean isSorted) {}

  @Override
  public boolean forEach(Run run, Sink sink) {
    Run.Memory memory = run.memory();
    List<Portions> open =
        new ArrayList<>(sources.stream().map(each -> new Portions(each, run, memory)).toList());
    Comparator<Portions> byNextRow =
        (one, other) -> compare(one.waiting.element(), other.waiting.element());
    open.removeIf(Portions::isFinished);
    boolean goesOn = true;
    while (goesOn && !open.isEmpty()) {
      Portions first = Collections.min(open, byNextRow);
      @Nullable Object[] row = first.waiting.remove();
      memory.drop(row);
      columns.restore(row, run);
      goesOn = sink.accept();
      if (goesOn && first.isFinished()) {
        open.remove(first);
      }
    }
    memory.release();
    return goesOn;
  }

  private int compare(@Nullable Object[] one, @Nullable Object[] other) {
    int order = 0;
    for (int i = 0; order == 0 && i < keys.size(); i++) {
      order = keys.get(i).compare(one, other);
    }
    return order;
  }

  private final class Portions {
    final ArrayDeque<@Nullable Object[]> waiting = new ArrayDeque<>();
    private final Source source;
    private final Run run;
    private final Run.Memory memory;
    private long rowsRead;
    private boolean isExhausted;

    Portions(Source source, Run run, Run.Memory memory) {
      this.source = source;
      this.run = run;
      this.memory = memory;
    }

    /** It reads on if no row is waiting. */
    boolean isFinished() {
      if (waiting.isEmpty() && !isExhausted) {
        readPortion();
      }
      return waiting.isEmpty();
    }

    private void readPortion() {
      long given = rowsRead;
      long end = source.isSorted ? Math.max(FIRST_PORTION, GROWTH * given) : Long.MAX_VALUE;
      List<@Nullable Object[]> portion = new ArrayList<>();
      rowsRead = 0;
      isExhausted =
          source.rows.forEach(
              run,
              () -> {
                if (++rowsRead > given) {
                  portion.add(columns.save(run));
                  memory.hold(portion.getLast());
                }
                return rowsRead < end;
              });
      if (!source.isSorted) {
        portion.sort(MergedRows.this::compare);
      }
      waiting.addAll(portion);
    }
  }
}
