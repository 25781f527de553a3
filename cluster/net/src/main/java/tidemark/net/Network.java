package tidemark.net;

import org.jspecify.annotations.Nullable;

/**
 * Messages between nodes. A message may be lost, repeated, late or out of order, but never altered.
 * All calls, both ways, are on the node's scheduler thread. Peers are told apart by name, and a
 * reply takes the connection that its peer opened.
 */
public interface Network {
  /** The largest message. */
  int MAX_MESSAGE_BYTES = 80 << 20;

  /** Which part of a node a message is for. */
  enum Service {
    /** The log, probes and membership. */
    FEED,
    /** The early changes, which go ahead of the log. */
    EARLY,
    /** Requests to the database. */
    HOME,
    /** The database's replies. */
    HOME_REPLY,
    /** Requests between the caches of a site, and their replies. */
    SITE,
    /** Figures for the status page. */
    STATUS,
    /** What is passed through to PostgreSQL. */
    POSTGRES,
    /** What comes back from it. */
    POSTGRES_REPLY,
    /** Figures of statements, between the nodes of a site. */
    QUERIES,
    /** Writes that have just been confirmed, between a site's relay and its other caches. */
    WRITES,
    /** HTTP requests for the application at home. */
    APP,
    /** Its responses. */
    APP_REPLY,
    /** Tokens that every read must reflect, between a site's relay and its other caches. */
    FLOORS,
    /** Cancel requests that have reached another node of the site than their connection's. */
    CANCELS,
    /** The names of the time zones that a node has used, for the home nodes. */
    ZONES,
    /** What the primary is like, for a site's standby to be compared with. */
    SERVER_TRAITS,
    /** A planned stop of PostgreSQL, between the leading home node and all others. */
    PAUSE,
    /** Offsets and shares of connections, between home nodes. */
    ACCORD,
    /** The server processes that each gateway has, between home nodes. */
    ROSTERS,
    /** A gateway's word that a site waits for the log. */
    HURRY,
    /** The mirror's entries, between home nodes. */
    MIRROR,
    /** Which nodes are home's, and where they are. */
    MEMBERS,
    /** Which primary each of two homes has, and which of them the caches use. */
    HOMES,
    /** What administrators have taken out of the sites, between each node and the home nodes. */
    TAKEN_OUT,
    /** An administrator's requests about a site's sessions. */
    SESSIONS
  }

  /** How a message crosses between sites. Inside a site all lanes are alike. */
  enum Lane {
    /** Sent with redundancy and never again: on time, or rarely not at all. */
    LIVE,
    /** Retransmitted, and never held up by another message's lost packet. */
    REQUEST,
    /** For what is large but waited for: retransmitted, paced, and sent ahead of bulk. */
    AWAITED,
    /** Retransmitted, and sent when the other lanes leave room. */
    BULK,
    /** For what will soon be said again: as a rule one packet, of which a few in 100 are lost. */
    PERIODIC
  }

  /** Takes one service's messages. */
  interface Receiver {
    /** Throws {@code SqlException} if the message is malformed; it is then dropped. */
    void onMessage(Peer from, byte[] message);

    /** A hint that a connection broke or was refused, so that waiting for replies is pointless. */
    default void onUnreachable(Peer peer) {}
  }

  Peer self();

  /** The address of a home node that had this one's name first, and so cuts it off; or null. */
  default @Nullable String nameHolder() {
    return null;
  }

  void listen(Service service, Receiver receiver);

  /**
   * Connects if need be. Never blocks, and never calls a receiver before it returns. Drops the
   * message if too much is queued for the peer. The array must not change afterwards.
   */
  void send(Peer to, Service service, Lane lane, byte[] message);

  /** Whether a message, sent once to another site, still waits at this end for room on the link. */
  default boolean isQueued(byte[] message) {
    return false;
  }

  /** Drops such a message, unless it has begun to leave. */
  default void withdraw(byte[] message) {}

  /** Whether the link to another site has had more to carry than it can in the last seconds. */
  default boolean isFull(String site) {
    return false;
  }

  /** The most that the link to another site has lately been seen to deliver; 0 if unknown. */
  default double carriedBytesPerSecond(String site) {
    return 0;
  }

  /** For the next moments, that site needs its bulk sooner even if all else is a little delayed. */
  default void hurryBulk(String site) {}
}
