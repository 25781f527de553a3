package tidemark.bench.workload;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import tidemark.bench.model.Changes;
import tidemark.bench.model.Read;
import tidemark.bench.model.TextRows;
import tidemark.bench.model.Write;
import tidemark.bench.pg.Sql;

/** A schema, its data as a function of scale and seed, its traffic, and the right answers. */
public interface Workload {
  double READS_PER_SITE = 240_000;
  double WRITES = 30_000;
  double USER_WRITE_SHARE = 0.05;

  int MAX_BATCH_ROWS = 100;

  Sql BEGIN = new Sql("begin", "BEGIN");
  Sql COMMIT = new Sql("commit", "COMMIT");

  /** Ids of rows inserted by runs start here, above those of the loaded rows. */
  long FIRST_NEW_ID = 1L << 32;

  /**
   * A table's rows come in {@code groups} of about {@code rowsPerGroup}, in key order where that is
   * cheap.
   */
  record Table(String name, List<String> ddl, int groups, int rowsPerGroup, GroupWriter writer) {}

  interface GroupWriter {
    void write(int group, TextRows out);
  }

  /**
   * A query for part of what earlier runs may have changed, and how to enter one of its rows in the
   * model.
   */
  record Survey(String sql, BiConsumer<Changes, String[]> adopt) {}

  /** One thread's source of operations. {@code seconds} is the time since the run began. */
  interface Traffic {
    Read read(int user, double seconds);

    Write homeWrite(double seconds);

    /** One statement that changes so many neighbouring rows, up to {@link #MAX_BATCH_ROWS}. */
    Write batch(int rows, double seconds);

    /** One that breaks a constraint, on the rows that others read and write most. */
    Write failingWrite(double seconds);

    /** A transaction made at a far site, which inserts a row with {@code newId}. */
    Write userWrite(int user, long newId, double seconds);
  }

  List<Table> tables();

  List<Sql> statements();

  /** Together they cover everything that writes can change. */
  List<Survey> surveys();

  /** Together they cover everything that this write can change. */
  List<Survey> surveys(Write write);

  /** What an ORM reads before it makes this write. */
  Read load(Write write);

  int users();

  /** How many cells the model needs. */
  int cells();

  Traffic traffic(RandomGenerator random);

  /** The write that these {@link Write#words} stand for. */
  Write write(long... words);
}
