package tidemark.simulator.model;

import java.util.Set;

/** A statement must fail. If it has several things wrong, the server may name any of them. */
public final class Failure extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Set<String> sqlStates;

  Failure(Set<String> sqlStates) {
    super(sqlStates.toString(), null, false, false);
    this.sqlStates = sqlStates;
  }

  Failure(String sqlState) {
    this(Set.of(sqlState));
  }

  public boolean allows(String sqlState) {
    return sqlStates.contains(sqlState);
  }
}
