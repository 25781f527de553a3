package tidemark.e2e.postgres;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import tidemark.passthrough.wire.FramedMessage;

/** One session of a program. It gives all that it sees as lines that can be compared. */
final class SessionPlayer implements AutoCloseable {
  private final RawClient client;

  /** Tables with higher numbers are made by the program, anew in each run. */
  private final long lastOid;

  private final Map<String, String> reported = new TreeMap<>();

  /** These come at any time, so they are compared apart from the steps. */
  final List<String> notifications = new ArrayList<>();

  int stepsSinceFailure;
  private boolean mayBePinned;
  private boolean mayBePinnedForGood;
  private boolean mayHaveUsedSequence;
  private List<String> seen = new ArrayList<>();

  private int awaitedReady;

  /** Since the last Sync. */
  private int awaitedResults;

  private boolean isSkipping;

  /** Takes the words after {@code LOGIN}. */
  SessionPlayer(int port, List<String> login, long lastOid) throws IOException {
    String options = "-c " + String.join(" -c ", login.subList(1, login.size()));
    client = new RawClient(port, login.getFirst(), "options", options);
    this.lastOid = lastOid;
  }

  boolean isInTransaction() {
    return client.status != 'I';
  }

  boolean hasFailed() {
    return client.status == 'E';
  }

  /**
   * A session that loses its connection to a full pool is documented to lose {@code currval}. One
   * that changes the catalog may keep its connection from the others, and so fill the pool too.
   */
  boolean mayHoldConnection(boolean needsSequences) {
    return (needsSequences && mayHaveUsedSequence)
        || mayBePinned
        || mayBePinnedForGood
        || isInTransaction();
  }

  boolean wasAnsweredInSite() {
    return "node".equals(client.parameters.get("tidemark.source"));
  }

  List<String> play(SessionStep step) throws IOException {
    seen = new ArrayList<>();

    mayHaveUsedSequence |=
        step.toString().matches(".*(INSERT|nextval|CALL|CREATE|ALTER|GRANT|REVOKE|VACUUM).*");
    mayBePinnedForGood |= step.mayPinForGood();
    List<FramedMessage> unsent = new ArrayList<>();
    for (String message : step.messages()) {
      for (FramedMessage framed : SessionStep.encode(message)) {
        unsent.add(framed);
        switch (framed.type()) {
          case 'E' -> awaitedResults++;
          case 'Q', 'S' -> {
            awaitedReady++;
            awaitedResults = 0;
          }
          case 'H' -> sendAndAwait(unsent);
          default -> {}
        }
      }
    }
    sendAndAwait(unsent);
    mayBePinned |= step.mayPin();
    stepsSinceFailure = hasFailed() ? stepsSinceFailure + 1 : 0;
    return seen;
  }

  /** The parameters that have been reported since the last call, with new values. */
  List<String> changedParameters() {
    List<String> lines = new ArrayList<>();
    client.parameters.forEach(
        (name, value) -> {
          if (!name.startsWith("tidemark.") && !value.equals(reported.put(name, value))) {
            lines.add("S " + name + "=" + value);
          }
        });
    return lines;
  }

  private void sendAndAwait(List<FramedMessage> unsent) throws IOException {
    client.send(unsent.toArray(FramedMessage[]::new));
    unsent.clear();
    while (awaitedReady > 0 || (awaitedResults > 0 && !isSkipping)) {
      take(client.read());
    }
  }

  private void take(FramedMessage reply) {
    switch (reply.type()) {
      case 'S' -> {}
      case 'A' -> notifications.add(text(reply, Integer.BYTES));
      case 'Z' -> {
        awaitedReady--;
        isSkipping = false;
        seen.addAll(changedParameters());
        seen.add("Z " + reply.status());
      }
      case 'T' -> seen.add(columns(reply.body()));
      case 'D' -> seen.add("D " + reply.values());
      case 'E', 'N' -> {
        isSkipping |= reply.type() == 'E';
        seen.add(fields(reply));
      }
      default -> {
        if (awaitedReady == 0 && "CsI".indexOf(reply.type()) >= 0) {
          awaitedResults--;
        }
        String line = (reply.type() + " " + text(reply, 0)).strip();
        mayBePinned &= !line.equals("C DISCARD ALL|");
        seen.add(line);
      }
    }
  }

  /** All but the place in PostgreSQL's source. */
  private static String fields(FramedMessage reply) {
    StringBuilder line = new StringBuilder().append(reply.type());
    for (char code : "VCMDHPpqWstcdn".toCharArray()) {
      if (!reply.field(code).isEmpty()) {
        line.append(' ').append(code).append('=').append(reply.field(code));
      }
    }
    return line.toString()
        .replaceAll("(?<=pg_temp)_\\d+|(?<=tuple) \\(\\d+,\\d+\\)", "")
        .replace('\n', ' ');
  }

  private String columns(ByteBuffer body) {
    StringBuilder line = new StringBuilder("T");
    for (int left = body.getShort(); left > 0; left--) {
      String name = FramedMessage.string(body);
      // SHOW heads a custom setting as it was first spelt on the connection.
      line.append(' ').append(name.contains(".") ? name.toLowerCase(Locale.ROOT) : name);
      int table = body.getInt();
      int column = body.getShort();
      line.append('@').append(Math.min(table, lastOid + 1)).append('.').append(column);
      line.append(List.of(body.getInt(), body.getShort(), body.getInt(), body.getShort()));
    }
    return line.toString().replace(", ", ",");
  }

  private static String text(FramedMessage reply, int skipped) {
    int start = FramedMessage.HEADER_BYTES + skipped;
    return new String(
            reply.bytes(), start, reply.bytes().length - start, StandardCharsets.ISO_8859_1)
        .replace('\0', '|');
  }

  /** Takes the notifications that have arrived. */
  void poll() throws IOException {
    play(SessionStep.parse("any: Q "));
  }

  @Override
  public void close() throws IOException {
    client.close();
  }
}
