package tidemark.session.requests;

import java.util.function.LongPredicate;
import tidemark.origin.Backend;
import tidemark.session.queries.Tallies;
import tidemark.session.wire.RowFormat;

/** What the sessions of one event loop share, whichever kind of database they have. */
public abstract class LoopShare {
  public final Backend backend;
  public final Texts texts = new Texts();
  public final RowFormat.Recent formats = new RowFormat.Recent();
  public Tallies tallies;

  /** Whether the node's log has reached a timestamp. */
  public final LongPredicate isInLog;

  protected LoopShare(Backend backend, Tallies tallies) {
    this.backend = backend;
    this.tallies = tallies;
    isInLog = ts -> backend.catalogAt(ts) != null;
  }

  public abstract long nowNanos();
}
