package tidemark.check.run;

import java.sql.SQLException;
import java.util.List;
import tidemark.check.history.Recorder;
import tidemark.check.model.Form;
import tidemark.check.model.Statement;

/** Keeps looking for the receipts of open writes, which tells the judge when each one committed. */
record Auditor(Grapevine grapevine, Recorder recorder) implements Client {
  @Override
  public void act(Session session) throws SQLException {
    List<Long> ids = grapevine.openIds(recorder.nowUs());
    if (!ids.isEmpty()) {
      session.setStaleness(0);
      session
          .read(new Statement(Form.RECEIPTS, ids), null)
          .rows()
          .forEach(row -> grapevine.settle(row.getFirst()));
    }
  }
}
