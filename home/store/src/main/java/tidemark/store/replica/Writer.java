package tidemark.store.replica;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.store.intake.Leadership;
import tidemark.store.rows.Environment;
import tidemark.store.rows.View;

/** The leadership of a replica that runs writes itself, as the built-in database's do. */
public interface Writer extends Leadership {
  /** Makes a writer each time that a replica begins to lead. */
  interface Factory {
    /**
     * Begins on the sequencer's thread.
     *
     * @param view the state on which the tenure builds
     * @param append takes each entry for the replicated log
     */
    Writer begin(
        long tenureId,
        View view,
        Environment environment,
        Consumer<byte[]> append,
        BooleanSupplier isLogBacklogged);
  }

  /**
   * Whether the same write is under way, or only this tenure has its outcome. If so, the reply will
   * get that.
   */
  boolean join(Write write, long issuedTs, Reply<WriteOutcome> reply);

  /** Takes a write that is not under way and has no recorded outcome. It runs it, or refuses it. */
  void submit(
      Write write, long issuedTs, @Nullable SqlException refusal, Reply<WriteOutcome> reply);
}
