package tidemark.e2e.postgres;

import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;
import static tidemark.e2e.postgres.RawClient.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tidemark.passthrough.wire.FramedMessage;

/** Sends statements as one group, in a Query or in a pipeline, and sums up the answers. */
final class Groups {
  private Groups() {}

  static List<String> ask(RawClient client, boolean isSimple, String... statements)
      throws IOException {
    send(client, isSimple, statements);
    return answers(client);
  }

  /** What {@link #answers} gives for the last statement of a Query that is answered. */
  static String last(RawClient client, String sql) throws IOException {
    return ask(client, true, sql).getLast();
  }

  static void send(RawClient client, boolean isSimple, String... statements) throws IOException {
    if (isSimple) {
      client.send(query(String.join(";", statements)));
      return;
    }
    List<FramedMessage> messages = new ArrayList<>();
    for (String sql : statements) {
      messages.addAll(List.of(parse("", sql), bind("", ""), execute("", 0)));
    }
    messages.add(FramedMessage.SYNC);
    client.send(messages.toArray(FramedMessage[]::new));
  }

  /** For each statement of a group, its one value, or else its tag or SQLSTATE. */
  static List<String> answers(RawClient client) throws IOException {
    List<String> answers = new ArrayList<>();
    String value = null;
    for (FramedMessage reply = client.read(); reply.type() != 'Z'; reply = client.read()) {
      switch (reply.type()) {
        case 'D' -> value = reply.values().getFirst();
        case 'E' -> {
          answers.add(reply.field('C'));
          if (reply.isFatal()) {
            return answers;
          }
        }
        case 'C' -> {
          answers.add(value != null ? value : FramedMessage.string(reply.body()));
          value = null;
        }
        default -> {}
      }
    }
    return answers;
  }
}
