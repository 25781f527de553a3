package tidemark.e2e.postgres;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import tidemark.passthrough.wire.FramedMessage;

/** How a client sends several statements. */
enum Form {
  QUERIES,
  PREPARED,
  /** It sends each Query without waiting for the last. */
  QUERIES_AHEAD,
  ONE_QUERY,
  ONE_PIPELINE;

  private static final Pattern NUMBER = Pattern.compile("(?<== )\\d+");

  List<String> send(RawClient client, List<String> statements) throws IOException {
    return switch (this) {
      case ONE_QUERY -> client.run(String.join("; ", statements));
      case ONE_PIPELINE -> client.exchange(extended(statements, FramedMessage.SYNC));
      case QUERIES_AHEAD ->
          client.exchange(statements.stream().map(RawClient::query).toArray(FramedMessage[]::new));
      case QUERIES, PREPARED -> {
        List<String> replies = new ArrayList<>();
        for (String sql : statements) {
          replies.addAll((this == QUERIES ? ONE_QUERY : ONE_PIPELINE).send(client, List.of(sql)));
        }
        yield replies;
      }
    };
  }

  /** No answer is kept to a Query that has other statements too. */
  Form ofReads() {
    return this == ONE_QUERY ? QUERIES : this;
  }

  /** The numbers after an equals sign become parameters. */
  static FramedMessage[] extended(List<String> statements, FramedMessage end) {
    List<FramedMessage> messages = new ArrayList<>();
    for (String sql : statements) {
      List<String> values = new ArrayList<>();
      String text =
          sql.contains("$$")
              ? sql
              : NUMBER
                  .matcher(sql)
                  .replaceAll(
                      number -> {
                        values.add(number.group());
                        return "\\$" + values.size();
                      });
      messages.add(RawClient.parse("", text));
      messages.add(RawClient.bind("", "", values.toArray(String[]::new)));
      messages.add(FramedMessage.EXECUTE);
    }
    messages.add(end);
    return messages.toArray(FramedMessage[]::new);
  }
}
