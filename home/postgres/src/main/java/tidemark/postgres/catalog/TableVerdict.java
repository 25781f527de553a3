package tidemark.postgres.catalog;

import java.util.List;
import tidemark.postgres.catalog.ServerCatalog.Relation;

/** Whether a table can be mirrored. */
public sealed interface TableVerdict permits Followable, TableVerdict.PassedThrough {
  Relation table();

  /** The reason finishes a sentence such as "It is passed through, as ...". */
  record PassedThrough(Relation table, String reason) implements TableVerdict {}

  /** One for each table that is not a partition. */
  static List<TableVerdict> on(ServerCatalog server) {
    return of(server, new Judge(server, /* isSetUp= */ false));
  }

  /**
   * Likewise, but counting on whole rows as the identity of tables with no primary key. That locks
   * them, and makes their updates write more WAL, so it is left to a person who runs {@code setup}.
   */
  static List<TableVerdict> afterSetUp(ServerCatalog server) {
    return of(server, new Judge(server, /* isSetUp= */ true));
  }

  private static List<TableVerdict> of(ServerCatalog server, Judge judge) {
    return server.tables().values().stream()
        .filter(table -> table.parent() == 0)
        .map(judge::judge)
        .toList();
  }
}
