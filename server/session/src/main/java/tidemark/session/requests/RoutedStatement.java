package tidemark.session.requests;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.text.LiteralSettings;
import tidemark.session.text.Reasons;
import tidemark.session.text.Text;
import tidemark.session.verdicts.PlainQuery;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.session.verdicts.Verdict;

/**
 * What a Parse made. It outlasts any connection to PostgreSQL, so it keeps what the client knows.
 */
public class RoutedStatement {
  /** Another one has PostgreSQL parse it again. */
  public long id;

  public final String name;
  public final Text text;

  /** The types of its parameters, once they are fixed or the client has been told them. */
  public @Nullable List<Integer> toldTypes;

  /** Whether the site has inferred those, and has yet to prove them. */
  public boolean awaitsTypes;

  /** The {@link FramedMessage#resultType} of what the client has been told, or 0. */
  public long resultType;

  /** Whether a connection to PostgreSQL may have it. */
  public boolean wasSent;

  private Verdict.@Nullable Handle handle;

  public @Nullable Precedent precedent;

  /** What any connection that has it has parsed it under; null if that is not known. */
  public @Nullable Basis basis;

  /** Those in force when the client prepared it; null until they are known. */
  public @Nullable LiteralSettings literals;

  public RoutedStatement(long id, String name, Text text) {
    this.id = id;
    this.name = name;
    this.text = text;
  }

  /** The last that it had, if that is still at hand. */
  public @Nullable Verdict verdict() {
    return handle == null ? null : handle.verdict;
  }

  public void keep(Verdict verdict) {
    forgetVerdict();
    handle = verdict.handle;
  }

  private void forgetVerdict() {
    if (handle != null) {
      handle = null;
      precedent = null;
    }
  }

  /** What a run has answered it with under these very settings, if that still holds. */
  @SuppressWarnings("ReferenceEquality") // Any change makes a new object.
  public @Nullable PlainQuery answeredUnder(PostgresSettings settings) {
    if (precedent == null || precedent.settings != settings) {
      return null;
    }
    Verdict verdict = verdict();
    return verdict == null ? precedent.query : verdict.plain();
  }

  /** Whether preparing it under these settings might give its literals other values. */
  public boolean isReadOtherwise(LiteralSettings current) {
    return literals != null && !literals.equals(current) && text.hasOpenLiterals();
  }

  public void requireReadAsUnder(PostgresSettings settings) {
    if (isReadOtherwise(settings.literals())) {
      throw Reasons.because("it was prepared under another time zone, or other such settings");
    }
  }

  /** Prepares it in such a way that the client's values keep their types. */
  public FramedMessage parse() {
    return FramedMessage.parse(name, text.forPostgres(), types());
  }

  /** Notes what a reply to a Describe tells the client. */
  public void remember(FramedMessage reply) {
    if (reply.type() == 't') {
      ByteBuffer body = reply.body();
      Integer[] types = new Integer[Short.toUnsignedInt(body.getShort())];
      Arrays.setAll(types, _ -> body.getInt());
      toldTypes = List.of(types);
      forgetVerdict();
    } else if (reply.type() == 'T' && resultType == 0 && text.traits().isData) {
      resultType = reply.resultType();
      forgetVerdict();
    }
  }

  /** Whether a migration could still give one of so many parameters another type. */
  public boolean hasOpenTypes(int parameters) {
    return !name.isEmpty()
        && toldTypes == null
        && (types().size() < parameters || types().contains(0));
  }

  /** For a first run by someone who does not tell the site which types it has inferred. */
  public void requireTypesFor(WaitingMessage bind) {
    if (!wasSent && hasOpenTypes(BindValues.count(bind))) {
      throw Reasons.because("PostgreSQL has yet to fix the types of its parameters");
    }
  }

  public boolean hasToldColumns() {
    return resultType != 0;
  }

  public List<Integer> types() {
    return Objects.requireNonNull(toldTypes != null ? toldTypes : text.declaredTypes);
  }

  /** It must never change. */
  protected long heldBytes() {
    return 256 + 2L * text.sql.length();
  }

  /**
   * What PostgreSQL fixes as it parses a statement depends on these: its parameters' types, and the
   * values of its strings.
   */
  public record Basis(String settings, UUID history, long redefinedTs) {}

  /**
   * Under what a run has answered a statement.
   *
   * @param query null in front of PostgreSQL, where its verdict has that
   */
  public record Precedent(PostgresSettings settings, @Nullable PlainQuery query) {}
}
