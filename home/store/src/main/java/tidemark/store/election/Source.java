package tidemark.store.election;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.store.intake.RemoteUpstream;

/**
 * Where a replica would take its commits from, if it led.
 *
 * @param hosts those of the PostgreSQL that it mirrors; none for the built-in database
 * @param server what they lead to; empty unless it could be reached
 * @param refusal see {@link RemoteUpstream#refusal}
 */
record Source(
    String database, List<String> hosts, String server, String failovers, String refusal) {
  static final Source BUILT_IN = new Source("", List.of(), "", "", "");

  static Source of(@Nullable RemoteUpstream upstream) {
    return upstream == null
        ? BUILT_IN
        : new Source(
            upstream.database(),
            upstream.hosts(),
            upstream.server(),
            upstream.failovers(),
            upstream.refusal());
  }

  /**
   * Two machines may know one server by different names, or two by the same. So names count only
   * while a server cannot be asked.
   */
  boolean agreesWith(Source other) {
    boolean isSameServer =
        (server.isEmpty() || other.server.isEmpty())
            ? hosts.equals(other.hosts) || !Collections.disjoint(hosts, other.hosts)
            : server.equals(other.server);
    return isSameServer && database.equals(other.database);
  }

  /** Whether the two were given different things, and no failover or outage can be the cause. */
  boolean isSurelyNot(Source other) {
    return !database.equals(other.database)
        || (Collections.disjoint(hosts, other.hosts)
            && !server.isEmpty()
            && !other.server.isEmpty()
            && !server.equals(other.server));
  }

  String describe() {
    String which = server.isEmpty() ? "" : " (the server that started at " + server + ")";
    return hosts.isEmpty() ? "no PostgreSQL" : String.join(",", hosts) + "/" + database + which;
  }

  void writeTo(ByteWriter out) {
    out.string(database)
        .list(hosts, (host, to) -> to.string(host))
        .string(server)
        .string(failovers)
        .string(refusal);
  }

  static Source readFrom(ByteReader in) {
    return new Source(
        in.string(), in.list(ByteReader::string), in.string(), in.string(), in.string());
  }
}
