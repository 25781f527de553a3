package tidemark.check.run;

import java.sql.SQLException;
import java.util.List;
import tidemark.check.history.Event.Observed;
import tidemark.check.history.Recorder;

/**
 * An application that carries a token only from one cache to another. Just after a rival at home
 * has added, moved or deleted a row, it writes that row on one connection, and lists the row's
 * shelf on another. Each round has a row of its own, so no write that was left in doubt can change
 * a later round's answers.
 */
final class Pooler implements Client {
  static final List<String> SCHEMA =
      List.of(
          "DROP TABLE IF EXISTS checked_parcels",
          "CREATE TABLE checked_parcels (id int8 PRIMARY KEY, shelf int8, mark int8)",
          "CREATE INDEX ON checked_parcels (shelf)");

  /** After both writes, the row is listed on that shelf with these marks. */
  private record Step(String ofRival, String own, int shelf, List<Long> marks) {}

  private static final String INSERT = "INSERT INTO checked_parcels VALUES (%d, 0, 0)";
  private static final String MARK = "UPDATE checked_parcels SET mark = mark + 1 WHERE id = %d";
  private static final String MOVE = "UPDATE checked_parcels SET shelf = 1 WHERE id = %d";
  private static final String DELETE = "DELETE FROM checked_parcels WHERE id = %d";
  private static final List<Step> STEPS =
      List.of(
          new Step(INSERT, MARK, 0, List.of(1L)),
          new Step(MOVE, MARK, 1, List.of(2L)),
          new Step(DELETE, INSERT, 1, List.of()),
          new Step(MOVE, DELETE, 0, List.of()));

  private final List<Endpoint> home;
  private final List<Endpoint> site;
  private final Login login;
  private final Recorder recorder;
  private long lastId;

  /**
   * @param site the caches that its reads take turns at
   * @param lastId no other uses the ids that follow this one
   */
  Pooler(List<Endpoint> home, List<Endpoint> site, Login login, Recorder recorder, long lastId) {
    this.home = home;
    this.site = site;
    this.login = login;
    this.recorder = recorder;
    this.lastId = lastId;
  }

  @Override
  public void act(Session writer) throws SQLException {
    long id = ++lastId;
    try (Session rival = connect(home, id);
        Session reader = connect(site, id)) {
      for (Step step : STEPS) {
        rival.execute(step.ofRival.formatted(id));
        writer.execute(step.own.formatted(id));
        if (!reader.node().equals(writer.node())) {
          reader.raiseToken(writer.reportedToken());
        }
        List<Long> marks =
            reader
                .query("SELECT id, mark FROM checked_parcels WHERE shelf = " + step.shelf)
                .stream()
                .filter(row -> row.getFirst() == id)
                .map(List::getLast)
                .toList();
        String breach =
            marks.equals(step.marks)
                ? null
                : "row %d had the marks %s after %s at %s"
                    .formatted(id, marks, step, writer.node());
        recorder.add(new Observed(reader.node(), recorder.nowUs(), Observed.Subject.POOL, breach));
      }
    }
  }

  private Session connect(List<Endpoint> nodes, long turn) throws SQLException {
    return new Session(nodes.get(Math.floorMod(turn, nodes.size())), login, recorder, false);
  }
}
