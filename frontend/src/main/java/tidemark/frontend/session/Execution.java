package tidemark.frontend.session;

import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.api.WriteOutcome;
import tidemark.core.SqlException;
import tidemark.sql.Call;
import tidemark.sql.Statement;

/** One run of a statement, with whatever has been done for it ahead of its turn. */
public final class Execution implements Script.Next {
  final Prepared prepared;
  final byte[] arguments;
  final List<byte[]> moreArguments;
  final Settings settings;

  /** Set once a look ahead has found no write to send this read with. */
  boolean readsAlone;

  /** Whether its transaction is known to end without a write, so that home will never check it. */
  boolean noWriteFollows;

  Reader.@Nullable Attempt attempt;

  /** What home made of this statement, if it went with a batch. At most one of the two is set. */
  WriteOutcome.@Nullable StepResult result;

  @Nullable SqlException error;

  Execution(Prepared prepared, byte[] arguments, List<byte[]> moreArguments, Settings settings) {
    this.prepared = prepared;
    this.arguments = arguments;
    this.moreArguments = moreArguments;
    this.settings = settings;
  }

  public Prepared prepared() {
    return prepared;
  }

  public Statement statement() {
    return prepared.command.statement();
  }

  /** The time zone in which its arguments were read and its result is to be shown. */
  public ZoneId zone() {
    return settings.zone();
  }

  public void noteThatNoWriteFollows() {
    readsAlone = true;
    noWriteFollows = true;
  }

  /** The same statement, once for each row of arguments. There must be at least one. */
  public Execution forEach(List<byte[]> rows) {
    return new Execution(prepared, rows.getFirst(), rows.subList(1, rows.size()), settings);
  }

  Call call(long nowMicros) {
    return new Call(prepared.shape(), arguments, settings.zoneName(), nowMicros);
  }
}
