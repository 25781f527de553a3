package tidemark.session.passage;

import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.passthrough.wire.FramedMessage;

/**
 * The site's refusal of a statement in a group that is passed through. PostgreSQL is given one that
 * fails in its place, and so skips and rolls back just what it would after an error of its own.
 */
enum ForcedFailure {
  NEWER_TOKEN(
      "tidemark_token_is_newer_than_snapshot",
      SqlState.SERIALIZATION_FAILURE,
      "could not serialize access: the token is later than the transaction's snapshot"),
  MALFORMED_TOKEN(
      "tidemark_token_is_malformed",
      SqlState.INVALID_PARAMETER_VALUE,
      "malformed token: expected a decimal timestamp"),
  UNISSUED_TOKEN(
      "tidemark_token_was_never_issued",
      SqlState.INVALID_PARAMETER_VALUE,
      "the token is ahead of PostgreSQL's log"),
  MAY_NOT_CANCEL("tidemark_may_not_cancel", "42501", "permission denied to cancel query"),
  MAY_NOT_TERMINATE(
      "tidemark_may_not_terminate", "42501", "permission denied to terminate process");

  private static final String UNKNOWN_SETTING = "42704";

  private final String setting;
  private final String state;
  private final String message;

  ForcedFailure(String setting, String state, String message) {
    this.setting = setting;
    this.state = state;
    this.message = message;
  }

  String sql() {
    return "SET " + setting + " TO on";
  }

  /** Fails only in a transaction that has one snapshot, and gives no row. */
  String sqlAboveReadCommitted() {
    return sqlUnless(
        "pg_catalog.current_setting('transaction_isolation') OPERATOR(pg_catalog.~~) 'read %'");
  }

  /** Fails unless a condition holds, and gives no row. */
  String sqlUnless(String condition) {
    return
"""
SELECT WHERE pg_catalog.current_setting(CASE WHEN %s THEN 'transaction_isolation' ELSE '%s' END) IS NULL"""
        .formatted(condition, setting);
  }

  boolean isCauseOf(FramedMessage error) {
    return error.field('C').equals(UNKNOWN_SETTING) && error.field('M').contains(setting);
  }

  /** The error that the client gets for one of PostgreSQL's. */
  static FramedMessage translate(FramedMessage error) {
    for (ForcedFailure veto : values()) {
      if (veto.isCauseOf(error)) {
        return FramedMessage.error("ERROR", new SqlException(veto.state, veto.message));
      }
    }
    return error;
  }
}
