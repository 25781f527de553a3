package tidemark.frontend.routing;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A session's prepared statements. The empty name is the unnamed one. */
final class Namespace {
  private static final int MAX_CLOSED = 1_000;

  private final Map<String, ClientStatement> statements = new HashMap<>();

  /** Closed in the site, and perhaps still on the session's last connection. */
  private final Set<String> closed = new HashSet<>();

  private long lastId;
  private long heldBytes;

  ClientStatement create(String name, Text text) {
    return new ClientStatement(++lastId, name, text);
  }

  @Nullable ClientStatement get(String name) {
    return statements.get(name);
  }

  List<ClientStatement> all() {
    return List.copyOf(statements.values());
  }

  void put(ClientStatement statement) {
    remove(statement.name);
    statements.put(statement.name, statement);
    heldBytes += statement.heldBytes();
  }

  @Nullable ClientStatement remove(String name) {
    ClientStatement removed = statements.remove(name);
    heldBytes -= removed == null ? 0 : removed.heldBytes();
    return removed;
  }

  /** Closes a statement without PostgreSQL's knowing. */
  void closeHere(String name) {
    ClientStatement removed = remove(name);
    if (removed != null && removed.wasSent) {
      closed.add(name);
    }
  }

  boolean hasClosedMany() {
    return closed.size() > MAX_CLOSED;
  }

  List<String> takeClosed() {
    List<String> names = List.copyOf(closed);
    closed.clear();
    return names;
  }

  long heldBytes() {
    return heldBytes + 128L * closed.size();
  }
}
