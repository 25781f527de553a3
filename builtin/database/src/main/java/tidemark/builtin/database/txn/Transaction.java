package tidemark.builtin.database.txn;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import tidemark.core.SqlException;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Table;
import tidemark.sql.plan.Definition;
import tidemark.sql.plan.Plan;
import tidemark.sql.planner.Plans;
import tidemark.store.rows.StoreLimits;

/** What a transaction has written so far, and the schema as it sees it. */
public final class Transaction {
  private static final int MAX_SHAPES = 1_024;

  private final Changes changes;

  /** The primary indexes of the tables that it has read or written. */
  private final Set<Integer> tables = new TreeSet<>();

  private final Set<Shape> shapes = new HashSet<>(4);
  private Map<Integer, Long> newSequences = Map.of();
  private boolean dependsOnWholeSchema;
  private Plans plans;

  public Transaction(Plans plans, StoreLimits limits) {
    this(plans, new Changes(limits));
  }

  private Transaction(Plans plans, Changes changes) {
    this.plans = plans;
    this.changes = changes;
  }

  public Transaction copy() {
    Transaction copy = new Transaction(plans, changes.copy());
    copy.tables.addAll(tables);
    copy.shapes.addAll(shapes);
    copy.newSequences = newSequences.isEmpty() ? Map.of() : new HashMap<>(newSequences);
    copy.dependsOnWholeSchema = dependsOnWholeSchema;
    return copy;
  }

  public Changes changes() {
    return changes;
  }

  public Plans plans() {
    return plans;
  }

  public Catalog catalog() {
    return plans.catalog();
  }

  /**
   * The last value of each sequence that it has made, by id. They are its own until it commits,
   * since other transactions give the same ids to theirs.
   */
  public Map<Integer, Long> newSequences() {
    return newSequences;
  }

  void use(int indexId) {
    Table table = catalog().tableOfIndex(indexId);
    if (table != null) {
      tables.add(table.primaryKey().id());
    }
  }

  void define(Catalog after) {
    Map<Integer, Long> made = new HashMap<>();
    for (Table table : after.tables()) {
      for (Column column : table.columns()) {
        int id = column.sequenceId();
        if (column.generation() != Column.Generation.NONE
            && (id >= catalog().nextId() || newSequences.containsKey(id))) {
          made.put(id, newSequences.getOrDefault(id, 0L));
        }
      }
    }
    newSequences = made;
    changes.define(catalog(), after);
    plans = new Plans(after);
  }

  /** Plans a statement, and notes that the transaction depends on its meaning. */
  Plan plan(Shape shape) {
    Plan plan = plans.plan(shape);
    if (plan instanceof Definition || shape.isLong() || shapes.size() == MAX_SHAPES) {
      dependsOnWholeSchema = true;
    } else {
      shapes.add(shape);
    }
    return plan;
  }

  /**
   * Whether it can go on after another transaction has changed the schema to this. A statement may
   * name a table and yet read nothing of it, so each is planned anew.
   */
  public boolean survives(Plans other) {
    try {
      return !dependsOnWholeSchema
          && tables.stream()
              .allMatch(
                  id ->
                      Objects.equals(catalog().tableOfIndex(id), other.catalog().tableOfIndex(id)))
          && shapes.stream()
              .allMatch(shape -> plans.plan(shape).columns().equals(other.plan(shape).columns()));
    } catch (SqlException noLongerValid) {
      return false;
    }
  }

  /** Moves on to the database's plans. It must have survived every schema change up to them. */
  public void adopt(Plans current) {
    if (changes.newCatalog() == null) {
      plans = current;
    }
  }
}
