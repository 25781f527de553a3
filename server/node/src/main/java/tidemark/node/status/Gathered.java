package tidemark.node.status;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * What a node has found out about the cluster, for {@link Overview#of}.
 *
 * @param isWholeCluster whether it comes from the leading replica, to which every node reports
 */
public record Gathered(
    String servedBy, boolean isWholeCluster, List<Heard> reports, List<Absent> absent) {

  /** An encoded {@link Report}, and how long ago it came. */
  record Heard(byte[] report, long ageMillis) {}

  /**
   * A node that is known to exist, and from which there is no recent report.
   *
   * @param silentMillis negative if it is not known
   * @param isMissing whether it ought to have been heard by now
   */
  record Absent(String name, String site, boolean isReplica, long silentMillis, boolean isMissing) {
    static final long UNKNOWN = -1;
  }

  void writeTo(ByteWriter out) {
    out.bool(isWholeCluster)
        .list(reports, (one, to) -> to.bytes(one.report).varLong(one.ageMillis));
    out.list(
        absent,
        (one, to) ->
            to.string(one.name)
                .string(one.site)
                .bool(one.isReplica)
                .int64(one.silentMillis)
                .bool(one.isMissing));
  }

  static Gathered readFrom(String servedBy, ByteReader in) {
    return new Gathered(
        servedBy,
        in.bool(),
        in.list(one -> new Heard(one.bytes(), one.varLong())),
        in.list(
            one -> new Absent(one.string(), one.string(), one.bool(), one.int64(), one.bool())));
  }
}
