package tidemark.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import tidemark.net.Peer;
import tidemark.node.NodeSettings;
import tidemark.node.Secrets;

class NodeSettingsTest {
  private static final String CACHE = "--name=eu-1 --site=eu --db=db-1=127.0.0.1:7400";

  @TempDir private Path dir;

  @Test
  void aFlagBeatsTheEnvironmentWhichBeatsTheFile() throws IOException {
    Path file =
        Files.writeString(
            dir.resolve("node.conf"),
            """
            # Spaces around a value do not count.
            name = eu-1\s
            site = eu
            db = a=127.0.0.1:1, b=127.0.0.1:3
            sql-port = 1
            http-port = 1
            node-port = 1
            memory = 1.5g
            """);
    NodeSettings settings =
        parse(
                "--sql-port=3",
                Map.of(
                    "TIDEMARK_CONFIG",
                    file.toString(),
                    "TIDEMARK_SQL_PORT",
                    "2",
                    "TIDEMARK_HTTP_PORT",
                    "2"))
            .settings();
    assertEquals(
        List.of(3, 2, 1), List.of(settings.sqlPort(), settings.httpPort(), settings.nodePort()));
    assertEquals(new Peer("eu-1", "eu", "127.0.0.1:1"), settings.self());
    assertEquals(List.of("a", "b"), settings.replicas().stream().map(Peer::name).toList());
    assertEquals(3L << 29, settings.memoryBytes());
  }

  @Test
  void dollarSignsInASettingStayAsTheyAre() {
    String password = "pa$$wo${sys:user.name}rd$";
    CommandLine line = new CommandLine(new DbCommand());
    line.setDefaultValueProvider(new NodeDefaults(Map.of("TIDEMARK_POSTGRES", password)::get))
        .parseArgs("--name=db-1", "--data-dir=" + dir);
    assertEquals(password, line.getCommandSpec().findOption("--postgres").getValue());
  }

  @Test
  void aSwitchThatIsGivenTwiceStaysOn() {
    Map<String, String> environment = Map.of("TIDEMARK_INSECURE", "true");
    assertNotNull(parse(CACHE + " --bind=0.0.0.0 --insecure", environment).settings());
  }

  @Test
  void aFileFromWindowsListsTablesAsPeopleWriteThem() throws IOException {
    Path file =
        Files.writeString(dir.resolve("node.conf"), "\uFEFFexclude = logs, public.cards ,a.b\r\n");
    CommandLine line = new CommandLine(new CacheCommand());
    line.setDefaultValueProvider(new NodeDefaults(Map.of("TIDEMARK_CONFIG", file.toString())::get))
        .parseArgs(CACHE.split(" ", -1));
    assertEquals(
        Set.of("logs", "cards", "a.b"), line.getCommandSpec().findOption("--exclude").getValue());
  }

  @Test
  void aCacheNamesItselfAfterItsSiteAndAddress() {
    assertEquals(
        "eu.127-0-0-1-7400", parse("--site=eu --db=a=h:1", Map.of()).settings().self().name());
    String host = ".caches.tidemark.svc.cluster.local".repeat(3);
    String name = NodeNames.ofAddress("eu", "cache-0" + host, 7400);
    assertEquals(name, NodeNames.check(name));
    assertNotEquals(name, NodeNames.ofAddress("eu", "cache-0" + host, 7402));
  }

  @Test
  void aCachesHeapFitsItsContainer() {
    String machine = "MemTotal:       67108864 kB";
    assertTrue(ContainerLimit.of(64L << 30, machine).isEmpty());
    long limit = ContainerLimit.of(8L << 30, machine).orElseThrow();
    assertTrue(
        JvmOptions.forCache(JvmOptions.cacheMemoryWithin(limit), 1, 1).contains("-Xmx6588m"));
  }

