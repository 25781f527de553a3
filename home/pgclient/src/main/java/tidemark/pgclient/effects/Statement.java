package tidemark.pgclient.effects;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;

/** The text of a Query or a Parse, as home has read it. */
public final class Statement {
  /** A longer text counts as unread, since reading it would hold up the pool's thread. */
  public static final int MAX_CHARS = 1 << 20;

  /** So many are over {@link #MAX_CHARS} in any encoding, so the rest makes no difference. */
  public static final int MAX_DECODED_BYTES = 4 * MAX_CHARS;

  private static final int MAX_NAME_BYTES = 256;

  private final String text;
  private final Code code;

  private Statement(String text, Code code) {
    this.text = text;
    this.code = code;
  }

  /**
   * Reads any number of statements.
   *
   * @param sql a byte to a character, as {@link FramedMessage} reads it
   * @param isUtf8 otherwise a name beyond ASCII cannot be compared with the catalog's
   * @param hasStandardStrings otherwise a backslash can hide where a string ends
   */
  static Statement of(String sql, boolean isUtf8, boolean hasStandardStrings) {
    if (sql.length() > MAX_DECODED_BYTES) {
      return of(sql.substring(0, MAX_DECODED_BYTES), isUtf8, hasStandardStrings);
    }
    boolean isAscii = isAscii(sql);
    String text = isAscii || !isUtf8 ? sql : FramedMessage.toText(sql);
    Code code = TextScan.ofStatements(text);
    boolean isForeign = !isAscii && !isUtf8;
    boolean hasForeignNames =
        isForeign
            && !(code.names.stream().allMatch(name -> isAscii(name.name()))
                && code.settings.stream().allMatch(Statement::isAscii)
                && code.localSettings.stream().allMatch(Statement::isAscii));
    if (hasForeignNames || ((isForeign || !hasStandardStrings) && sql.indexOf('\\') >= 0)) {
      code.addUnreadable();
    }
    return new Statement(text, code);
  }

  /** Whether no setting bears on where its names and strings end. */
  public static boolean readsAlikeAlways(String sql) {
    return sql.indexOf('\\') < 0 && isAscii(sql);
  }

  private static boolean isAscii(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > 127) {
        return false;
      }
    }
    return true;
  }

  /** Not to be changed. */
  public Code code() {
    return code;
  }

  /** Its code, with the commands that it hands to routines. It is not to be changed either. */
  public Code withGivenCommands(CatalogGraph graph, @Nullable FramedMessage bind) {
    List<String> runners = graph.runnersIn(code);
    return runners.isEmpty()
        ? code
        : GivenCommands.in(
            text, code, runners, bind == null ? List.of() : valuesOf(bind, MAX_CHARS));
  }

  /** Whether PostgreSQL may fix a time in it as it parses it. */
  public boolean mayFixTime() {
    return code.mayFixTime;
  }

  /** Whether it is a write that returns no rows. */
  public boolean onlyWrites() {
    return code.onlyWrites;
  }

  /** Whether what it does depends on its parameters, which then name settings. */
  public boolean needsValues() {
    return !code.nameParameters.isEmpty();
  }

  /** What it sets with the values of a Bind, of which this may be only the first piece. */
  public Code boundTo(FramedMessage bind) {
    List<String> values = valuesOf(bind, MAX_NAME_BYTES);
    Code bound = new Code();
    for (Code.NameParameter parameter : code.nameParameters) {
      int index = parameter.number() - 1;
      String name = index >= 0 && index < values.size() ? values.get(index) : Code.ANY_NAME;
      // It may be in another encoding.
      bound.set(isAscii(name) ? Code.fold(name) : Code.ANY_NAME, parameter.isLocal());
    }
    return bound;
  }

  /** What it may set with values that are not at hand. */
  public Code unbound() {
    Code unbound = new Code();
    unbound.nameParameters.addAll(code.nameParameters);
    unbound.forgoParameters();
    return unbound;
  }

  /** Text is the same in either format. */
  private static List<String> valuesOf(FramedMessage bind, int maxBytes) {
    ByteBuffer body = bind.body();
    FramedMessage.string(body);
    FramedMessage.string(body);
    int formatBytes = Short.BYTES * Short.toUnsignedInt(body.getShort());
    List<String> values = new ArrayList<>();
    if (body.remaining() < formatBytes + Short.BYTES) {
      return values;
    }
    body.position(body.position() + formatBytes + Short.BYTES);
    while (body.remaining() >= Integer.BYTES) {
      int length = Math.max(0, body.getInt());
      if (length > body.remaining()) {
        break;
      }
      values.add(
          length > maxBytes
              ? Code.ANY_NAME
              : new String(bind.bytes(), body.position(), length, StandardCharsets.UTF_8));
      body.position(body.position() + length);
    }
    return values;
  }
}
