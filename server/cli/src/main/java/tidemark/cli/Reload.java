package tidemark.cli;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import tidemark.node.Node;

/** Reads a running node's settings again, from the same flags, environment and file. */
final class Reload {
  private static final Logger LOG = LoggerFactory.getLogger(Reload.class);

  private final CommandSpec started;

  Reload(CommandSpec started) {
    this.started = started;
  }

  /** The command as it would be if the node were started now; or else a {@link UserError}. */
  NodeCommand read() {
    String[] arguments =
        started.root().commandLine().getParseResult().originalArgs().toArray(String[]::new);
    try {
      return Main.parseNode(arguments);
    } catch (CommandLine.PicocliException e) {
      throw new UserError("%s", String.valueOf(e.getMessage()));
    }
  }

  /** Puts in force all that can change while the node runs, or nothing if a setting is bad. */
  synchronized void run(Node node) {
    try {
      NodeCommand fresh = read();
      fresh.check(fresh.settings());
      Set<String> live = new HashSet<>(((NodeCommand) started.userObject()).takeUp(fresh));
      if (node.relist(fresh.settings().replicas())) {
        live.add("db");
      }
      List<String> waiting =
          started.options().stream()
              .filter(option -> differs(option, fresh.spec()))
              .map(option -> NodeDefaults.key(option.longestName()))
              .filter(name -> !live.contains(name))
              .toList();
      if (waiting.isEmpty()) {
        LOG.info("Reloaded the settings");
      } else {
        LOG.warn("Reloaded the settings, but these need a restart: {}", String.join(", ", waiting));
      }
    } catch (UserError | IllegalArgumentException e) {
      LOG.error("Did not reload the settings, so the old ones stay in force: {}", e.getMessage());
    }
  }

  /**
   * A signal is lost if it comes after the settings were first read, and before it has a handler.
   */
  void runIfChanged(Node node) {
    if (hasChanged()) {
      run(node);
    }
  }

  private boolean hasChanged() {
    try {
      CommandSpec fresh = read().spec();
      return started.options().stream().anyMatch(option -> differs(option, fresh));
    } catch (UserError _) {
      return true;
    }
  }

  private static boolean differs(OptionSpec option, CommandSpec other) {
    return !Objects.equals(option.getValue(), other.findOption(option.longestName()).getValue());
  }
}
