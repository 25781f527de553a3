package tidemark.check.run;

import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.check.history.Event.Witnessed;
import tidemark.check.history.Recorder;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;
import tidemark.check.model.Warehouse;

/**
 * PostgreSQL's own account of a run. A client there learns only an upper bound of its commit's
 * position, and the order of commits need not be a serial order. So the rows that each commit
 * changed are read from a replication slot of the checker's own, through {@code test_decoding}.
 */
final class Witness {
  private static final String DROP =
      "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = 'check_witness'";

  /** Peeking can be repeated if the connection is lost. */
  private static final String PEEK =
      """
      SELECT (lsn - '0/0')::int8, encode(data, 'escape')
      FROM pg_logical_slot_peek_binary_changes('check_witness', NULL, NULL)""";

  private static final String HEARTBEAT = "message: transactional: 1 prefix: tidemark,";
  private static final Pattern CHANGE = Pattern.compile("table \\w+\\.check_(\\w+): (\\w+): (.*)");
  private static final Pattern VALUE = Pattern.compile("\\[bigint]:(-?\\d+)");
  private static final Statement TRUNCATION = Statement.of(Form.CLEAR, 0, Warehouse.SHELVES - 1, 0);

  private static final int TRIES = 300;

  private final long offset;

  private Witness(long offset) {
    this.offset = offset;
  }

  /** The tables must be empty. */
  static Witness start(Session session) throws SQLException {
    session.execute(DROP);
    session.execute("SELECT pg_create_logical_replication_slot('check_witness', 'test_decoding')");
    long startMicros =
        session.number("SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::int8");
    String server = BigDecimal.valueOf(startMicros, 6).toPlainString();
    for (int i = 0; i < TRIES; i++) {
      // A node that has not heard of the server gives a token of the present for any position.
      long first = tokenOf("0/1@" + server, session);
      if (tokenOf("0/2@" + server, session) == first + 1) {
        session.replaceToken(0);
        // A position stands for the timestamp just after it.
        return new Witness(first - 2);
      }
      session.execute("SELECT pg_sleep(0.2)");
    }
    throw new SQLException("the mirror does not follow this server");
  }

  private static long tokenOf(String position, Session session) throws SQLException {
    session.execute("SELECT tidemark.use_token('" + position + "')");
    return session.reportedToken();
  }

  /** Records every commit, and drops the slot. */
  void testify(Session session, Recorder recorder) throws SQLException {
    List<Witnessed> commits = new ArrayList<>();
    List<Statement> changes = new ArrayList<>();
    boolean isHeartbeat = false;
    try (ResultSet line = session.queryPatiently(PEEK)) {
      while (line.next()) {
        Matcher change = CHANGE.matcher(line.getString(2));
        if (change.matches()) {
          changes.addAll(statements(change.group(1), change.group(2), change.group(3)));
        } else if (line.getString(2).startsWith(HEARTBEAT)) {
          isHeartbeat = true;
        } else if (line.getString(2).startsWith("COMMIT") && (isHeartbeat || !changes.isEmpty())) {
          isHeartbeat = false;
          commits.add(new Witnessed(line.getLong(1) + offset, List.copyOf(changes)));
          changes.clear();
        }
      }
    }
    session.execute(DROP);
    commits.forEach(recorder::add);
  }

  /** Those that do to the model what one row's change did. An old key comes before the new row. */
  private static List<Statement> statements(String table, String verb, String columns) {
    List<Long> values =
        VALUE.matcher(columns).results().map(v -> Long.valueOf(v.group(1))).toList();
    return switch (table) {
      case "receipts" -> List.of(Statement.of(Form.SIGN, values.getFirst()));
      case "shelves" ->
          verb.equals("UPDATE")
              ? List.of(new Statement(Form.REZONE, values))
              : values.getFirst() == 0 ? List.of(Statement.of(Form.BUILD_SHELVES)) : List.of();
      default ->
          switch (values.size()) {
            case 0 -> List.of(TRUNCATION);
            case 2 -> List.of(new Statement(Form.DELETE, values));
            case 4 -> List.of(new Statement(Form.PUT, values));
            default ->
                List.of(
                    new Statement(Form.DELETE, values.subList(0, 2)),
                    new Statement(Form.PUT, values.subList(2, 6)));
          };
    };
  }
}
