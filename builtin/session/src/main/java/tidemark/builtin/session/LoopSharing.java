package tidemark.builtin.session;

import io.netty.util.concurrent.EventExecutor;

/**
 * How a session spares the other clients of its event loop.
 *
 * @param yieldTurn wakes the session once they have had a turn
 */
public record LoopSharing(Runnable yieldTurn, Parsers parsers, EventExecutor loop) {}
