package tidemark.e2e.postgres;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import tidemark.passthrough.wire.FramedMessage;

/**
 * What one session sends before another may go on. As a line of text it is the session's name and
 * the messages, such as {@code a: P one SELECT 1 ~ B - one ~ E - 0 ~ S}.
 *
 * <p>A message starts with its letter in the protocol, and {@code -} is the empty name. {@code X
 * sql} parses, binds, describes and executes. {@code LOGIN role settings...} connects, or connects
 * again.
 */
record SessionStep(String session, List<String> messages) {
  private static final String BETWEEN = " ~ ";
  private static final Pattern PINS =
      Pattern.compile("TEMP TABLE|\\bLISTEN|advisory_lock|WITH HOLD|PREPARE|\\bpin_");

  /** What PostgreSQL can neither report nor undo, such as a setting with a computed name. */
  private static final Pattern PINS_FOR_GOOD =
      Pattern.compile(
          "link|seed|\\b(run|put|put_stable|put_immutable|concat)\\(|preference|by_trigger|pg_settings");

  static SessionStep parse(String line) {
    String[] parts = line.split(": ", 2);
    return new SessionStep(parts[0], List.of(parts[1].split(BETWEEN, -1)));
  }

  boolean isLogin() {
    return messages.getFirst().startsWith("LOGIN");
  }

  /** Whether it may leave something that only its own connection to PostgreSQL can have. */
  boolean mayPin() {
    return PINS.matcher(toString()).find();
  }

  boolean mayPinForGood() {
    return PINS_FOR_GOOD.matcher(toString()).find();
  }

  boolean resumesPortal() {
    return messages.getFirst().matches("(E|D P) .*");
  }

  boolean changesSchema() {
    return messages.stream()
        .anyMatch(it -> it.matches(".*\\b(ALTER|GRANT|REVOKE|CREATE [^T]|CREATE TRIGGER).*"));
  }

  static List<FramedMessage> encode(String message) {
    String rest = message.substring(Math.min(2, message.length()));
    String[] words = rest.split(" ", -1);
    char type = message.charAt(0);
    return switch (type) {
      case 'Q' -> List.of(RawClient.query(rest));
      case 'X' ->
          List.of(
              RawClient.parse("", rest),
              RawClient.bind("", ""),
              FramedMessage.about('D', 'P', ""),
              RawClient.execute("", 0));
      case 'P' -> List.of(RawClient.parse(name(words[0]), rest.split(" ", 2)[1]));
      case 'B' ->
          List.of(
              RawClient.bind(
                  name(words[0]), name(words[1]), Arrays.copyOfRange(words, 2, words.length)));
      case 'E' -> List.of(RawClient.execute(name(words[0]), Integer.parseInt(words[1])));
      case 'D', 'C' -> List.of(FramedMessage.about(type, rest.charAt(0), name(words[1])));
      case 'd' -> List.of(RawClient.copyData(rest + "\n"));
      case 'S', 'H', 'c' -> List.of(FramedMessage.of(type, _ -> {}));
      default -> throw new IllegalArgumentException("no such message: " + message);
    };
  }

  private static String name(String word) {
    return word.equals("-") ? "" : word;
  }

  @Override
  public String toString() {
    return session + ": " + String.join(BETWEEN, messages);
  }
}
