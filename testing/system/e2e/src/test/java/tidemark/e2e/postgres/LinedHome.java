package tidemark.e2e.postgres;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import tidemark.harness.DevCluster;
import tidemark.harness.Eventually;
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

  /** The role {@code clerk} has written the one row of {@code t} through it. */
  static LinedHome startWithARow(Path dir, String word) throws Exception {
    LinedHome home = start(dir, word);
    home.fronted()
        .direct(
            """
            CREATE TABLE t (id int PRIMARY KEY, v text);
            INSERT INTO t VALUES (1, '');
            ALTER TABLE t OWNER TO app;
            CREATE ROLE clerk LOGIN;
            GRANT ALL ON t TO clerk
            """);
    home.fronted().trustEveryone();
    for (int i = 0; i < NODES; i++) {
      Eventually.expect(
          "a write",
          () -> {
            try (RawClient client = home.connect()) {
              return RawClient.valuesIn(client.run("UPDATE t SET v = ''")).isEmpty();
            }
          });
    }
    return home;
  }

  RawClient connect() throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), "clerk");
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
