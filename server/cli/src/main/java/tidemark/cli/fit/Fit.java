package tidemark.cli.fit;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import tidemark.node.status.Words;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.TableVerdict;
import tidemark.postgres.catalog.Translation;
import tidemark.postgres.connect.Link;

/**
 * How well Tidemark would suit a database. It changes nothing there, and runs none of its queries.
 */
public final class Fit {
  private Fit() {}

  /** Lines for an operator. Where a figure cannot be had, they say why. */
  public static List<String> describe(Link link, ServerCatalog server, List<TableVerdict> verdicts)
      throws SQLException {
    List<String> lines =
        new ArrayList<>(
            ReadForecast.describe(
                link, new ReadJudge(Translation.foreseen(server, verdicts), server)));
    lines.add(describeDisk(link, verdicts));
    return lines;
  }

  private static String describeDisk(Link link, List<TableVerdict> verdicts) {
    try {
      return "Each home node needs disk for about %s of rows, or less if they compress well, and for up to 8 GB of log."
          .formatted(Words.size(DiskForecast.bytes(link, verdicts)));
    } catch (SQLException e) {
      return "No forecast of home's disk: "
          + (Link.isLocked(e) ? "a table is locked." : Link.describe(e));
    }
  }
}
