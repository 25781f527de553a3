package tidemark.bench.pg;

import java.util.List;
import java.util.function.Consumer;

/**
 * Statements sent together and ended by one Sync.
 *
 * @param token the timestamp that the answer must reflect; 0 for none
 * @param keepsHigherToken whether a connection that has a higher token may keep it
 * @param readOnly whether it may share a pipeline with others and be given up on early
 */
public record Request(
    List<Call> calls,
    long token,
    boolean keepsHigherToken,
    boolean readOnly,
    long createdNanos,
    Consumer<Reply> onReply) {}
