package tidemark.cli.dev;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.cli.Supervision;
import tidemark.cli.UserError;
import tidemark.node.NodeFaults;

/** One node of a development cluster, across all of its processes. */
final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration FAULT_TIMEOUT = Duration.ofSeconds(10);

  /** The kernel kills a node when the thread that started it ends, so one lasting thread does. */
  private static final ExecutorService STARTER =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("starter").daemon().factory());

  /** Where a node is. Its SQL, HTTP and node ports are consecutive. */
  record Place(
      String name,
      String role,
      String site,
      int sqlPort,
      @Nullable Integer forwardPort,
      Path dataDir,
      Path log) {
    int httpPort() {
      return sqlPort + 1;
    }

    int nodePort() {
      return sqlPort + 2;
    }
  }

  private final Place place;
  private final List<String> command;
  private final Map<String, String> secrets;
  private volatile @Nullable Run run;

  /** The secrets go into its environment, which unlike its command is not shown to other users. */
  NodeProcess(Place place, List<String> command, Map<String, String> secrets) {
    this.secrets = secrets;
    this.place = place;
    this.command = command;
  }

  Place place() {
    return place;
  }

  boolean isAlive() {
    Run current = run;
    return current != null && current.process.isAlive();
  }

  ClusterFile.Entry entry() {
    Run current = run;
    return new ClusterFile.Entry(
        place.name,
        place.role,
        place.site,
        current == null ? 0 : current.process.pid(),
        place.sqlPort,
        place.httpPort(),
        place.forwardPort,
        place.dataDir.toString());
  }

  /** Starts a process, which suffers the faults from its first moment. */
  void start(NodeFaults faults) throws IOException {
    if (isAlive()) {
      throw new UserError("%s is already running", place.name);
    }
    Files.createDirectories(place.dataDir);
    Files.createDirectories(place.log.getParent());
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(place.log.toFile()));
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith("TIDEMARK_") && !name.equals("TIDEMARK_LOG_LEVEL"));
    builder.environment().putAll(secrets);
    if (place.role.equals("db")) {
      // As the launcher does for a replica.
      builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "8");
    }
    try {
      Run started = new Run(STARTER.submit(builder::start).get());
      run = started;
      Thread.ofPlatform().name(place.name).daemon().start(started::readOutput);
      started.send(faults);
    } catch (ExecutionException | InterruptedException e) {
      throw new IOException("could not start " + place.name + ": " + e.getMessage(), e);
    }
  }

  /** Sends the faults, if the node is alive. */
  void send(NodeFaults faults) {
    Run current = run;
    if (current != null) {
      current.send(faults);
    }
  }

  /** Waits until the faults sent are in force. A paused node applies them when it resumes. */
  void awaitFaults() throws InterruptedException {
    Run current = run;
    if (current != null
        && !Waiting.until(
            // A node that is still starting reads its faults only once it has opened its data.
            current.applied == 0 ? FaultInjector.START_TIMEOUT : FAULT_TIMEOUT,
            () -> current.applied >= current.sent || !isAlive() || entry().isPaused())) {
      throw new UserError("%s did not confirm the change; see %s", place.name, place.log);
    }
  }

  /** The other threads run on until the one that got the signal has had a core. */
  void pause() throws IOException, InterruptedException {
    signal("STOP");
    if (!Waiting.until(FAULT_TIMEOUT, () -> !isAlive() || entry().isPaused())) {
      throw new UserError("%s has not paused; see %s", place.name, place.log);
    }
  }

  /** Sends a signal, by its name without {@code SIG}, to a live node. */
  void signal(String signal) throws IOException, InterruptedException {
    signalAll(signal, List.of(requireAlive().process.pid()));
  }

  /** Java can send only SIGTERM and SIGKILL, and closes the pipes when it does. */
  static void signalAll(String signal, List<Long> pids) throws IOException, InterruptedException {
    List<String> kill = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
    pids.forEach(pid -> kill.add(pid.toString()));
    new ProcessBuilder(kill).redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor();
  }

  /** SIGKILL, unless it is dead already. */
  void kill() throws InterruptedException {
    Run current = run;
    if (current != null) {
      current.process.toHandle().destroyForcibly();
      awaitExit();
    }
  }

  void awaitExit() throws InterruptedException {
    if (!Waiting.until(EXIT_TIMEOUT, () -> !isAlive())) {
      throw new UserError("%s has not stopped; see %s", place.name, place.log);
    }
  }

  /** Waits until the node gives 200 for the path. */
  void awaitHttp(String path, Duration timeout) throws InterruptedException {
    boolean answered = Waiting.until(timeout, () -> !isAlive() || answers(path));
    if (!answered || !isAlive()) {
      throw new UserError(
          "%s %s. The end of %s:%n%s",
          place.name,
          answered ? "has stopped" : "is not ready after " + timeout.toSeconds() + " s",
          place.log,
          logTail());
    }
  }

  /** Prints why the node does not serve, if it still does not after so long. */
  void explainDelay(Duration patience) throws InterruptedException {
    if (!Waiting.until(patience, () -> !isAlive() || answers("/readyz"))) {
      ask("/readyz")
          .filter(Answer::isRefusal)
          .ifPresent(answer -> System.out.printf("waiting for %s: %s%n", place.name, answer.text));
    }
  }

  private record Answer(boolean isRefusal, String text) {}

  private boolean answers(String path) {
    return ask(path).filter(answer -> !answer.isRefusal).isPresent();
  }

  private Optional<Answer> ask(String path) {
    try {
      URI uri = URI.create("http://" + Ports.HOST + ":" + place.httpPort() + path);
      HttpURLConnection http = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
      http.setReadTimeout(5_000);
      try {
        boolean isRefusal = http.getResponseCode() != HttpURLConnection.HTTP_OK;
        InputStream body = http.getErrorStream();
        String text = body == null ? "" : new String(body.readAllBytes(), StandardCharsets.UTF_8);
        return Optional.of(new Answer(isRefusal, text.strip()));
      } finally {
        http.disconnect();
      }
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private String logTail() {
    try {
      List<String> lines = Files.readAllLines(place.log);
      return String.join("\n", lines.subList(Math.max(0, lines.size() - 25), lines.size()));
    } catch (IOException e) {
      return e.toString();
    }
  }

  private Run requireAlive() {
    Run current = run;
    if (current == null || !current.process.isAlive()) {
      throw new UserError("%s is not running", place.name);
    }
    return current;
  }

  /** One process. */
  private final class Run {
    final Process process;
    volatile int sent;
    volatile int applied;

    Run(Process process) {
      this.process = process;
    }

    synchronized void send(NodeFaults faults) {
      try {
        process.outputWriter().append(faults.encode()).append('\n').flush();
        sent++;
      } catch (IOException _) {
        // It is dead, and is given the faults again if it is started.
      }
    }

    /** Whatever else the JVM prints belongs in the log. */
    void readOutput() {
      try (BufferedReader lines = process.inputReader()) {
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
          if (line.startsWith(Supervision.APPLIED)) {
            applied = Integer.parseInt(line.substring(Supervision.APPLIED.length()));
          } else {
            Files.writeString(
                place.log, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
          }
        }
      } catch (IOException e) {
        LOG.debug("Lost the output of {}", place.name, e);
      }
    }
  }
}