  @Test
  void aMisspeltSettingIsAnError() throws IOException {
    Path file = Files.writeString(dir.resolve("node.conf"), "memroy = 2g");
    Exception error =
        assertThrows(
            CommandLine.ParameterException.class,
            () -> parse(CACHE + " --config=" + file, Map.of()));
    assertTrue(error.getMessage().contains("'memroy' is not a setting"), error.getMessage());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          exclude = logs, cards # numbers | a comment needs a line of its own
          exclude = logs;exclude = cards  | 'exclude' is set twice
          exclude = "logs,cards"          | without quotes
          include = 'logs'                | without quotes
          exclude = logs cards            | commas between names
          exclude = a\\;postgres = postgres://u:pw@h/d | runs on into the next
          exclude = log%                  | commas between names
          exclude = [logs, cards]         | commas between names
          exclude = logs,\u00a0cards      | commas between names
          """)
  void aFileThatWouldMeanSomethingElseIsAnError(String lines, String explanation)
      throws IOException {
    Path file = Files.writeString(dir.resolve("node.conf"), lines.replace(';', '\n'));
    CommandLine line =
        new CommandLine(new DbCommand()).setDefaultValueProvider(new NodeDefaults(_ -> null));
    Exception error =
        assertThrows(
            CommandLine.ParameterException.class,
            () -> line.parseArgs("--name=db-1", "--data-dir=" + dir, "--config=" + file));
    assertTrue(error.getMessage().contains(explanation), error.getMessage());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          db    | data-dir =                  | is empty
          db    | data-dir = "/var/lib/db-1"  | without quotes
          db    | data-dir = ~/db-1           | in full
          cache | data-dir = '/var/cache/eu'  | without quotes
          cache | exclude = logs cards        | commas between tables
          cache | exclude = "logs,cards"      | commas between tables
          cache | exclude = *_log             | commas between tables
          """)
  void aPathOrATableThatWouldBeTakenAsWrittenIsAnError(String role, String line, String explanation)
      throws IOException {
    Path file = Files.writeString(dir.resolve("node.conf"), line);
    Exception error =
        assertThrows(
            CommandLine.ParameterException.class,
            () -> Main.commandLine(role).parseArgs(role, "--config=" + file));
    assertTrue(error.getMessage().contains(explanation), error.getMessage());
  }

  @Test
  void aCacheTakesAnOddNameInQuotes() {
    CommandLine line = new CommandLine(new CacheCommand());
    line.parseArgs("--exclude=\"old cards\",\"a.b\".\"c\"");
    assertEquals(
        Set.of("old cards", "\"a.b\".\"c\""),
        line.getCommandSpec().findOption("--exclude").getValue());
  }

  @Test
  void anEmptyListOfTablesIsNone() {
    TableOptions tables = CommandLine.populateCommand(new TableOptions(), "--include=");
    assertEquals(List.of(), tables.flags());
  }

  @Test
  void listensBeyondLoopbackOnlyWhenToldThatItMay() throws IOException {
    assertTrue(parse(CACHE, Map.of()).settings().bind().isLoopbackAddress());
    assertTrue(
        parse(CACHE + " --bind=0.0.0.0 --insecure", Map.of())
            .settings()
            .bind()
            .isAnyLocalAddress());
    assertThrows(
        UserError.class,
        parse(CACHE + " --bind=0.0.0.0", Map.of("TIDEMARK_INSECURE", "false"))::settings);
    for (Path file : new Secrets(dir).files()) {
      Files.createFile(file);
    }
    assertNotNull(parse(CACHE + " --bind=0.0.0.0 --secrets=" + dir, Map.of()).settings().secrets());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--name=x --db=a=h:1 | --site is required",
        "--name=x --site=eu | --db is required",
        "--name=../x --site=eu --db=a=h:1 | is not a name",
        "--name=x --site=eu --db=a=h | NAME=HOST:PORT",
        "--name=x --site=eu --db=a=h:1,a=h:2 | names a twice",
        "--name=x --site=eu --db=a=h:70000 | is not a port",
        CACHE + " --memory=lots | is not a size",
        CACHE + " --memory=512 | between 1m and 4t",
        CACHE + " --host=0.0.0.0 --insecure | give that to --bind",
        CACHE + " --bind=0.0.0.0 | without TLS and passwords",
        CACHE + " --secrets=missing | cannot read missing/ca.crt",
        CACHE + " --config=missing | cannot read the config file"
      })
  void aMistakeIsNamed(String flags, String explanation) {
    Exception error = assertThrows(RuntimeException.class, () -> parse(flags, Map.of()).settings());
    assertTrue(error.getMessage().contains(explanation), error.getMessage());
  }

  private static CacheCommand parse(String flags, Map<String, String> environment) {
    CacheCommand command = new CacheCommand();
    new CommandLine(command)
        .setDefaultValueProvider(new NodeDefaults(environment::get))
        .parseArgs(flags.split(" ", -1));
    return command;
  }
}
