package tidemark.session.passage;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import tidemark.passthrough.wire.FramedMessage;

/**
 * The cursors that PostgreSQL has been given as lists of values. It cannot tell which tables their
 * columns come from, so the site puts that into its descriptions of them.
 */
final class MovedCursors {
  private static final int ORIGIN_BYTES = Integer.BYTES + Short.BYTES;
  private static final int COLUMN_BYTES = 18;

  /** The site's RowDescriptions, by the cursor's name. */
  private final Map<String, FramedMessage> descriptions = new HashMap<>(0);

  void clear() {
    descriptions.clear();
  }

  void add(String name, FramedMessage description) {
    descriptions.put(name, description);
  }

  boolean has(String name) {
    return descriptions.containsKey(name);
  }

  void remove(String name) {
    descriptions.remove(name);
  }

  /** A new cursor may take the name of one that was closed. */
  void onReply(String sql, FramedMessage reply) {
    if (!descriptions.isEmpty()
        && reply.type() == 'C'
        && FramedMessage.string(reply.body()).equals("DECLARE CURSOR")) {
      descriptions.keySet().removeIf(name -> names(sql, "declare\\s+\"?", name));
    }
  }

  /**
   * @param subject the name of the portal that it describes, or else the SQL
   */
  FramedMessage restore(FramedMessage description, String subject) {
    for (Map.Entry<String, FramedMessage> moved : descriptions.entrySet()) {
      if ((subject.equals(moved.getKey()) || names(subject, "fetch\\b[^;]*\\b", moved.getKey()))
          && moved.getValue().resultType() == description.resultType()) {
        return withOrigins(description, moved.getValue());
      }
    }
    return description;
  }

  private static boolean names(String sql, String before, String cursor) {
    return Pattern.compile("(?i)" + before + Pattern.quote(cursor) + "(?!\\w)").matcher(sql).find();
  }

  /** Their columns have the same names, and so the same places. */
  private static FramedMessage withOrigins(FramedMessage theirs, FramedMessage ours) {
    byte[] bytes = theirs.bytes().clone();
    ByteBuffer body = theirs.body();
    for (int left = body.getShort(); left > 0; left--) {
      FramedMessage.string(body);
      int at = body.position();
      if (body.getInt(at) == 0) {
        System.arraycopy(ours.bytes(), at, bytes, at, ORIGIN_BYTES);
      }
      body.position(at + COLUMN_BYTES);
    }
    return new FramedMessage('T', bytes, true, true);
  }
}
