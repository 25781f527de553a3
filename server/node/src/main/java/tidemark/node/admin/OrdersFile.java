package tidemark.node.admin;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.DurableFiles;
import tidemark.postgres.catalog.TakeOutList;

/**
 * Keeps a home node's {@link Orders} in its folder, and hands them to its mirror once they are
 * there. What the mirror adds holds at once, and the {@link OrderExchange} has it saved.
 */
public final class OrdersFile implements OrderExchange.Store, TakeOutList {
  private static final Logger LOG = LoggerFactory.getLogger(OrdersFile.class);

  private final Path file;
  private final Executor writer;
  private volatile Orders orders = Orders.NONE;
  private volatile Standing standing = Standing.NOTHING;

  /** It blocks. The writer must run one task at a time. */
  public OrdersFile(Path dataDir, Executor writer) {
    file = dataDir.resolve("taken-out.json");
    this.writer = writer;
    Orders saved = read(file);
    change(_ -> saved);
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
  public Orders orders() {
    return orders;
  }

  @Override
  public void save(Orders newer) {
    writer.execute(
        () -> {
          try {
            DurableFiles.replace(file, textOf(newer));
          } catch (IOException e) {
            // A full disk must not keep a table in the sites, and the other nodes have their
            // copies.
            LOG.error("Cannot save {}: {}", file, e.toString());
          }
          change(newer::merge);
        });
  }

  @Override
  public Standing standing() {
    return standing;
  }

  @Override
  public void onNamed(String pattern, List<Long> relations) {
    change(old -> old.naming(new Orders.Subject(Orders.Kind.TABLE, pattern), relations));
  }

  @Override
  public String copy() {
    Orders out = orders.standing();
    return out.all().isEmpty() ? "" : textOf(out);
  }

  @Override
  public void onCopy(String text) {
    try {
      Orders copy = Orders.fromJson(text.getBytes(StandardCharsets.UTF_8));
      change(old -> old.mergeCopy(copy, System.currentTimeMillis()));
    } catch (RuntimeException e) {
      LOG.warn("Cannot read a list in PostgreSQL of what is taken out: {}", e.toString());
    }
  }

  private synchronized void change(UnaryOperator<Orders> how) {
    Orders changed = how.apply(orders);
    if (!changed.equals(orders)) {
      orders = changed;
      standing = new Standing(changed.takenOut(), Set.copyOf(changed.relationsOf(_ -> true)));
    }
  }

  private static String textOf(Orders some) {
    return new String(AdminJson.write(some), StandardCharsets.UTF_8);
  }
}
