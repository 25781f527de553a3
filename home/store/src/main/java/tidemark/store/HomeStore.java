package tidemark.store;

import tidemark.origin.Database;

/** What a home node keeps on its disk: a replica of the built-in database, or a mirror. */
public interface HomeStore extends AutoCloseable {
  Database database();

  /** Stops serving for good, and says why from then on. Any thread may call it. */
  void standAside(String why);

  @Override
  void close();
}
