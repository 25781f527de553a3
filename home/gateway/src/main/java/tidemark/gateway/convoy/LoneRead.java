package tidemark.gateway.convoy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.gateway.lending.FirstMessages;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;

/**
 * A group that runs one query to its end and leaves nothing behind, so that any connection can run
 * it under any name.
 *
 * @param source the end of its Parse: the text and the types
 * @param resultType what its client has been told of a statement that it prepared earlier, else 0
 * @param requests the Bind, the Execute and any Describes
 * @param length how many messages and notes the group has
 */
public record LoneRead(
    String sql,
    ByteBuffer source,
    long resultType,
    List<FramedMessage> requests,
    Form form,
    int length) {
  /** What its client sent. */
  enum Form {
    QUERY,
    PARSE_AND_BIND,
    BIND
  }

  /** Without backslashes and in ASCII, it is read alike under any settings. */
  private static final Pattern ONE_QUERY =
      Pattern.compile(
          "(?i)(?=[\\x01-\\x5b\\x5d-\\x7f]*+\\z)\\s*+(?:/\\*[^*]*+(?<!/)\\*/\\s*+)?"
              + "(?:select|with)\\b[^;]*+;?\\s*+");

  private static final Pattern EXTENDED = Pattern.compile("D?BD?ES");
  private static final List<FramedMessage> AS_QUERY =
      List.of(FramedMessage.bind("", "", List.of()), FramedMessage.DESCRIBE, FramedMessage.EXECUTE);

  /** Null unless it is exactly such a group. */
  public static @Nullable LoneRead of(FirstMessages firstMessages) {
    if (!firstMessages.isWhole()) {
      return null;
    }
    List<FramedMessage> group = new ArrayList<>();
    Note.Prepare prepare = null;
    int length = firstMessages.messages().size();
    for (FramedMessage next : firstMessages.messages()) {
      Note note = next.type() == Note.TYPE ? Note.read(next) : null;
      if (note instanceof Note.Prepare found && prepare == null && group.isEmpty()) {
        prepare = found;
      } else if (!(note instanceof Note.Presume || note instanceof Note.Prove)) {
        group.add(next);
      }
    }
    LoneRead read = null;
    if (prepare != null) {
      read = ofExtended(prepare, group, length);
    } else if (group.size() == 1 && group.getFirst().type() == 'Q') {
      read = ofQuery(FramedMessage.string(group.getFirst().body()), length);
    }
    return read != null && ONE_QUERY.matcher(read.sql).matches() ? read : null;
  }

  /** A simple query is run as an extended one, since it would make PostgreSQL send what it has. */
  static LoneRead ofQuery(String sql, int length) {
    ByteBuffer source = FramedMessage.parse("", sql, List.of()).body();
    FramedMessage.string(source);
    return new LoneRead(sql, source.slice(), 0, AS_QUERY, Form.QUERY, length);
  }

  private static @Nullable LoneRead ofExtended(
      Note.Prepare prepare, List<FramedMessage> group, int length) {
    ByteBuffer source = ByteBuffer.wrap(prepare.parse()).position(FramedMessage.HEADER_BYTES);
    String name = FramedMessage.string(source);
    StringBuilder types = new StringBuilder();
    group.forEach(message -> types.append(isAbout(name, message) ? message.type() : '?'));
    boolean isAsked = prepare.use() == Note.Prepare.Use.ASKED;
    return prepare.use() != Note.Prepare.Use.NAMED && EXTENDED.matcher(types).matches()
        ? new LoneRead(
            FramedMessage.string(source.slice()),
            source.slice(),
            isAsked ? 0 : prepare.resultType(),
            group.subList(0, group.size() - 1),
            isAsked ? Form.PARSE_AND_BIND : Form.BIND,
            length)
        : null;
  }

  /** Whether it names nothing but that statement and the unnamed portal. */
  private static boolean isAbout(String statement, FramedMessage message) {
    ByteBuffer body = message.body();
    return switch (message.type()) {
      case 'B' ->
          FramedMessage.string(body).isEmpty() && FramedMessage.string(body).equals(statement);
      case 'D' ->
          isSame(message, FramedMessage.DESCRIBE)
              || isSame(message, FramedMessage.about('D', 'S', statement));
      case 'E' -> isSame(message, FramedMessage.EXECUTE);
      default -> isSame(message, FramedMessage.SYNC);
    };
  }

  private static boolean isSame(FramedMessage one, FramedMessage other) {
    return Arrays.equals(one.bytes(), other.bytes());
  }

  FramedMessage parseAs(String name) {
    return FramedMessage.of(
        'P',
        out ->
            FramedMessage.put(out, name)
                .raw(source.array(), source.arrayOffset(), source.remaining()));
  }

  /** One of its requests, for the statement of that name. */
  static FramedMessage naming(String name, FramedMessage request) {
    if (request.type() != 'B') {
      return request.type() == 'D' && !isSame(request, FramedMessage.DESCRIBE)
          ? FramedMessage.about('D', 'S', name)
          : request;
    }
    ByteBuffer body = request.body();
    FramedMessage.string(body);
    FramedMessage.string(body);
    return FramedMessage.of(
        'B',
        out ->
            FramedMessage.put(out.int8(0), name)
                .raw(request.bytes(), body.position(), body.remaining()));
  }

  /** Whether its client gets a reply of this type to its Parse or its requests. */
  boolean expects(char reply) {
    return reply == '1' ? form == Form.PARSE_AND_BIND : reply != '2' || form != Form.QUERY;
  }
}
