package tidemark.bench.pg;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Statements sent together and ended by one Sync.
 *
 * @param token the timestamp that the answer must reflect; 0 for none
 * @param keepsHigherToken whether a connection that has a higher token may keep it
 * @param readOnly whether it may share a pipeline with others and be given up on early
 * @param next sent on the same connection once this has succeeded. Otherwise it fails as this has.
 */
public record Request(
    List<Call> calls,
    long token,
    boolean keepsHigherToken,
    boolean readOnly,
    long createdNanos,
    Consumer<Reply> onReply,
    @Nullable Request next) {
  public Request(
      List<Call> calls,
      long token,
      boolean keepsHigherToken,
      boolean readOnly,
      long createdNanos,
      Consumer<Reply> onReply) {
    this(calls, token, keepsHigherToken, readOnly, createdNanos, onReply, null);
  }

  void end(Reply reply) {
    onReply.accept(reply);
    if (next != null && reply instanceof Reply.Failed) {
      next.end(reply);
    }
  }
}
