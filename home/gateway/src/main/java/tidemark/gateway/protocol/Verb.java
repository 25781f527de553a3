package tidemark.gateway.protocol;

import java.util.List;
import java.util.Set;

/**
 * How a statement bears on its transaction. That is all that home reads from its first words, since
 * PostgreSQL tells what it has changed.
 */
enum Verb {
  BEGIN,
  COMMIT,
  COMMIT_AND_CHAIN,
  PREPARE_TRANSACTION,
  ROLLBACK,
  ROLLBACK_AND_CHAIN,
  /** It makes one, releases it or rolls back to it. */
  SAVEPOINT,

  /** It may have to come before the transaction's first query, as a {@code LOCK} does. */
  PRELUDE,
  /** It changes no rows and no definitions. */
  INERT,
  /** It changes no rows, and may refuse to share its transaction. */
  DEFINITION,

  /** It runs alike in any transaction. */
  WRITE,
  COPY,
  /** It may call a function that writes, or one that refuses to share its transaction. */
  QUERY,
  /** Only a simple query gives a binary cursor's rows as binary. */
  FETCH,
  /** It may commit, unless it shares its transaction. */
  PROCEDURE;

  /** The words after which a statement's first are all read. */
  static final int LEADING_WORDS = 6;

  /** These tell more wherever they stand in a statement. */
  static final List<String> TELLING_WORDS = List.of("select", "as", "immediate", "hold");

  /** Takes words in lower case: the first few of a statement, and the telling ones that it has. */
  static Verb of(List<String> leading, Set<String> telling) {
    String second = leading.size() > 1 ? leading.get(1) : "";
    boolean chains = leading.contains("chain") && !leading.contains("no");
    return switch (leading.isEmpty() ? "" : leading.getFirst()) {
      case "begin", "start" -> BEGIN;
      case "commit", "end" ->
          second.equals("prepared") ? INERT : chains ? COMMIT_AND_CHAIN : COMMIT;
      case "rollback", "abort" -> {
        if (leading.contains("to")) {
          yield SAVEPOINT;
        }
        yield second.equals("prepared") ? INERT : chains ? ROLLBACK_AND_CHAIN : ROLLBACK;
      }
      case "prepare" ->
          second.equals("transaction") && leading.size() == 3 ? PREPARE_TRANSACTION : INERT;
      case "savepoint", "release" -> SAVEPOINT;
      case "lock" -> PRELUDE;
      case "set" -> {
        if (second.equals("constraints") && telling.contains("immediate")) {
          yield QUERY;
        }
        yield leading.stream().anyMatch(word -> word.startsWith("transaction")) ? PRELUDE : INERT;
      }
      case "declare" -> telling.contains("hold") ? QUERY : INERT;
      case "", "close", "deallocate", "discard", "listen", "reset", "show", "unlisten" -> INERT;
      case "delete", "insert", "merge", "truncate", "update" -> WRITE;
      case "copy" -> COPY;
      case "(", "execute", "explain", "move", "select", "table", "values", "with" -> QUERY;
      case "create" ->
          telling.contains("select")
                  || (telling.contains("as")
                      && (leading.contains("table") || leading.contains("materialized")))
              ? QUERY
              : DEFINITION;
      case "fetch" -> FETCH;
      case "call", "do" -> PROCEDURE;
      default -> DEFINITION;
    };
  }

  boolean commits() {
    return this == COMMIT || this == COMMIT_AND_CHAIN || this == PREPARE_TRANSACTION;
  }

  /** That is outside a block, as a {@code CREATE DATABASE} or a {@code COMMIT PREPARED} does. */
  boolean mayCommitByItself() {
    return this == INERT || this == DEFINITION || this == PROCEDURE;
  }

  boolean endsTransaction() {
    return commits() || this == ROLLBACK || this == ROLLBACK_AND_CHAIN;
  }

  /** Whether what has run before it can no longer be refused by itself afterwards. */
  boolean isBoundary() {
    return endsTransaction() || this == SAVEPOINT;
  }

  boolean mayChangeRows() {
    return compareTo(WRITE) >= 0;
  }

  boolean mayWrite() {
    return mayChangeRows() || this == DEFINITION;
  }

  /** Whether a transaction block is open once it has succeeded. */
  boolean leavesBlock(boolean wasInBlock) {
    return switch (this) {
      case BEGIN -> true;
      case COMMIT, PREPARE_TRANSACTION, ROLLBACK -> false;
      default -> wasInBlock;
    };
  }
}
