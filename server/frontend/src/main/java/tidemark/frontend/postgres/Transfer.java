package tidemark.frontend.postgres;

import tidemark.frontend.wire.Output;

/** The rows of one statement on their way to or from the client, a chunk at a time. */
interface Transfer {
  /** Where a call of {@link #proceed} stopped. */
  enum Progress {
    /** The statement's last message has been written. */
    DONE,
    /** There is more to do, as soon as the client has room for it. */
    MORE,
    /** It needs more from the client or the backend. */
    WAITING
  }

  Progress proceed(Output out);

  /** What it holds that no portal accounts for. */
  default long heldBytes() {
    return 0;
  }
}
