package tidemark.cli;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Gives a node's flag that was left out its value from the environment, else the config file. */
final class NodeDefaults implements IDefaultValueProvider {
  private static final String CONFIG = "--config";

  private final Function<String, @Nullable String> environment;
  private @Nullable Properties file;

  NodeDefaults() {
    this(System::getenv);
  }

  NodeDefaults(Function<String, @Nullable String> environment) {
    this.environment = environment;
  }

  @Override
  public @Nullable String defaultValue(ArgSpec argument) throws IOException {
    if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
      return null;
    }
    String value = fromEnvironment(option.longestName());
    value = value != null ? value : file(option.command()).getProperty(key(option.longestName()));
    // Picocli would take a dollar sign for the start of a variable.
    return value == null ? null : value.replace("$", "$$");
  }

  private @Nullable String fromEnvironment(String flag) {
    return environment.apply("TIDEMARK_" + key(flag).replace('-', '_').toUpperCase(Locale.ROOT));
  }

  static String key(String flag) {
    return flag.substring("--".length());
  }

  private Properties file(CommandSpec command) throws IOException {
    if (file == null) {
      List<String> given = command.findOption(CONFIG).originalStringValues();
      String path = given.isEmpty() ? fromEnvironment(CONFIG) : given.getLast();
      if (path == null) {
        return new Properties();
      }
      file = read(Path.of(path), command);
    }
    return file;
  }

  private static Properties read(Path path, CommandSpec command) {
    Properties settings = new Settings();
    try {
      settings.load(new StringReader(Files.readString(path).replaceFirst("^\uFEFF", "")));
    } catch (IllegalArgumentException e) {
      throw new CommandLine.ParameterException(command.commandLine(), path + ": " + e.getMessage());
    } catch (IOException e) {
      throw new CommandLine.ParameterException(
          command.commandLine(), "cannot read the config file " + path + ": " + e);
    }
    for (String key : settings.stringPropertyNames()) {
      if (!command.optionsMap().containsKey("--" + key)) {
        throw new CommandLine.ParameterException(
            command.commandLine(), path + ": '" + key + "' is not a setting of this command");
      }
    }
    return settings;
  }

  /** Refuses the lines that would otherwise mean something else than they seem to. */
  @SuppressWarnings("serial")
  private static final class Settings extends Properties {
    private static final Pattern COMMENT = Pattern.compile("(^|\\s)#");

    /** Any other error would quote the value, with its password. */
    private static final Pattern JOINED_URL = Pattern.compile(".postgres(ql)?://");

    @Override
    public synchronized @Nullable Object put(Object key, Object value) {
      if (containsKey(key)) {
        throw new IllegalArgumentException("'%s' is set twice".formatted(key));
      }
      if (COMMENT.matcher(value.toString()).find()) {
        throw new IllegalArgumentException(
            "after '%s', a comment needs a line of its own".formatted(key));
      }
      if (JOINED_URL.matcher(value.toString()).find()) {
        throw new IllegalArgumentException(
            "the line of '%s' runs on into the next: take the \\ off its end".formatted(key));
      }
      return super.put(key, value.toString().strip());
    }
  }
}
