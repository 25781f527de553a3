package tidemark.session.state;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;

/**
 * Has a pooler carry a client's token from one of its server connections to the next.
 *
 * <p>In transaction mode PgBouncer keeps little for a client but the last reported value of a few
 * parameters, which it sets again on each connection that it gives that client. One is {@code
 * application_name}. So a session that has called {@code tidemark.use_token} reports its name with
 * its token behind it, and the pooler's {@code SET} of such a name hands that token in, at any
 * cache. The setting itself never has the token. See journal/tokens-behind-a-pooler.md.
 */
final class PooledToken {
  static final String NAME = "application_name";

  private static final String MARK = " tidemark:";

  /** Beside the longest token, this keeps PgBouncer's {@code SET} under the 128 bytes it allows. */
  private static final int MAX_QUOTED_BYTES = 63;

  private static final byte[] SET = "SET ".getBytes(StandardCharsets.ISO_8859_1);
  private static final int MAX_QUERY_BYTES = 2048;
  private static final Pattern RESTORING =
      Pattern.compile(
          "(?<=^|;)SET application_name=E?'(?<name>(?:[^']|'')*?)(?<tail>"
              + MARK
              + "(?<token>\\d{1,19})(?<demand>\\+\\d+)?)';");

  private PooledToken() {}

  /**
   * @param demandNanos when the session asked for all that had been saved, if its token does not
   *     cover that yet; or 0. The digits only make the name differ from one with an earlier demand.
   */
  static String nameWith(String name, long token, long demandNanos) {
    String demand = demandNanos == 0 ? "" : "+" + Math.floorMod(demandNanos, 10_000_000_000L);
    return shortened(name) + MARK + token + demand;
  }

  /** PgBouncer would skip a longer name, and the token with it. Each char stands for a byte. */
  private static String shortened(String name) {
    int quotedBytes = name.indexOf('\\') < 0 ? 0 : "E".length();
    int end = 0;
    for (; end < name.length(); end++) {
      quotedBytes += name.charAt(end) == '\'' || name.charAt(end) == '\\' ? 2 : 1;
      if (quotedBytes > MAX_QUOTED_BYTES) {
        break;
      }
    }
    while (end > 0 && end < name.length() && (name.charAt(end) & 0xC0) == 0x80) {
      end--;
    }
    return name.substring(0, end);
  }

  /**
   * The hand-over that takes the place of a pooler's {@code SET} of such a name. Null for any other
   * Query.
   *
   * @param presentName is not set again, since for some names that takes a trip home
   */
  static @Nullable FramedMessage unpack(FramedMessage request, String presentName) {
    String sql = FramedMessage.string(request.body());
    Matcher set = RESTORING.matcher(sql);
    if (!set.find()) {
      return null;
    }
    boolean isSame = set.group("name").equals(shortened(presentName).replaceAll("['\\\\]", "$0$0"));
    String others =
        isSame
            ? sql.substring(0, set.start()) + sql.substring(set.end())
            : sql.substring(0, set.start("tail")) + sql.substring(set.end("tail"));
    return FramedMessage.query(
        others
            + "RESET tidemark.token;SET tidemark.token = '"
            + set.group("token")
            + "';"
            + (set.group("demand") == null ? "" : "SET tidemark.token = '0/0@0.000000';"));
  }

  /** Whether it is spelt as the query by which a pooler restores its client's parameters. */
  static boolean mayBePoolers(FramedMessage request) {
    byte[] bytes = request.bytes();
    int start = FramedMessage.HEADER_BYTES;
    return request.type() == 'Q'
        && request.isFirst()
        && bytes.length > start + SET.length
        && bytes.length <= MAX_QUERY_BYTES
        && Arrays.equals(bytes, start, start + SET.length, SET, 0, SET.length)
        && bytes[bytes.length - 2] == ';'
        && bytes[bytes.length - 1] == 0;
  }
}
