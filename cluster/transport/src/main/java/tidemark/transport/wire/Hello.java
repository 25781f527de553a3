package tidemark.transport.wire;

import static tidemark.core.Release.PROTOCOL_VERSION;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.TimeZones;
import tidemark.net.Peer;

/**
 * The first thing that a dialling node says: its versions, its cluster, who it is, whom it wants
 * and its list of home nodes.
 */
public final class Hello {
  public static final int MAX_BYTES = 2048;

  private Hello() {}

  public static Envelope write(Peer self, Peer wanted, Listing listing) {
    ByteWriter out = new ByteWriter().varLong(PROTOCOL_VERSION).string(wanted.name());
    self.writeTo(out);
    out.string(listing.cluster());
    out.list(listing.names(), (name, to) -> to.string(name)).bool(listing.hasRun());
    out.string(TimeZones.rulesVersion());
    return new Envelope(Envelope.HELLO, out.toBytes());
  }

  /** The caller. Throws 08P01, with the reason, if this node should not talk to it. */
  public static Peer read(Envelope hello, Peer self, Listing listing) {
    if (hello.tag() != Envelope.HELLO || hello.body().length > MAX_BYTES) {
      throw refusal("it did not start with a hello");
    }
    ByteReader in = new ByteReader(hello.body());
    int version = in.varInt();
    if (version != PROTOCOL_VERSION) {
      throw refusal(
          "it runs %s release of Tidemark (protocol %d, not %d), and all nodes must run the same"
              .formatted(
                  version < PROTOCOL_VERSION ? "an older" : "a newer", version, PROTOCOL_VERSION));
    }
    String wanted = in.string();
    Peer caller = Peer.readFrom(in);
    String cluster = in.string();
    if (!cluster.equals(listing.cluster())) {
      throw refusal(
          "%s has --cluster '%s', but %s has '%s'"
              .formatted(caller.name(), cluster, self.name(), listing.cluster()));
    }
    boolean isSought =
        Peer.isUnnamed(wanted)
            && listing.names().contains(self.name())
            && !caller.name().equals(self.name());
    if (!isSought && !wanted.equals(self.name())) {
      throw refusal(caller.name() + " wants " + wanted + ", but this node is " + self.name());
    }
    List<String> listed = in.list(ByteReader::string);
    boolean hasRun = in.bool();

    String zoneRules = in.string();
    if (listing.demandsSameZones() && !zoneRules.equals(TimeZones.rulesVersion())) {
      throw refusal(
          "%s has time zone rules %s and this node %s"
              .formatted(caller.name(), zoneRules, TimeZones.rulesVersion()));
    }
    String objection = listing.objection(caller.name(), listed, hasRun);
    if (objection != null) {
      throw refusal(objection);
    }
    return caller;
  }

  private static SqlException refusal(String reason) {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, reason.replaceAll("\\p{Cntrl}", "?"));
  }
}
