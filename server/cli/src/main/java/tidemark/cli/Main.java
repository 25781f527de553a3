package tidemark.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.Security;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import tidemark.bench.BenchCommand;
import tidemark.check.CheckCommand;
import tidemark.cli.dev.DevCommand;
import tidemark.node.HeadStart;

/** The {@code tidemark} command. */
@Command(
    name = "tidemark",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    versionProvider = Main.Version.class,
    usageHelpWidth = 100,
    sortOptions = false,
    sortSynopsis = false,
    abbreviateSynopsis = true,
    synopsisSubcommandLabel = "COMMAND")
public final class Main {
  private static final String[] DESCRIPTION = {
    "A cache for sites that are far from their database, which is your PostgreSQL or Tidemark's own."
        + " No read is older than what its client has seen, or over 2 s stale. Clients speak the"
        + " PostgreSQL protocol.",
    ""
  };

  private static final String[] FOOTER = {
    "",
    "To try it:",
    "  tidemark dev                  start six sites on this machine, and print how to connect",
    "  tidemark dev --postgres URL   the same, in front of your PostgreSQL",
    "  tidemark fault cut ap         in another terminal: cut a site off from home",
    "  tidemark status               see what each node makes of that",
    "",
    "Only in a checkout:",
    "  tidemark test                 run the tests",
    "  tidemark simulate             run the protocols under a seeded clock and network",
    "  tidemark package              build an archive to install elsewhere",
    "  tidemark package --base IMAGE build a container image",
    "",
    "`tidemark COMMAND --help` explains a command."
  };

  private static final Map<String, Supplier<Object>> COMMANDS = new LinkedHashMap<>();

  static {
    COMMANDS.put("dev", DevCommand::new);
    COMMANDS.put("fault", FaultCommand::new);
    COMMANDS.put("status", StatusCommand::new);
    COMMANDS.put("sessions", SessionsCommand::new);
    COMMANDS.put("take-out", TakeOutCommand::new);
    COMMANDS.put("db", DbCommand::new);
    COMMANDS.put("cache", CacheCommand::new);
    COMMANDS.put("postgres", PostgresCommand::new);
    COMMANDS.put("init", InitCommand::new);
    COMMANDS.put("user", UserCommand::new);
    COMMANDS.put("backup", BackupCommand::new);
    COMMANDS.put("restore", RestoreCommand::new);
    COMMANDS.put("rebuild", RebuildCommand::new);
    COMMANDS.put("bench", BenchCommand::new);
    COMMANDS.put("check", () -> new CheckCommand(CheckedCluster::new));
  }

  private Main() {}

  public static void main(String[] args) {
    // Netty would otherwise take a stack trace for one buffer in 128.
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    // The JVM would keep a name's address for 30 s, whatever its TTL, and a failover moves names.
    Security.setProperty("networkaddress.cache.ttl", "1");
    // While one thread waits for a slow or failed resolver, the others use the last address.
    Security.setProperty("networkaddress.cache.stale.ttl", "60");
    Security.setProperty("networkaddress.cache.negative.ttl", "0");
    String command = args.length > 0 ? args[0] : "";
    if (command.equals("cache") || command.equals("db")) {
      HeadStart.begin();
    }
    if (command.equals("jvm-options")) {
      printJvmOptions(Arrays.copyOfRange(args, 1, args.length));
    } else {
      System.exit(commandLine(args).execute(args));
    }
  }

  /** Holds only the command that the arguments name, if any, since each takes time to load. */
  static CommandLine commandLine(String... args) {
    CommandLine root = new CommandLine(new Main());
    boolean isNamed = args.length > 0 && COMMANDS.containsKey(args[0]);
    COMMANDS.forEach(
        (name, command) -> {
          if (!isNamed || name.equals(args[0])) {
            root.addSubcommand(name, command.get());
          }
        });
    root.getCommandSpec().usageMessage().description(DESCRIPTION).footer(FOOTER);
    return root.setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Path.class, new PlainPath())
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((error, _) -> reportMisuse(error))
        .setExecutionExceptionHandler((error, command, _) -> reportFailure(error, command));
  }

  static NodeCommand parseNode(String[] args) {
    return commandLine(args).parseArgs(args).asCommandLineList().getLast().getCommand();
  }

  /** For the launcher, which must know a node's heap before it starts the node's JVM. */
  private static void printJvmOptions(String[] args) {
    try {
      System.out.println(String.join(" ", parseNode(args).jvmOptions()));
    } catch (CommandLine.PicocliException | UserError _) {
      // The real run meets the same mistake, and reports it.
    }
  }

  private static int reportMisuse(CommandLine.ParameterException error) {
    PrintWriter err = error.getCommandLine().getErr();
    String command = error.getCommandLine().getCommandSpec().qualifiedName();
    err.println(command + ": " + error.getMessage());
    CommandLine.UnmatchedArgumentException.printSuggestions(error, err);
    err.println("See `" + command + " --help`.");
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(Exception error, CommandLine command) throws Exception {
    String message =
        switch (error) {
          case UserError _, IllegalArgumentException _, SQLException _ -> error.getMessage();
          case IOException _ -> describe(error);
          case UncheckedIOException unchecked -> describe(unchecked.getCause());
          default -> throw error;
        };
    LoggerFactory.getLogger(Main.class).debug("The command failed", error);
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + message);
    return CommandLine.ExitCode.SOFTWARE;
  }

  /** The message of a file system error is often just a path. */
  private static String describe(@Nullable Throwable error) {
    return switch (error) {
      case NoSuchFileException missing -> missing.getFile() + " does not exist";
      case AccessDeniedException denied -> "no permission to use " + denied.getFile();
      case FileAlreadyExistsException exists -> exists.getFile() + " already exists";
      case IOException other when other.getMessage() != null -> String.valueOf(other.getMessage());
      case null, default -> String.valueOf(error);
    };
  }

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"tidemark " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
