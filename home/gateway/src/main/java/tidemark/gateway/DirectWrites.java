package tidemark.gateway;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import tidemark.core.Scheduler;
import tidemark.gateway.lending.Pool;
import tidemark.pgclient.session.SessionSql;
import tidemark.postgres.connect.PostgresUrl;

/** Makes tokens for the writes of an application that is connected straight to PostgreSQL. */
record DirectWrites(Scheduler thread, Pool pool, PostgresUrl url, BooleanSupplier isTurnedAway) {
  /**
   * Gives a token that covers every commit so far, and hurries the log to a site. It gives none if
   * PostgreSQL does not answer, or may be the wrong one.
   */
  void cover(String site, LongConsumer then) {
    // Asking the standbys ends the connections to a primary that one of them has replaced.
    var _ =
        url.primaryChoice()
            .confirm(url.hosts().getFirst())
            .thenRunAsync(() -> look(site, then), thread);
  }

  private void look(String site, LongConsumer then) {
    pool.watches.mirrored.atNextStart(pool.timeline::expectWrites);
    pool.watches.mirrored.look(
        look -> {
          long token =
              look == null || isTurnedAway.getAsBoolean()
                  ? 0
                  : pool.tokens.of(look.server(), SessionSql.position(look.position()));
          if (token != 0) {
            pool.timeline.hurryTo(site, token);
            then.accept(token);
          }
        });
  }
}
