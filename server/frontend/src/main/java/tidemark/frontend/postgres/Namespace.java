package tidemark.frontend.postgres;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.frontend.session.StatementContext;
import tidemark.sql.syntax.Statement;

/** A connection's prepared statements and portals. The empty name is the unnamed one of each. */
final class Namespace {
  static final int MAX_STATEMENTS = 10_000;
  static final int MAX_PORTALS = 100;

  /** A parsed and planned statement takes far more memory than its text. */
  private static final int BYTES_PER_CHAR = 8;

  private static final int BYTES_PER_STATEMENT = 256;
  private static final int BYTES_PER_COLUMN = 48;

  private record Entry(ClientStatement statement, long bytes) {}

  private Map<String, Entry> statements = Map.of();
  private Map<String, Portal> portals = Map.of();
  private @Nullable Entry unnamedStatement;
  private @Nullable Portal unnamedPortal;
  private long statementBytes;

  /** The maps start out shared, with nobody or with the original of a fork. */
  private boolean ownsStatements;

  private boolean ownsPortals;

  /** A copy to look ahead with. It must not be used once the original has changed. */
  Namespace fork() {
    Namespace fork = new Namespace();
    fork.statements = statements;
    fork.portals = portals;
    fork.unnamedStatement = unnamedStatement;
    fork.unnamedPortal = unnamedPortal;
    return fork;
  }

  /** Gives false while it waits for a catalog. */
  boolean parse(Message.Parse message, StatementContext scope) {
    String name = message.statement;
    if (name.isEmpty()) {
      unnamedStatement = null;
    } else if (statements.containsKey(name)) {
      throw new SqlException("42P05", "prepared statement \"" + name + "\" already exists");
    } else if (statements.size() >= MAX_STATEMENTS) {
      throw tooMany(MAX_STATEMENTS, "prepared statements");
    }
    ClientStatement statement = message.statement(scope);
    if (statement == null) {
      return false;
    }
    Entry entry =
        new Entry(
            statement,
            BYTES_PER_STATEMENT
                + message.preparedBytes()
                + (long) BYTES_PER_CHAR * message.sql.length()
                + (long) BYTES_PER_COLUMN * statement.prepared().columns().size());
    if (name.isEmpty()) {
      unnamedStatement = entry;
    } else {
      ownStatements().put(name, entry);
      statementBytes += entry.bytes;
    }
    return true;
  }

  /** Gives false while it waits for a catalog. */
  boolean bind(Message.Bind message, StatementContext scope) {
    String name = message.portal;
    if (!name.isEmpty() && portals.containsKey(name)) {
      throw new SqlException("42P03", "portal \"" + name + "\" already exists");
    }
    if (!name.isEmpty() && portals.size() >= MAX_PORTALS) {
      throw tooMany(MAX_PORTALS, "open portals");
    }
    Portal portal = message.portal(statement(message.statement), scope);
    if (portal == null) {
      return false;
    }
    if (name.isEmpty()) {
      unnamedPortal = portal;
    } else {
      ownPortals().put(name, portal);
    }
    return true;
  }

  void bindUnnamed(Portal portal) {
    unnamedPortal = portal;
  }

  ClientStatement statement(String name) {
    Entry entry = name.isEmpty() ? unnamedStatement : statements.get(name);
    if (entry == null) {
      throw new SqlException("26000", "prepared statement \"" + name + "\" does not exist");
    }
    return entry.statement;
  }

  Portal portal(String name) {
    Portal portal = name.isEmpty() ? unnamedPortal : portals.get(name);
    if (portal == null) {
      throw new SqlException("34000", "portal \"" + name + "\" does not exist");
    }
    return portal;
  }

  /**
   * Stops the query of a portal that is about to be closed. A fork must not, as it shares portals.
   */
  void finishPortal(String name) {
    Portal portal = name.isEmpty() ? unnamedPortal : portals.get(name);
    if (portal != null) {
      portal.finish();
    }
  }

  void close(Message message) {
    if (!message.isOfPortal) {
      closeStatement(message.statement);
    } else if (message.portal.isEmpty()) {
      unnamedPortal = null;
    } else {
      ownPortals().remove(message.portal);
    }
  }

  /** Does this side's part of {@code DEALLOCATE}, {@code DISCARD ALL} and a transaction's end. */
  void apply(Statement statement) {
    boolean discardsAll = statement instanceof Statement.Discard(String what) && what.equals("ALL");
    if (discardsAll
        || statement instanceof Statement.Commit
        || statement instanceof Statement.Rollback) {
      closePortals();
    }
    if (statement instanceof Statement.Deallocate(String name) && name != null) {
      statement(name);
      closeStatement(name);
    } else if (statement instanceof Statement.Deallocate || discardsAll) {
      statements = Map.of();
      ownsStatements = false;
      statementBytes = 0;
    }
  }

  void closeUnnamed() {
    unnamedStatement = null;
    unnamedPortal = null;
  }

  /** Portals last as long as their transaction. */
  void closePortals() {
    unnamedPortal = null;
    portals = Map.of();
    ownsPortals = false;
  }

  long heldBytes() {
    long bytes = statementBytes;
    bytes += unnamedStatement == null ? 0 : unnamedStatement.bytes;
    bytes += unnamedPortal == null ? 0 : unnamedPortal.heldBytes();
    if (ownsPortals) {
      for (Portal portal : portals.values()) {
        bytes += portal.heldBytes();
      }
    }
    return bytes;
  }

  private void closeStatement(String name) {
    if (name.isEmpty()) {
      unnamedStatement = null;
      return;
    }
    Entry closed = ownStatements().remove(name);
    statementBytes -= closed == null ? 0 : closed.bytes;
  }

  private Map<String, Entry> ownStatements() {
    if (!ownsStatements) {
      statements = new HashMap<>(statements);
      ownsStatements = true;
    }
    return statements;
  }

  private Map<String, Portal> ownPortals() {
    if (!ownsPortals) {
      portals = new HashMap<>(portals);
      ownsPortals = true;
    }
    return portals;
  }

  private static SqlException tooMany(int limit, String what) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED, "a connection has at most " + limit + " " + what);
  }
}
