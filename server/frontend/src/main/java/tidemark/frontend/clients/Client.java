package tidemark.frontend.clients;

import tidemark.core.SqlException;

/** An open connection, as the node that bounds them all sees it. */
public interface Client {
  /** Closes the connection as soon as that interrupts nothing. */
  void closeWhenIdle();

  /** Closes the connection now, and frees what it holds. */
  void evict(SqlException reason);
}
