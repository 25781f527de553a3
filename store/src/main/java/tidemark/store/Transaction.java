package tidemark.store;

import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import tidemark.sql.Catalog;
import tidemark.sql.Plans;
import tidemark.sql.Table;

/** What a transaction has written so far, and the schema as it sees it. */
final class Transaction {
  private final Changes changes;

  /** The primary indexes of the tables that it has read or written. */
  private final Set<Integer> tables = new TreeSet<>();

  private Plans plans;

  Transaction(Plans plans, StoreLimits limits) {
    this(plans, new Changes(limits));
  }

  private Transaction(Plans plans, Changes changes) {
    this.plans = plans;
    this.changes = changes;
  }

  Transaction copy() {
    Transaction copy = new Transaction(plans, changes.copy());
    copy.tables.addAll(tables);
    return copy;
  }

  Changes changes() {
    return changes;
  }

  Plans plans() {
    return plans;
  }

  Catalog catalog() {
    return plans.catalog();
  }

  void use(int indexId) {
    Table table = catalog().tableOfIndex(indexId);
    if (table != null) {
      tables.add(table.primaryKey().id());
    }
  }

  void define(Catalog after) {
    changes.define(catalog(), after);
    plans = new Plans(after);
  }

  /** Whether it can go on after another transaction has made this catalog. */
  boolean survives(Catalog other) {
    return changes.newCatalog() == null
        && tables.stream()
            .allMatch(id -> Objects.equals(catalog().tableOfIndex(id), other.tableOfIndex(id)));
  }

  /** Moves on to the database's plans. It must have survived every schema change up to them. */
  void adopt(Plans current) {
    if (changes.newCatalog() == null) {
      plans = current;
    }
  }
}
