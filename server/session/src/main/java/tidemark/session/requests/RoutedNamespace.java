package tidemark.session.requests;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.session.text.Text;

/**
 * A session's prepared statements. The empty name is the unnamed one. A change that has been sent
 * to PostgreSQL is taken to succeed, since the next message may follow at once, but counts for good
 * only when it has been answered.
 */
public final class RoutedNamespace {
  private static final int MAX_CLOSED = 1_000;

  /** A Parse, or with no statement a Close, that awaits its answer. */
  public static final class Change {
    private final String name;
    private final @Nullable RoutedStatement statement;
    private final long group;

    private Change(String name, @Nullable RoutedStatement statement, long group) {
      this.name = name;
      this.statement = statement;
      this.group = group;
    }
  }

  private final Map<String, RoutedStatement> statements = new HashMap<>();
  private final Map<String, ArrayDeque<Change>> unanswered = new HashMap<>();

  /** Closed in the site, and perhaps still on the session's last connection. */
  private final Set<String> closed = new HashSet<>();

  /** Whether the session has run a {@code PREPARE}, whose name only PostgreSQL then knows. */
  public boolean hasPreparedBySql;

  private long lastId;
  private long group;
  private long heldBytes;

  public RoutedStatement create(String name, Text text) {
    return new RoutedStatement(++lastId, name, text);
  }

  public long newId() {
    return ++lastId;
  }

  public void renew(RoutedStatement statement) {
    statement.id = ++lastId;
  }

  public @Nullable RoutedStatement get(String name) {
    ArrayDeque<Change> changes = unanswered.isEmpty() ? null : unanswered.get(name);
    return changes != null ? changes.getLast().statement : statements.get(name);
  }

  public int countNamed() {
    return statements.size() - (statements.containsKey("") ? 1 : 0);
  }

  public Set<String> names() {
    Set<String> names = new HashSet<>(statements.keySet());
    names.addAll(unanswered.keySet());
    names.remove("");
    return names;
  }

  /** Gives a name another statement, or none, without PostgreSQL's knowing. */
  public void changeHere(String name, @Nullable RoutedStatement statement) {
    RoutedStatement old = replace(name, statement);
    if (old != null && old.wasSent) {
      closed.add(name);
    }
  }

  public Change propose(String name, @Nullable RoutedStatement statement) {
    Change change = new Change(name, statement, group);
    unanswered.computeIfAbsent(name, _ -> new ArrayDeque<>(2)).add(change);
    return change;
  }

  /** Does nothing if the change has been settled already. */
  public void settle(Change change, boolean succeeded) {
    // The unnamed statement goes even if its successor fails.
    if (withdraw(change) && (succeeded || change.name.isEmpty())) {
      replace(change.name, succeeded ? change.statement : null);
    }
  }

  /** For one that PostgreSQL has skipped. Gives false if it has been settled already. */
  public boolean withdraw(Change change) {
    ArrayDeque<Change> changes = unanswered.get(change.name);
    if (changes == null || !changes.remove(change)) {
      return false;
    }
    if (changes.isEmpty()) {
      unanswered.remove(change.name);
    }
    return true;
  }

  public void endGroup() {
    group++;
  }

  /**
   * Whether what a message does to a name depends on how an earlier group ends. Home itself sees to
   * the one common case, the use of a named statement whose Parse has failed.
   */
  public boolean isInDoubt(String name, boolean isOnlyUsed) {
    ArrayDeque<Change> changes = unanswered.get(name);
    if (changes == null || (name.isEmpty() && !isOnlyUsed)) {
      return false;
    }
    boolean isLeftToHome = isOnlyUsed && !name.isEmpty();
    return changes.stream()
        .anyMatch(change -> change.group < group && !(isLeftToHome && change.statement != null));
  }

  public boolean hasClosedMany() {
    return closed.size() > MAX_CLOSED;
  }

  public List<String> takeClosed() {
    List<String> names = List.copyOf(closed);
    closed.clear();
    return names;
  }

  public long heldBytes() {
    return heldBytes + 128L * closed.size();
  }

  private @Nullable RoutedStatement replace(String name, @Nullable RoutedStatement statement) {
    RoutedStatement old =
        statement == null ? statements.remove(name) : statements.put(name, statement);
    heldBytes += statement == null ? 0 : statement.heldBytes();
    heldBytes -= old == null ? 0 : old.heldBytes();
    return old;
  }
}
