package tidemark.bench.team;

import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/** What generators say to each other. Writes are encoded by {@link Codec}, and the rest as JSON. */
record Message(Kind kind, byte[] body) {
  enum Kind {
    // From a member to the hub, and the hub's one reply.
    HELLO,
    WELCOME,
    REFUSAL,
    READY,
    PROGRESS,
    BULLETIN,
    GOODBYE,
    /** Asks for the stream from a position on. The kinds below make up the stream. */
    FOLLOW,
    STATE,
    END_OF_STATE,
    START,
    CHAPTER,
    /** Shows only that the sender is alive. It has no position in the stream. */
    HEARTBEAT
  }

  /**
   * @param run the options on which all generators must agree
   * @param relay the {@code host:port} at which the member passes on the stream
   */
  record Hello(String run, Map<String, Double> shares, String relay) {}

  /**
   * @param relays whom to ask for the stream before the hub, best first
   */
  record Welcome(Seat seat, List<String> relays) {}

  static Message of(Kind kind) {
    return new Message(kind, new byte[0]);
  }

  static Message json(Kind kind, Object value) {
    return new Message(kind, JsonMapper.shared().writeValueAsBytes(value));
  }

  <T> T as(Class<T> type) {
    return JsonMapper.shared().readValue(body, type);
  }
}
