package tidemark.node.admin;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.DurableFiles;
import tidemark.sql.catalog.TakenOut;

/**
 * Keeps a home node's {@link Orders} in its folder, and hands them to its mirror once they are
 * there.
 */
public final class OrdersFile implements OrderExchange.Store {
  private static final Logger LOG = LoggerFactory.getLogger(OrdersFile.class);

  private final Path file;
  private final Executor writer;
  private final Consumer<TakenOut> mirror;
  private final Orders initial;

  /** It blocks. The writer must run one task at a time. */
  public OrdersFile(Path dataDir, Executor writer, Consumer<TakenOut> mirror) {
    file = dataDir.resolve("taken-out.json");
    this.writer = writer;
    this.mirror = mirror;
    initial = read(file);
    mirror.accept(initial.takenOut());
  }

  private static Orders read(Path file) {
    try {
      return Files.exists(file)
          ? Orders.NONE.merge(Orders.fromJson(Files.readAllBytes(file)))
          : Orders.NONE;
    } catch (IOException | RuntimeException e) {
      LOG.error(
          "Cannot read {}, so only other nodes can say what is taken out: {}", file, e.toString());
      return Orders.NONE;
    }
  }

  @Override
  public Orders initial() {
    return initial;
  }

  @Override
  public void save(Orders orders) {
    writer.execute(
        () -> {
          try {
            DurableFiles.replace(file, new String(AdminJson.write(orders), StandardCharsets.UTF_8));
          } catch (IOException e) {
            // A full disk must not keep a table in the sites, and the other nodes have their
            // copies.
            LOG.error("Cannot save {}: {}", file, e.toString());
          }
          mirror.accept(orders.takenOut());
        });
  }
}
