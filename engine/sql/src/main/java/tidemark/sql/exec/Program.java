package tidemark.sql.exec;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.DifferingZones;
import tidemark.core.Rows;
import tidemark.core.SqlType;
import tidemark.sql.Call;
import tidemark.sql.ScanFilters;

/**
 * What every plan has, whatever it does.
 *
 * @param scans what each table scan depends on, by its number
 * @param constants values that must not fail, even if no row needs them
 * @param readsNewerForms whether its casts take the {@link NewerForms}
 */
public record Program(
    List<SqlType> parameterTypes,
    int slotCount,
    List<Dependency> scans,
    Expr[] constants,
    DifferingZones zones,
    boolean usesTimeZone,
    boolean readsNewerForms) {
  /**
   * The rows and columns of its ranges that a scan depends on.
   *
   * @param pinned those of its columns that a condition gives one value
   * @param positions those of all its columns; null unless some share the top bit
   * @param conditions those that use nothing but the scan's own row and the call
   * @param loader decodes the columns of the conditions
   */
  public record Dependency(
      long columns, long pinned, @Nullable BitSet positions, Expr[] conditions, RowLoader loader) {
    public static final Dependency EVERYTHING =
        new Dependency(Rows.ALL_COLUMNS, 0, null, new Expr[0], RowLoader.NONE);
  }

  public ScanFilters filters(Call call) {
    return new ScanFilters() {
      private final BriefWork work = new BriefWork();
      private @Nullable Run run;

      @Override
      public long columns(int scan) {
        return scans.get(scan).columns;
      }

      @Override
      public long pinnedColumns(int scan) {
        return scans.get(scan).pinned;
      }

      @Override
      public boolean mayTellApart(int scan, byte[] before, byte[] after) {
        BitSet columns = scans.get(scan).positions;
        return columns == null || Rows.mayDifferIn(columns, before, after);
      }

      @Override
      public boolean mayKeep(int scan, byte[] row, int offset, int length) {
        Dependency dependency = scans.get(scan);
        if (dependency.conditions.length == 0) {
          return true;
        }
        try {
          if (run == null) {
            run = new Run(Program.this, call, work, List.of());
          }
          work.startAfresh();
          dependency.loader.load(row, offset, length, run.slots);
          return Expr.allHold(dependency.conditions, run);
        } catch (RuntimeException | StackOverflowError _) {
          // The row would make the statement fail, which is a change in its result. Or it is too
          // costly to test.
          return true;
        }
      }
    };
  }
}
