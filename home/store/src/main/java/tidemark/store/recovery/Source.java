package tidemark.store.recovery;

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
 * @param server what they lead to; empty unless it was asked for, and could be reached
 */
record Source(String database, List<String> hosts, String server) {
  static final Source BUILT_IN = new Source("", List.of(), "");

  static Source of(@Nullable RemoteUpstream upstream) {
    return upstream == null ? BUILT_IN : new Source(upstream.database(), upstream.hosts(), "");
  }

  Source at(String foundServer) {
    return new Source(database, hosts, foundServer);
  }

  /** Two machines may know one server by different names. Then only the server can tell. */
  boolean needsServerToCompare(Source other) {
    return !hosts.isEmpty()
        && !other.hosts.isEmpty()
        && database.equals(other.database)
        && Collections.disjoint(hosts, other.hosts);
  }

  boolean agreesWith(Source other) {
    return needsServerToCompare(other)
        ? !server.isEmpty() && server.equals(other.server)
        : database.equals(other.database) && hosts.isEmpty() == other.hosts.isEmpty();
  }

  String describe() {
    return hosts.isEmpty() ? "no PostgreSQL" : String.join(",", hosts) + "/" + database;
  }

  void writeTo(ByteWriter out) {
    out.string(database).list(hosts, (host, to) -> to.string(host)).string(server);
  }

  static Source readFrom(ByteReader in) {
    return new Source(in.string(), in.list(ByteReader::string), in.string());
  }
}
