package tidemark.sql.join;

import java.util.List;
import tidemark.sql.exec.Program;
import tidemark.sql.exec.TableScan;

/** What the choice of a join needs of the statement that is being planned. */
public interface JoinContext {
  Estimator estimator();

  Decisions decisions();

  SubqueryCosts subqueries();

  /** Gives the first of them. */
  int newSlots(int count);

  /** Numbers a scan. */
  int addDependency(Program.Dependency dependency);

  void addScan(TableScan scan);

  /** Subqueries' scans first, then each query's in the order in which it joins them. */
  List<TableScan> scans();

  /** Throws once the statement has taken too much work. */
  void countExpression();

  /**
   * A query of {@code WITH} is planned for each use, and a subquery's cost guessed for each place.
   */
  void countQuery();
}
