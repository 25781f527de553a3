package tidemark.gateway.protocol;

import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.gateway.lending.Pool;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.session.SessionSql;

/** Reads how far the log of a session's server has come, on a new connection of its login. */
final class SparePosition implements ServerConnection.Listener {
  private final ServerConnection spare;
  private final Reply<Long> reply;
  private boolean isOver;

  private SparePosition(ServerConnection spare, Reply<Long> reply) {
    this.spare = spare;
    this.reply = reply;
  }

  /** The reply comes in a later turn of the pool's thread. */
  static void read(Pool pool, ServerConnection session, Reply<Long> reply) {
    pool.scheduler.execute(
        () ->
            pool.dialler.dial(
                session.login,
                Reply.of(
                    spare -> new SparePosition(spare, reply).begin(pool, session), reply::fail)));
  }

  private void begin(Pool pool, ServerConnection session) {
    spare.handOver(this);
    if (!spare.channel.remoteAddress().equals(session.channel.remoteAddress())) {
      fail(new SqlException("08006", "another server has taken over"));
      return;
    }
    pool.otherClusters.maybeTake(spare, session.residue().server, this::ask);
  }

  private void ask() {
    spare.ask(
        SessionSql.POSITION,
        Reply.of(_ -> {}, this::fail),
        rows -> {
          isOver = true;
          spare.leave(() -> {});
          reply.succeed(SessionSql.position(rows.getFirst().getFirst()));
        });
  }

  private void fail(SqlException error) {
    if (!isOver) {
      isOver = true;
      spare.close(() -> {});
      reply.fail(error);
    }
  }

  @Override
  public void onMessage(FramedMessage message) {}

  @Override
  public void onClosed() {
    fail(new SqlException("08006", "PostgreSQL has closed the connection"));
  }
}
