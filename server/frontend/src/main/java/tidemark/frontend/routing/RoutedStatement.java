package tidemark.frontend.routing;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;

/**
 * What a Parse made. It outlasts any connection to PostgreSQL, so it keeps what the client knows.
 */
final class RoutedStatement {
  /** Another one has PostgreSQL parse it again. */
  long id;

  final String name;
  final Text text;

  /** The types of its parameters, once the client has been told them. */
  @Nullable List<Integer> toldTypes;

  /** The {@link FramedMessage#resultType} of what the client has been told, or 0. */
  long resultType;

  /** Whether a connection to PostgreSQL may have it. */
  boolean wasSent;

  /** The last that it had, to spare a look-up. */
  @Nullable Verdict verdict;

  Repeats.@Nullable Precedent precedent;

  /** What any connection that has it has parsed it under; null if that is not known. */
  Recorder.@Nullable Basis basis;

  /** Those in force when the client prepared it; null until they are known. */
  @Nullable LiteralSettings literals;

  RoutedStatement(long id, String name, Text text) {
    this.id = id;
    this.name = name;
    this.text = text;
  }

  /** Whether preparing it under these settings might give its literals other values. */
  boolean isReadOtherwise(LiteralSettings current) {
    return literals != null && !literals.equals(current) && text.hasOpenLiterals();
  }

  void requireReadAsUnder(PostgresSettings settings) {
    if (isReadOtherwise(settings.literals())) {
      throw LocalRun.because("it was prepared under another time zone, or other such settings");
    }
  }

  /** Prepares it in such a way that the client's values keep their types. */
  FramedMessage parse() {
    return FramedMessage.parse(name, text.forPostgres(), types());
  }

  /** Notes what a reply to a Describe tells the client. */
  void remember(FramedMessage reply) {
    if (reply.type() == 't') {
      ByteBuffer body = reply.body();
      Integer[] types = new Integer[Short.toUnsignedInt(body.getShort())];
      Arrays.setAll(types, _ -> body.getInt());
      toldTypes = List.of(types);
      verdict = null;
    } else if (reply.type() == 'T' && resultType == 0 && text.traits().isData) {
      resultType = reply.resultType();
      verdict = null;
    }
  }

  List<Integer> types() {
    return Objects.requireNonNull(toldTypes != null ? toldTypes : text.declaredTypes);
  }

  long heldBytes() {
    return 256 + 2L * text.sql.length();
  }
}
