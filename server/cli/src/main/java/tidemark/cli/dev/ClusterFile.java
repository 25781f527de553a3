package tidemark.cli.dev;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.cli.UserError;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** {@code cluster.json}: the nodes of a development cluster, dead ones included. */
public record ClusterFile(List<Entry> nodes) {
  private static final String NAME = "cluster.json";
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  /** A node. A dead one keeps its last process id. */
  public record Entry(
      String name,
      String role,
      String site,
      long pid,
      int sqlPort,
      int httpPort,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer forwardPort,
      String dataDir) {

    @JsonIgnore
    public boolean isReplica() {
      return role.equals("db");
    }

    @JsonIgnore
    public boolean isRunning() {
      return !isPaused() && ProcessHandle.of(pid).isPresent();
    }

    /** Asks the kernel, since anyone may have sent the signal. */
    @JsonIgnore
    public boolean isPaused() {
      try {
        return Files.readString(Path.of("/proc/" + pid + "/status")).contains("State:\tT");
      } catch (IOException _) {
        return false;
      }
    }
  }

  public static boolean existsIn(Path dir) {
    return Files.exists(dir.resolve(NAME));
  }

  public static ClusterFile read(Path dir) throws IOException {
    if (!existsIn(dir)) {
      throw new UserError("%s is not a dev cluster's folder: it has no %s", dir, NAME);
    }
    try {
      return JSON.readValue(Files.readAllBytes(dir.resolve(NAME)), ClusterFile.class);
    } catch (JacksonException e) {
      throw new UserError("%s is damaged: %s", dir.resolve(NAME), e.getOriginalMessage());
    }
  }

  /** Replaces the file in one step, so that a reader never sees half of it. */
  void write(Path dir) throws IOException {
    Path draft =
        Files.writeString(dir.resolve(NAME + ".new"), JSON.writeValueAsString(this) + "\n");
    Files.move(draft, dir.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
  }
}
