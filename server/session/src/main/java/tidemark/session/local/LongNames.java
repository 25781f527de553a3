package tidemark.session.local;

import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.requests.Step;
import tidemark.session.text.Text;
import tidemark.sql.Limits;
import tidemark.sql.Names;

/** Gives the notices with which PostgreSQL shortens names, as it parses a Query or a Parse. */
final class LongNames {
  private LongNames() {}

  static void announce(Text text, LocalRun run) {
    if (text.traits().longNames.isEmpty()) {
      return;
    }
    String least = run.state.settings.get("client_min_messages");
    if ("warning".equals(least) || "error".equals(least)) {
      return;
    }
    for (String bytes : text.traits().longNames) {
      String name = FramedMessage.toText(bytes);
      String message =
          "identifier \"%s\" will be truncated to \"%s\""
              .formatted(name, Names.truncate(name, Limits.NAME_BYTES));
      run.steps.add(Step.of(out -> out.notice(new SqlException("42622", message))));
    }
  }
}
