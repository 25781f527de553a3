package tidemark.passthrough.standby;

import tidemark.core.Reply;

/** A hot standby in the site. Any thread may call it, and replies come on another. */
public interface Standby {
  /**
   * Runs a query as a transaction of its own. A failure has had no effect, and its message finishes
   * the sentence "The standby does not answer, as ...". Its state is {@code READ_REFUSED} unless it
   * would be the same the next time.
   */
  void ask(Inquiry inquiry, Reply<Finding> reply);

  /** Takes nothing until it is first asked. */
  Transaction newTransaction();

  /** Queries that share the snapshot of the first. It is asked one at a time. */
  interface Transaction {
    /** After a failure or an error, every later query fails. */
    void ask(Inquiry inquiry, Reply<Finding> reply);

    void end();
  }
}
