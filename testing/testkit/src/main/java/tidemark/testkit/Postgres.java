package tidemark.testkit;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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

  private static final String ACCESS =
      """
      host all,replication tidemark 127.0.0.1/32 trust
      host all all 127.0.0.1/32 scram-sha-256
      """;

  private final Path programs;
  private final Path folder;
  private final int port;

  private Postgres(Path programs, Path folder, int port) {
    this.programs = programs;
    this.folder = folder;
    this.port = port;
  }

  /**
   * The programs of the usual version, and those in the folder that {@code TIDEMARK_TEST_POSTGRES}
   * names. It skips the calling test if there are none.
   */
  public static List<Path> versions() throws IOException {
    Optional<Path> other =
        Optional.ofNullable(System.getenv("TIDEMARK_TEST_POSTGRES")).map(Path::of);
    return Stream.concat(Stream.of(usualPrograms()), other.stream()).distinct().toList();
  }

  /** Starts a server, or skips the calling test if PostgreSQL is not installed. */
  public static Postgres start() throws IOException {
    return start(usualPrograms());
  }

  public static Postgres start(Path programs) throws IOException {
    return start(programs, List.of());
  }

  /** Starts a server that Tidemark can follow. Roles other than its own need their passwords. */
  public static Postgres startLogical(Path programs) throws IOException {
    return start(programs, List.of("wal_level = logical", "max_slot_wal_keep_size = 4GB"));
  }

  private static Postgres start(Path programs, List<String> settings) throws IOException {
    Postgres server = allot(programs);
    server.run("initdb", "-U", "tidemark", "-A", "trust", "-E", "UTF8", "--locale=C", "-N");
    Files.write(server.data().resolve("postgresql.conf"), settings, StandardOpenOption.APPEND);
    Files.writeString(server.data().resolve("pg_hba.conf"), ACCESS);
    server.resume();
    return server;
  }

  private static Postgres allot(Path programs) throws IOException {
    Path folder = Files.createTempDirectory("tidemark-postgres");
    if (AS_NOBODY) {
      var users = folder.getFileSystem().getUserPrincipalLookupService();
      Files.setOwner(folder, users.lookupPrincipalByName("nobody"));
    }
    return new Postgres(programs, folder, FreePorts.one());
  }

  /** Starts it again after {@link #stop} or {@link #crash}. */
  public void resume() throws IOException {
    resume(Map.of());
  }

  /** The same, with more variables in its environment. */
  public void resume(Map<String, String> environment) throws IOException {
    String options = "-h 127.0.0.1 -k '' -F -c jit=off -c log_min_messages=fatal -p " + port;
    run(environment, "pg_ctl", "start", "-w", "-l", "server.log", "-o", options);
  }

  public void stop() throws IOException {
    run("pg_ctl", "stop", "-w", "-m", "fast");
  }

  public void crash() throws IOException {
    run("pg_ctl", "stop", "-w", "-m", "immediate");
  }

  /** Starts a standby, whose {@code application_name} is {@code standby}. */
  public Postgres startStandby() throws IOException {
    return startStandby(FreePorts.one());
  }

  public Postgres startStandby(int standbyPort) throws IOException {
    Postgres standby = new Postgres(programs, allot(programs).folder, standbyPort);
    String primary = "host=127.0.0.1 user=tidemark application_name=standby port=" + port;
    standby.run("pg_basebackup", "-d", primary, "-D", "data", "-R", "-N", "-c", "fast");
    standby.resume();
    return standby;
  }

  public void promote() throws IOException {
    run("pg_ctl", "promote", "-w");
  }

  /** Copies the files of a stopped server, slots and all. */
  public void saveDisk() throws IOException {
    run("/bin/cp", "-a", "data", "saved");
  }

  /** Starts another primary on that copy. */
  public Postgres startOnSavedDisk(int copyPort) throws IOException {
    Postgres copy = new Postgres(programs, allot(programs).folder, copyPort);
    Files.move(folder.resolve("saved"), copy.data());
    copy.resume();
    return copy;
  }

  /** Puts that copy in the place of a stopped server's files. */
  public void restoreDisk() throws IOException {
    Files.move(data(), folder.resolve("replaced"));
    Files.move(folder.resolve("saved"), data());
  }

  public Path data() {
    return folder.resolve("data");
  }

  public int port() {
    return port;
  }

  @Override
  public void close() throws IOException {
    if (Files.exists(data().resolve("postmaster.pid"))) {
      crash();
    }
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  private void run(String program, String... arguments) throws IOException {
    run(Map.of(), program, arguments);
  }

  private void run(Map<String, String> environment, String program, String... arguments)
      throws IOException {
    List<String> command = new ArrayList<>();
    if (AS_NOBODY) {
      command.addAll(List.of("setpriv", "--reuid=nobody"));
    }
    command.add("env");
    environment.forEach((name, value) -> command.add(name + "=" + value));
    command.add(programs.resolve(program).toString());
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).directory(folder.toFile());
    builder.environment().put("PGDATA", data().toString());
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(command + " failed:\n" + output);
    }
  }

  private static Path usualPrograms() throws IOException {
    List<Path> candidates = new ArrayList<>();
    Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
        .forEach(entry -> candidates.add(Path.of(entry)));
    if (Files.isDirectory(DEBIAN_VERSIONS)) {
      try (Stream<Path> versions = Files.list(DEBIAN_VERSIONS)) {
        versions.sorted().forEach(version -> candidates.add(version.resolve("bin")));
      }
    }
    Optional<Path> found =
        candidates.stream().filter(bin -> Files.isExecutable(bin.resolve("initdb"))).findFirst();
    String lack = "PostgreSQL's initdb is not on PATH or in " + DEBIAN_VERSIONS;
    // A pipeline that skipped these tests would look as green as one that passed them.
    assertTrue(found.isPresent() || System.getenv("CI") == null, lack);
    assumeTrue(found.isPresent(), lack);
    return found.get().resolve("initdb").toRealPath().resolveSibling("");
  }
}
