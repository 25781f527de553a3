package tidemark.e2e.postgres;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import tidemark.harness.DevCluster;
import tidemark.harness.Session;
import tidemark.testkit.Postgres;

/** Three home nodes that reach PostgreSQL over a {@link BrittleLine}. */
record LinedHome(BrittleLine line, Fronted fronted) implements AutoCloseable {
  static final int NODES = 3;

  static LinedHome start(Path dir, String word) throws Exception {
    Postgres server = Postgres.startLogical(Postgres.versions().getLast());
    try (Session admin = new Session(Fronted.connect(server.port(), "postgres", "tidemark", ""))) {
      admin.jdbc().createStatement().execute("CREATE ROLE app LOGIN REPLICATION PASSWORD 'secret'");
      admin.jdbc().createStatement().execute("CREATE DATABASE shop OWNER app");
    }
    BrittleLine line = new BrittleLine(server.port(), word);
    DevCluster cluster =
        DevCluster.start(
            dir,
            "--postgres=postgresql://app:secret@127.0.0.1:" + line.port() + "/shop",
            "--db-nodes=" + NODES,
            "--sites=eu=2",
            "--nodes=1",
            "--memory=64m");
    return new LinedHome(line, new Fronted(server, cluster));
  }

  List<Long> pids() {
    return IntStream.rangeClosed(1, NODES)
        .mapToObj(i -> (long) fronted.cluster().node("db-" + i).pid())
        .toList();
  }

  @Override
  public void close() throws IOException {
    fronted.close();
    line.close();
  }
}
