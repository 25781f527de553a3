package tidemark.bench;

import java.net.InetSocketAddress;
import java.sql.SQLException;
import tidemark.bench.data.Database;
import tidemark.bench.pg.Login;
import tidemark.bench.workload.DataSet;

/** The small Fernway data set that a development cluster starts with. */
public final class Sample {
  private static final DataSet DATA = new DataSet("fernway", 0.0002, 1);

  private Sample() {}

  /** Loads it, unless Fernway data of any size is there already. */
  public static void load(InetSocketAddress sqlPort) throws SQLException {
    var database = new Database(sqlPort, Login.DEV, 4);
    if (database.contents(DATA.workload()).filter(Database.Contents::complete).isEmpty()) {
      database.load(DATA, _ -> {});
    }
  }
}
