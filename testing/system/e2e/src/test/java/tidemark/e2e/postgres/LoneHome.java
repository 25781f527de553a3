package tidemark.e2e.postgres;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import tidemark.harness.Programs;
import tidemark.harness.Session;
import tidemark.testkit.FreePorts;

/**
 * One home node with certificates, in front of PostgreSQL. Its password file is {@code pgpass} in
 * its folder.
 *
 * @param password that of the user {@code tidemark}, who may see the status page
 */
record LoneHome(Path dir, Process process, int port, String password) implements AutoCloseable {
  static LoneHome start(Path dir, String url) throws IOException, InterruptedException {
    int port = FreePorts.block();
    String made =
        Programs.run(Programs.tidemark("init", "--dir=" + dir.resolve("secrets"), "db-1=127.0.0.1"))
            .requireSuccess();
    ProcessBuilder node =
        command(
            dir,
            "db",
            "--name=db-1",
            "--sql-port=" + port,
            "--http-port=" + (port + 1),
            "--node-port=" + (port + 2),
            "--db=db-1=127.0.0.1:" + (port + 2),
            "--memory=64m",
            "--data-dir=" + dir.resolve("data"),
            "--secrets=" + dir.resolve("secrets/nodes/db-1"),
            "--postgres=" + url);
    String password = made.replaceFirst("(?s).*password: (\\S+).*", "$1");
    return new LoneHome(dir, Programs.start(node, dir.resolve("db-1.log")), port, password);
  }

  /** The {@code tidemark} command, with a folder's password file. */
  static ProcessBuilder command(Path dir, String... arguments) {
    ProcessBuilder program = Programs.tidemark(arguments);
    program.environment().put("PGPASSFILE", dir.resolve("pgpass").toString());
    return program;
  }

  Session connect(String database, String role, String password, String options)
      throws SQLException {
    String url =
        "jdbc:postgresql://127.0.0.1:%d/%s?socketTimeout=60&sslmode=verify-full&sslrootcert=%s%s"
            .formatted(port, database, dir.resolve("secrets/ca.crt"), options);
    return new Session(DriverManager.getConnection(url, role, password));
  }

  String statusPage(String secret) {
    return "https://tidemark:%s@127.0.0.1:%d/".formatted(secret, port + 1);
  }

  @Override
  public void close() {
    Programs.kill(process);
  }
}
