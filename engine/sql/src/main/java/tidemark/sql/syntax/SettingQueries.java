package tidemark.sql.syntax;

import org.jspecify.annotations.Nullable;

/**
 * The form in which it is certain how often {@code set_config} is called, and in what order: as
 * items of a select list, for each row of at most one function or {@code VALUES} list, with no
 * other clause.
 */
public final class SettingQueries {
  private SettingQueries() {}

  /** How many items are such calls. It is 0 for a query of any other form. */
  public static int callsIn(@Nullable Command command) {
    return command instanceof Command.Select select && hasOnlyGivenRows(select)
        ? (int)
            select.items().stream()
                .filter(
                    item ->
                        item.node() instanceof Node.FunctionCall call
                            && call.name().equals("set_config"))
                .count()
        : 0;
  }

  private static boolean hasOnlyGivenRows(Command.Select select) {
    return select.hasOnlyItemsAndFrom()
        && select.from().size() <= 1
        && select.from().stream()
            .allMatch(
                from ->
                    switch (from.origin()) {
                      case Command.TableFunction _, Command.ValueList _ -> true;
                      case Command.DerivedTable table -> hasOnlyGivenRows(table.select());
                      default -> false;
                    });
  }
}
