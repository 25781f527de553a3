package tidemark.e2e;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("tidemark");

  /** The seeded simulator runs these, and can replay only what it hands to them. */
  private static final String[] SIMULATED =
      packages("log results net origin protocol feed home rows cache passthrough");

  /** It runs these too, and hands them their sockets and their threads as well. */
  private static final String[] SIMULATED_WITH_IO =
      packages(
          "forward.link forward.site forward.home session builtin.session pgclient gateway postgres.mirror postgres.connect postgres.accord");

  /** The real machine, and what the simulator has a model of instead. */
  private static final String REAL_EDGES =
      ".*[.](RealMachine|PacedSockets|GatewayServer|HeartbeatSender|ServerSource|TableDrafts|SeenKeys)([$].*)?";

  private static final Pattern AMBIENT =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(.*",
              "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
              "java\\.lang\\.Math\\.random\\(.*",
              "java\\.util\\.UUID\\.randomUUID\\(.*",
              "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
              "java\\.util\\.concurrent\\.(ThreadLocalRandom|Executors|ForkJoinPool)\\..*",
              "java\\.lang\\.Object\\.wait\\(.*",
              "java\\.lang\\.Thread\\..*"));

  private static final Path ROOT = Path.of("../../..");
  private static final Pattern MODULE = Pattern.compile("<module>(.+)</module>");
  private static final Pattern SLEEP = Pattern.compile("\\b(sleep|parkNanos)\\(");

  @Test
  void modulesFormNoCycle() {
    slices().matching("tidemark.(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sql",
        "transport",
        "store",
        "postgres",
        "pgclient",
        "gateway",
        "builtin",
        "session",
        "cache",
        "frontend",
        "forward"
      })
  void aModulesPackagesFormNoCycle(String module) {
    JavaClasses classes = PRODUCT.that(JavaClass.Predicates.resideInAnyPackage(packages(module)));
    slices().matching("tidemark.(**)").should().beFreeOfCycles().check(classes);
  }

  @ParameterizedTest
  @CsvSource({
    "core, core",
    "sql, core",
    "log, core sql",
    "results, core sql log",
    "origin, core sql log results",
    "net, core",
    "passthrough, core net",
    "pgclient, core sql net transport passthrough postgres.connect postgres.catalog postgres.admin postgres.accord",
    "gateway, core sql net transport passthrough postgres.connect postgres.catalog postgres.admin postgres.accord pgclient",
    "protocol, core sql log results origin net",
    "transport, core net",
    "feed, core sql log origin net protocol",
    "home, core sql log results origin net protocol",
    "store, core sql log results origin net",
    "postgres, core sql log origin net store transport.tls",
    "postgres.connect, core sql transport.tls",
    "postgres.accord, core sql net postgres.connect",
    "postgres.catalog, core sql postgres.connect",
    "postgres.admin, core sql postgres.connect postgres.catalog",
    "rows, core sql log origin",
    "disk, core sql log results origin rows",
    "cache, core sql log results origin net protocol rows disk",
    "forward, core net transport passthrough",
    "standby, core sql origin net passthrough postgres.connect postgres.catalog pgclient",
    "session, core sql log results origin net passthrough",
    "builtin.database, core sql log results origin net store",
    "builtin.session, core sql log results origin net passthrough session",
    "frontend, core sql log results origin net passthrough session builtin.session",
    "node, core sql log results origin net protocol transport feed passthrough home store postgres rows disk cache standby session builtin frontend forward pgclient gateway",
    "cli, core sql log results origin net protocol transport feed passthrough home store postgres rows disk cache standby session builtin frontend forward pgclient gateway node bench check"
  })
  void aModuleUsesOnlyThoseBelowIt(String module, String below) {
    noClasses()
        .that()
        .resideInAnyPackage(packages(module))
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAPackage("tidemark..")
                .and(JavaClass.Predicates.resideOutsideOfPackages(packages(module + " " + below))))
        .check(PRODUCT);
  }

  @Test
  void protocolModulesUseNoClockRandomnessOrThreadOfTheirOwn() {
    noClasses()
        .that()
        .resideInAnyPackage(SIMULATED)
        .or()
        .resideInAnyPackage(SIMULATED_WITH_IO)
        .and()
        .haveNameNotMatching(REAL_EDGES)
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "it is ambient",
                access -> AMBIENT.matcher(access.getTarget().getFullName()).matches()))
        .check(PRODUCT);
  }

  @Test
  void protocolModulesDoNoInputOrOutput() {
    noClasses()
        .that()
        .resideInAnyPackage(SIMULATED)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "java.net..", "java.nio.file..", "java.nio.channels..")
        .check(PRODUCT);
  }

  /** A sleep that stands for an event is too short on some machine. Wait for the event instead. */
  @Test
  void noTestSleepsButThoseOnAListThatMayOnlyShrink() throws IOException {
    Properties allowed = new Properties();
    try (InputStream list = ArchitectureTest.class.getResourceAsStream("/sleeps.properties")) {
      allowed.load(list);
    }
    List<String> offenders = new ArrayList<>();
    for (Path source : testSources()) {
      long sleeps = SLEEP.matcher(Files.readString(source)).results().count();
      String name = source.toString().replaceFirst(".*/java/tidemark/(.*)[.]java", "$1");
      if (sleeps > Long.parseLong(allowed.getProperty(name, "0"))) {
        offenders.add(name + "=" + sleeps);
      }
    }
    assertEquals(List.of(), offenders, "these sleep more often than sleeps.properties allows");
  }

  /** Those of all modules, without the benchmarks. */
  private static List<Path> testSources() throws IOException {
    List<Path> sources = new ArrayList<>();
    Matcher module = MODULE.matcher(Files.readString(ROOT.resolve("pom.xml")));
    while (module.find()) {
      Path tests = ROOT.resolve(module.group(1)).resolve("src/test/java");
      if (Files.exists(tests)) {
        try (Stream<Path> files = Files.walk(tests)) {
          files
              .filter(file -> file.toString().matches(".*(?<!Benchmark)[.]java"))
              .forEach(sources::add);
        }
      }
    }
    assertFalse(sources.isEmpty(), "no tests were found");
    return sources;
  }

  private static String[] packages(String modules) {
    return Stream.of(modules.split(" ", -1))
        .map(module -> "tidemark." + module + "..")
        .toArray(String[]::new);
  }
}
