package tidemark.cli;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.node.admin.Orders;

/** Takes tables and statements out of the sites, puts them back, or lists them. */
@Command(
    description = {
      "Have PostgreSQL answer for a table or a statement, until it is put back. With neither, list what is out.",
      "It returns once that holds in every site, and lasts through restarts. A table stays in the mirror, so putting it back copies nothing. It takes a user who may write."
    })
final class TakeOutCommand implements Callable<Integer> {
  @Mixin private AskedCluster cluster = new AskedCluster();

  @Option(
      names = "--table",
      paramLabel = "NAME",
      description = "A table or a view, as name or schema.name, where * stands for any text.")
  private List<String> tables = List.of();

  @Option(
      names = "--statement",
      paramLabel = "SQL",
      description =
          "A query, as it is sent or as tidemark.queries shows it. Its values, case, spacing and comments do not count.")
  private List<String> statements = List.of();

  @Option(names = "--put-back", description = "Instead, let the sites answer for them again.")
  private boolean putsBack;

  @Override
  public Integer call() throws IOException {
    boolean namesNothing = tables.isEmpty() && statements.isEmpty();
    if (namesNothing && putsBack) {
      throw new UserError("--put-back needs a --table or a --statement");
    }
    StatusClient client = cluster.client();
    if (namesNothing) {
      print(client.takenOut());
    }
    String path = putsBack ? "/v1/put-back/" : "/v1/take-out/";
    for (String table : tables) {
      StatusLines.line(client.post(path + Orders.Kind.TABLE, table));
    }
    for (String statement : statements) {
      StatusLines.line(client.post(path + Orders.Kind.STATEMENT, statement));
    }
    return 0;
  }

  private static void print(Orders orders) {
    if (orders.all().isEmpty()) {
      StatusLines.line("Nothing is taken out.");
    }
    for (Orders.Order order : orders.all()) {
      Instant since = Instant.ofEpochMilli(order.timeMillis()).truncatedTo(ChronoUnit.SECONDS);
      StatusLines.line(
          "%s  %-9s  %s".formatted(since, order.subject().kind(), order.subject().text()));
    }
  }
}
