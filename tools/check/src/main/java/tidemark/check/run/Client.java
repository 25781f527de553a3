package tidemark.check.run;

import java.sql.SQLException;

/** One user's behaviour. */
interface Client {
  /** Does one thing. If it throws, the connection is given up for a new one. */
  void act(Session session) throws SQLException, InterruptedException;
}
