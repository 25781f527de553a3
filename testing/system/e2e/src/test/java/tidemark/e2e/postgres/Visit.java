package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.e2e.postgres.RawClient.valuesIn;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.harness.Eventually;

/** One story about a stale save: a client at home, and a role's connections in the far site. */
final class Visit implements AutoCloseable {
  private static final String ALL_ROWS =
      Stream.of(
              "cart",
              "cart_line",
              "cart_lot",
              "child",
              "toy",
              "bag",
              "setting",
              "receipt",
              "voucher",
              "item",
              "tagged",
              "shelf")
          .map("SELECT t::text FROM %s t ORDER BY 1"::formatted)
          .collect(Collectors.joining(";"));

  final RawClient home;
  final RawClient far;
  final Gate gate;

  /** Whether the site goes on lacking the commit that a read has missed. */
  boolean keepsLogHeld;

  private final Fronted fronted;
  private final String role;
  private final List<RawClient> opened = new ArrayList<>();

  /** The tokens from just before and just after the last commit that was missed. */
  private long beforeMissedTs;

  private long afterMissedTs;

  Visit(Fronted fronted, String role) throws IOException {
    this.fronted = fronted;
    this.role = role;
    gate = fronted.gate();
    home = new RawClient(fronted.server().port(), "app");
    opened.add(home);
    far = connect();
  }

  /** Another connection of the same role to the same cache. */
  RawClient connect() throws IOException {
    return connect(role);
  }

  RawClient connect(String user) throws IOException {
    opened.add(new RawClient(fronted.port(Fronted.FAR), user));
    return opened.getLast();
  }

  /** Gives the values. */
  String atHome(String sql) throws IOException {
    List<String> replies = home.run(sql);
    assertEquals("", firstErrorIn(replies), replies::toString);
    return valuesIn(replies);
  }

  List<String> rowsAtHome(String read) throws IOException {
    List<String> replies = home.run(read);
    assertEquals("", firstErrorIn(replies), replies::toString);
    return rowsOf(read, replies);
  }

  /** Rows and errors. Unless the query orders them they are sorted, as a vacuum reorders a heap. */
  static List<String> rowsOf(String read, List<String> replies) {
    Stream<String> rows =
        replies.stream()
            .filter(line -> line.startsWith("D ") || line.startsWith("E "))
            .map(line -> valuesIn(List.of(line)));
    return (read.contains("ORDER BY") ? rows : rows.sorted()).toList();
  }

  String rows() throws IOException {
    return atHome(ALL_ROWS);
  }

  /** Returns once the site has every commit, and answers these reads from its own memory. */
  void cache(Form form, List<String> reads) throws Exception {
    warm(role, gate.releaseLog(), form, reads);
    fronted.closeReads();
  }

  /** Returns once the site answers these reads of a role from its own memory, as of a token. */
  void warm(String user, long token, Form form, List<String> reads) throws Exception {
    try (RawClient scout = new RawClient(fronted.port(Fronted.FAR), user)) {
      handToken(scout, token);
      for (String read : reads) {
        Eventually.expect(
            "the site to cache " + read,
            () -> firstErrorIn(form.send(scout, List.of(read))).isEmpty() && isCached(scout));
      }
    }
  }

  /** Holds the site's log, and commits at home. */
  void commitUnseen(String change) throws Exception {
    beforeMissedTs = fronted.position();
    gate.holdLog();
    atHome(change);
    afterMissedTs = fronted.position();
  }

  /** Has a reader get the answer that a cached query had before a change. */
  void miss(String read, String change, Callable<List<String>> reader) throws Exception {
    List<String> old = rowsAtHome(read);
    commitUnseen(change);
    assertEquals(old, rowsOf(read, reader.call()), "the stale answer");
    if (!keepsLogHeld) {
      gate.releaseLog();
    }
  }

  void readStale(String read, String change) throws Exception {
    readStale(read, change, Form.QUERIES);
  }

  void readStale(String read, String change, Form form) throws Exception {
    cache(form, List.of(read));
    miss(read, change, () -> form.send(far, List.of(read)));
  }

  /** Leaves the transaction open. */
  void readStaleInTransaction(String read, String change, Form form) throws Exception {
    cache(form.ofReads(), List.of(read));
    miss(read, change, () -> form.ofReads().send(far, List.of("BEGIN", read)));
  }

  /** Sends a write while the log is held, and releases that once PostgreSQL has run the write. */
  <T> T aheadOfLog(Callable<T> write) throws Exception {
    String written =
        "SELECT count(*) FROM pg_stat_activity WHERE usename <> 'app' AND backend_xid IS NOT NULL";
    FutureTask<T> replies = new FutureTask<>(write);
    Thread.startVirtualThread(replies);
    Eventually.expect("the write to run", () -> replies.isDone() || !atHome(written).equals("0"));
    gate.close();
    return replies.get();
  }

  /** Gives the values of a read that reflects every commit so far. */
  String readFresh(RawClient client, String read) throws Exception {
    handToken(client, fronted.position());
    List<String> replies = client.run(read);
    assertEquals("", firstErrorIn(replies), replies::toString);
    return valuesIn(replies);
  }

  String readFresh(String read) throws Exception {
    return readFresh(far, read);
  }

  /** Sends statements in turn, and gives the code of the first error. */
  String errorsOf(String... statements) throws IOException {
    return errorsOf(far, statements);
  }

  static String errorsOf(RawClient client, String... statements) throws IOException {
    return firstErrorIn(Form.QUERIES.send(client, List.of(statements)));
  }

  /** Sends writes and a COMMIT. */
  List<String> finish(List<String> writes, Form form) throws IOException {
    return finish(far, writes, form);
  }

  static List<String> finish(RawClient client, List<String> writes, Form form) throws IOException {
    return form.send(client, Stream.concat(writes.stream(), Stream.of("COMMIT")).toList());
  }

  void assertNamesTheMissedCommit(List<String> replies) {
    Refusal refusal = Refusal.in(replies);
    assertTrue(
        refusal.namesCommitIn(beforeMissedTs, afterMissedTs),
        () -> "%s, for a commit from %d to %d".formatted(refusal, beforeMissedTs, afterMissedTs));
  }

  /** Returns once some session waits for a lock in PostgreSQL. */
  void awaitBlocked() throws InterruptedException {
    Eventually.expect(
        "a statement to wait for a lock",
        () -> !fronted.direct("SELECT count(*) FROM pg_locks WHERE NOT granted").equals("0"));
  }

  /** Keeps PostgreSQL from streaming until it is closed, so that home's own log stands still. */
  AutoCloseable stopStream() throws Exception {
    String sender = fronted.direct("SELECT active_pid FROM pg_replication_slots WHERE active");
    signal("STOP", sender);
    return () -> signal("CONT", sender);
  }

  private static void signal(String name, String pid) throws Exception {
    assertEquals(0, new ProcessBuilder("kill", "-" + name, pid).start().waitFor());
  }

  static void handToken(RawClient client, long token) throws IOException {
    assertEquals("", errorsOf(client, "SET tidemark.token = '" + token + "'"));
  }

  static boolean isCached(RawClient client) {
    return "node".equals(client.parameters.get("tidemark.source"));
  }

  /** Its code, or nothing. */
  static String firstErrorIn(List<String> replies) {
    return valuesIn(replies.stream().filter(line -> line.startsWith("E ")).limit(1).toList());
  }

  @Override
  public void close() throws IOException, InterruptedException, SQLException {
    for (RawClient client : opened) {
      client.close();
    }
    gate.close();
  }
}
