package tidemark.testkit;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A real PostgreSQL server in a folder of its own, with collation C. User {@code tidemark} connects
 * to database {@code postgres} with no password.
 */
public final class Postgres implements AutoCloseable {
  private static final Path DEBIAN_VERSIONS = Path.of("/usr/lib/postgresql");

  /** PostgreSQL refuses to run as root. */
  private static final boolean AS_NOBODY = System.getProperty("user.name").equals("root");

  private final Path programs;
  private final Path folder;
  private final int port;

  private Postgres(Path programs, Path folder, int port) {
    this.programs = programs;
    this.folder = folder;
    this.port = port;
  }

  /** Starts a server, or skips the calling test if PostgreSQL is not installed. */
  public static Postgres start() throws IOException {
    Optional<Path> programs = findPrograms();
    assumeTrue(programs.isPresent(), "PostgreSQL's initdb is not on PATH or in " + DEBIAN_VERSIONS);
    Path folder = Files.createTempDirectory("tidemark-postgres");
    if (AS_NOBODY) {
      var users = folder.getFileSystem().getUserPrincipalLookupService();
      Files.setOwner(folder, users.lookupPrincipalByName("nobody"));
    }
    int port;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    Postgres server = new Postgres(programs.get(), folder, port);
    server.run("initdb", "-U", "tidemark", "-A", "trust", "-E", "UTF8", "--locale=C", "-N");
    String options = "-h 127.0.0.1 -k '' -F -c jit=off -c log_min_messages=fatal -p " + port;
    server.run("pg_ctl", "start", "-w", "-l", "server.log", "-o", options);
    return server;
  }

  public int port() {
    return port;
  }

  @Override
  public void close() throws IOException {
    run("pg_ctl", "stop", "-w", "-m", "immediate");
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  private void run(String program, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (AS_NOBODY) {
      command.addAll(List.of("setpriv", "--reuid=nobody"));
    }
    command.add(programs.resolve(program).toString());
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).directory(folder.toFile());
    builder.environment().put("PGDATA", folder.resolve("data").toString());
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(command + " failed:\n" + output);
    }
  }

  private static Optional<Path> findPrograms() throws IOException {
    List<Path> candidates = new ArrayList<>();
    Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
        .forEach(entry -> candidates.add(Path.of(entry)));
    if (Files.isDirectory(DEBIAN_VERSIONS)) {
      try (Stream<Path> versions = Files.list(DEBIAN_VERSIONS)) {
        versions.sorted().forEach(version -> candidates.add(version.resolve("bin")));
      }
    }
    return candidates.stream().filter(bin -> Files.isExecutable(bin.resolve("initdb"))).findFirst();
  }
}
