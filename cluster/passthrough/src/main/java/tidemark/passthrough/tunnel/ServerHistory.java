package tidemark.passthrough.tunnel;

import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.ServerRecord;

/**
 * What a gateway knows of PostgreSQL's past. The caches keep it, and hand it to every gateway, so
 * that one with an empty disk and no peers knows it too.
 *
 * @param server the run of the server that it uses
 * @param offset what it adds to that server's positions; 0 while it has seen no server
 * @param highestTs the highest timestamp that it knows to have been made
 * @param failovers which host is the primary, as only a gateway can read it
 * @param isShared whether another cluster is set up in front of the database
 * @param database the mirrored one's name, for a cache that cannot join the log
 * @param servers null until it has read or been told the cluster's record
 */
public record ServerHistory(
    String server,
    long offset,
    long highestTs,
    String failovers,
    boolean isShared,
    String database,
    @Nullable ServerRecord servers) {

  public static final ServerHistory NONE = new ServerHistory("", 0, 0, "", false, "", null);

  void writeTo(ByteWriter out) {
    out.string(server).varLong(offset).varLong(highestTs).string(failovers).bool(isShared);
    ServerRecord.write(servers, out.string(database));
  }

  static ServerHistory readFrom(ByteReader in) {
    return new ServerHistory(
        in.string(),
        in.varLong(),
        in.varLong(),
        in.string(),
        in.bool(),
        in.string(),
        ServerRecord.read(in));
  }
}
