package tidemark.builtin.session;

import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.WriteOutcome;
import tidemark.session.queries.Figures;
import tidemark.session.queries.Place;
import tidemark.session.requests.Pending;
import tidemark.session.text.SentCommand;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Signature;
import tidemark.sql.syntax.Statement;

/** One run of a statement, with whatever has been done for it ahead of its turn. */
final class Execution implements Script.Next {
  private static final int MAX_MISMATCHES = 8;

  private final Values values;
  Prepared prepared;
  byte[] arguments;
  final List<byte[]> moreArguments;
  final PostgresSettings settings;

  /** Set once a look ahead has found no write to send this read with. */
  boolean readsAlone;

  /** Whether its transaction is known to end without a write, so that home will never check it. */
  boolean noWriteFollows;

  /** Whether it has to be bound again before it runs. */
  boolean needsBinding;

  private int mismatches;

  /** The catalog that answers it, if it {@link SentCommand#showsSchema}. */
  @Nullable Catalog shown;

  /** Whether a batch has passed over it, and counts on what it then gave. */
  boolean isForeseen;

  Reader.@Nullable Attempt attempt;
  @Nullable Pending<List<String>> explanation;
  @Nullable Pending<List<Figures>> figures;

  /** When its turn came; 0 unless it is being timed. */
  long startNanos;

  /** Where it was answered, if the cache answered it. */
  Place place = Place.NODE;

  /** What home made of this statement, if it went with a batch. At most one of the two is set. */
  WriteOutcome.@Nullable StepResult result;

  @Nullable SqlException error;

  Execution(
      Prepared prepared,
      Values values,
      byte[] arguments,
      List<byte[]> moreArguments,
      PostgresSettings settings) {
    this.values = values;
    this.prepared = prepared;
    this.arguments = arguments;
    this.moreArguments = moreArguments;
    this.settings = settings;
  }

  Prepared prepared() {
    return prepared;
  }

  Statement statement() {
    return prepared.command.statement();
  }

  /** The time zone in which its arguments were read and its result is to be shown. */
  ZoneId zone() {
    return settings.zone();
  }

  void noteThatNoWriteFollows() {
    readsAlone = true;
    noWriteFollows = true;
  }

  /**
   * The same statement, once for each row of arguments. There must be at least one. Only the caller
   * can read them as other types, so running it throws {@link Signature#mismatch} if that is due.
   */
  Execution forEach(List<byte[]> rows) {
    Values asTheyAre =
        (other, _) -> {
          throw Signature.mismatch(Objects.requireNonNull(other.catalog));
        };
    return new Execution(
        prepared, asTheyAre, rows.getFirst(), rows.subList(1, rows.size()), settings);
  }

  /** Notes that the catalog which was to run it would read it otherwise. */
  void onMismatch() {
    if (++mismatches > MAX_MISMATCHES) {
      throw new SqlException(
          SqlState.OVERLOADED, "the statement was not run: its tables keep being redefined");
    }
    needsBinding = true;
  }

  /** Takes the same command as another catalog prepares it. */
  Execution bindTo(Prepared other) {
    if (!other.shape().equals(prepared.shape())) {
      arguments = values.encode(other, zone());
      attempt = null;
    }
    prepared = other;
    needsBinding = false;
    return this;
  }

  Call call(long nowMicros) {
    return new Call(prepared.shape(), arguments, Setting.TIME_ZONE.in(settings), nowMicros);
  }
}
