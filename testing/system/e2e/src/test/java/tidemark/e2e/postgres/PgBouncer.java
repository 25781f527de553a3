package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;
import org.postgresql.ds.PGSimpleDataSource;
import tidemark.harness.Eventually;
import tidemark.harness.Programs;
import tidemark.testkit.FreePorts;

/** PgBouncer in transaction mode, which gives each transaction another connection than the last. */
record PgBouncer(Process process, int port) implements AutoCloseable {
  static final int SERVERS = 3;

  /** Skips the test if it is not installed. */
  static PgBouncer start(Path dir, int serverPort) throws Exception {
    Path program = Programs.find("pgbouncer").orElse(Path.of("/usr/sbin/pgbouncer"));
    assumeTrue(Files.isExecutable(program), "PgBouncer is not installed");
    int port = FreePorts.one();
    String settings =
        """
        [databases]
        shop = host=127.0.0.1 port=%d user=app password=secret
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %d
        unix_socket_dir =
        auth_type = any
        pool_mode = transaction
        server_round_robin = 1
        ignore_startup_parameters = extra_float_digits
        """
            .formatted(serverPort, port);
    String user = System.getProperty("user.name").equals("root") ? "user = nobody" : "";
    Path file = Files.writeString(dir.resolve(port + ".ini"), settings + user);
    Path log = dir.resolve(port + ".log");
    Process process = Programs.start(new ProcessBuilder(program.toString(), file.toString()), log);
    Eventually.expect("PgBouncer", () -> Files.readString(log).contains("process up"));
    List<RawClient> holders = new ArrayList<>();
    for (int i = 0; i < SERVERS; i++) {
      holders.add(new RawClient(port, "app"));
      holders.getLast().run("BEGIN");
    }
    for (RawClient holder : holders) {
      holder.run("COMMIT");
      holder.close();
    }
    return new PgBouncer(process, port);
  }

  /** Releases before 1.21 cannot keep prepared statements. */
  DataSource source() {
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl(
        "jdbc:postgresql://127.0.0.1:%d/shop?user=app&prepareThreshold=0".formatted(port));
    return source;
  }

  @Override
  public void close() {
    Programs.kill(process);
  }
}
