package tidemark.node;

import java.util.Base64;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.feed.FeedFault;

/**
 * Every fault that a development cluster has asked one node to suffer.
 *
 * @param cutNodes the names of the nodes that reach no other, which may include this one
 * @param feedBySite what a database replica withholds from each site's log
 * @param fullDisks the names of the caches whose writes to their disks fail
 * @param slowDisks those whose disks are slow
 */
public record NodeFaults(
    Set<String> cutNodes,
    Map<String, FeedFault> feedBySite,
    Set<String> fullDisks,
    Set<String> slowDisks) {
  public static final NodeFaults NONE = new NodeFaults(Set.of(), Map.of(), Set.of(), Set.of());

  /** One line of text. */
  public String encode() {
    ByteWriter out = new ByteWriter();
    out.list(cutNodes, (name, to) -> to.string(name));
    out.list(feedBySite.entrySet(), NodeFaults::writeSite);
    out.list(fullDisks, (name, to) -> to.string(name));
    out.list(slowDisks, (name, to) -> to.string(name));
    return Base64.getEncoder().encodeToString(out.toBytes());
  }

  public static NodeFaults decode(String line) {
    ByteReader in = new ByteReader(Base64.getDecoder().decode(line));
    return new NodeFaults(
        Set.copyOf(in.list(ByteReader::string)),
        in.list(NodeFaults::readSite).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
        Set.copyOf(in.list(ByteReader::string)),
        Set.copyOf(in.list(ByteReader::string)));
  }

  private static void writeSite(Map.Entry<String, FeedFault> site, ByteWriter out) {
    FeedFault fault = site.getValue();
    out.string(site.getKey()).int64(fault.slow()).int64(fault.lagging());
    out.int64(fault.stalledAfterTs()).bool(fault.early()).bool(fault.unproved());
  }

  private static Map.Entry<String, FeedFault> readSite(ByteReader in) {
    return Map.entry(
        in.string(), new FeedFault(in.int64(), in.int64(), in.int64(), in.bool(), in.bool()));
  }
}
