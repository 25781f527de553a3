package tidemark.node;

import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tidemark.core.Gathering;
import tidemark.core.Reply;
import tidemark.origin.Backend;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;

/**
 * A backend for sessions on another event loop than its own. Requests and replies cross between the
 * two. The methods that take no reply are called in place, so they must be safe on any thread.
 */
final class HandedOverBackend implements Backend {
  private final Backend backend;
  private final Executor requests;
  private final Executor replies;

  HandedOverBackend(Backend backend, Executor backendLoop, Executor sessionLoop) {
    this.backend = backend;
    this.requests = new Gathering(sessionLoop, backendLoop);
    this.replies = new Gathering(backendLoop, sessionLoop);
  }

  @Override
  public void catalog(long token, long maxStalenessNanos, long waitedNanos, Reply<Catalog> reply) {
    requests.execute(() -> backend.catalog(token, maxStalenessNanos, waitedNanos, back(reply)));
  }

  @Override
  public void read(Read read, long waitedNanos, Reply<ReadResult> reply) {
    requests.execute(() -> backend.read(read, waitedNanos, back(reply)));
  }

  @Override
  public void write(Write write, long waitedNanos, Reply<WriteOutcome> reply) {
    requests.execute(() -> backend.write(write, waitedNanos, back(reply)));
  }

  private <T> Reply<T> back(Reply<T> reply) {
    return Reply.of(
        value -> replies.execute(() -> reply.succeed(value)),
        error -> replies.execute(() -> reply.fail(error)));
  }

  @Override
  public @Nullable Catalog catalogAt(long token) {
    return backend.catalogAt(token);
  }

  @Override
  public long nowMicros() {
    return backend.nowMicros();
  }

  @Override
  public List<String> explain(Call call) {
    return backend.explain(call);
  }

  @Override
  public boolean isReady() {
    return backend.isReady();
  }
}
