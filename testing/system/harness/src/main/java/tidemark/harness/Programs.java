package tidemark.harness;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tidemark.cli.Main;

/** Runs other programs for a test. */
public final class Programs {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private Programs() {}

  /** How a program ended, and both of its streams. */
  public record Outcome(int exitCode, String output) {
    public String requireSuccess() {
      if (exitCode != 0) {
        throw new AssertionError("exit code " + exitCode + ":\n" + output);
      }
      return output;
    }
  }

  public static ProcessBuilder tidemark(String... arguments) {
    return tidemark(List.of(arguments));
  }

  /** The {@code tidemark} command on this JVM's class path. */
  public static ProcessBuilder tidemark(List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"));
    command.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(arguments);
    ProcessBuilder program = new ProcessBuilder(command);
    // The optimizing compiler takes half of a short-lived node's CPU time, and tests time nothing.
    program
        .environment()
        .putIfAbsent("TIDEMARK_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC");
    return program;
  }

  /** Starts a program, which ends with this JVM at the latest. */
  public static Process start(ProcessBuilder program, Path output) throws IOException {
    Process process = program.redirectErrorStream(true).redirectOutput(output.toFile()).start();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> kill(process)));
    return process;
  }

  /** Ends a program and those that it started. */
  public static void kill(Process process) {
    if (process.isAlive()) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().onExit().join();
    }
  }

  /** Runs a program to its end. */
  public static Outcome run(ProcessBuilder program) throws IOException, InterruptedException {
    Path output = Files.createTempFile("tidemark-test", ".out");
    try {
      Process process = start(program, output);
      process.getOutputStream().close();
      if (!process.waitFor(TIMEOUT)) {
        kill(process);
        throw new AssertionError(
            program.command().getFirst() + " did not end:\n" + Files.readString(output));
      }
      return new Outcome(process.exitValue(), Files.readString(output));
    } finally {
      Files.delete(output);
    }
  }

  /** Where a program is on the PATH, for a test that skips without it. */
  public static Optional<Path> find(String name) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
        .map(folder -> Path.of(folder, name))
        .filter(Files::isExecutable)
        .findFirst();
  }
}
