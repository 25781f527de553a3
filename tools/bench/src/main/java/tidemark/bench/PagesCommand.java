package tidemark.bench;

import static tidemark.bench.TrafficOptions.require;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.pages.Figures;
import tidemark.bench.pages.Lending;
import tidemark.bench.pages.PageRun;

/** {@code tidemark bench pages}. */
@Command(
    name = "pages",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = {
      "Times whole pages of an application that carries no tokens, with one application server for"
          + " each cache of a site. If the site is a hot standby, saves go to home.",
      "Replaces the tables bench_articles and bench_authors. Exits with 1 if an answer is wrong."
    },
    footer = "%nExample: tidemark bench pages --dir D --lend statement --page-rate 500")
@SuppressWarnings("NullAway.Init")
final class PagesCommand implements Callable<Integer> {
  private static final int MAX_ARTICLES = 1_000_000;
  private static final int MAX_PAGE_RATE = 100_000;

  @Spec private CommandSpec spec;
  @Mixin private Servers servers;

  @Option(names = "--at", paramLabel = "SITE", description = "Default: the last site.")
  private @Nullable String site;

  @Option(
      names = "--lend",
      paramLabel = "FOR",
      description =
          "How long a pool lends a connection: for a request, as in Django and Rails, or for a statement, as in Sequelize and Knex. Default: ${DEFAULT-VALUE}.")
  private String lending = "request";

  @Option(
      names = "--pool-size",
      paramLabel = "N",
      description = "Connections of each pool. Default: ${DEFAULT-VALUE}.")
  private int poolSize = 32;

  @Option(
      names = "--page-rate",
      paramLabel = "N",
      description = "Views and edits a second. Default: ${DEFAULT-VALUE}.")
  private double pageRate = 500;

  @Option(
      names = "--edits",
      paramLabel = "PERCENT",
      description = "The pages that load and save an article. Default: ${DEFAULT-VALUE}.")
  private double editPercent = 10;

  @Option(names = "--articles", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int articles = 10_000;

  @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  private int warmUpSeconds = 20;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  private int seconds = 30;

  @Override
  public Integer call() throws Exception {
    Cluster cluster = servers.cluster();
    String at = site == null ? cluster.userSites().getLast() : site;
    require(cluster.sites().contains(at), "--at must be one of " + cluster.sites());
    require(
        articles >= 1 && articles <= MAX_ARTICLES, "--articles must be from 1 to " + MAX_ARTICLES);
    require(
        pageRate >= 1 && pageRate <= MAX_PAGE_RATE,
        "--page-rate must be from 1 to " + MAX_PAGE_RATE);
    require(editPercent >= 0 && editPercent <= 100, "--edits must be from 0 to 100");
    require(
        warmUpSeconds >= 0 && seconds >= 1 && poolSize >= 1,
        "--warm-up cannot be negative, and --duration and --pool-size must be at least 1");
    var settings =
        new PageRun.Settings(
            switch (lending) {
              case "request" -> Lending.REQUEST;
              case "statement" -> Lending.STATEMENT;
              default -> throw new IllegalArgumentException("--lend must be request or statement");
            },
            poolSize,
            articles,
            pageRate,
            editPercent);
    Figures figures;
    try (var run = new PageRun(cluster, at, servers.login(), settings)) {
      figures = run.play(Duration.ofSeconds(warmUpSeconds), Duration.ofSeconds(seconds));
    }
    PrintWriter out = spec.commandLine().getOut();
    figures.print(out);
    out.flush();
    return figures.isAnyAnswerWrong() ? 1 : 0;
  }
}
