package tidemark.node.status;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.session.queries.Figures;

/**
 * How a statement shape fares on one node.
 *
 * @param invalidations of its results, each second
 * @param invalidatedBy the table and columns of the last write that caused one
 */
record QueryReport(Figures figures, long invalidations, String invalidatedBy) {
  void writeTo(ByteWriter out) {
    figures.writeTo(out);
    out.varLong(invalidations).string(invalidatedBy);
  }

  static QueryReport readFrom(ByteReader in) {
    return new QueryReport(Figures.readFrom(in), in.varLong(), in.string());
  }
}
