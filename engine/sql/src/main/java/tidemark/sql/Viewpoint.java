package tidemark.sql;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * As much of a session as a statement's meaning depends on, in front of PostgreSQL. Sessions whose
 * names resolve alike have the same one, and so share plans and results.
 *
 * @param schemas those of the search path in which the statement's names were found
 * @param role empty unless the rows depend on who asks
 * @param spansTime whether the rows must be the same at every time of a {@code TimeSpan}
 */
public record Viewpoint(List<String> schemas, String role, boolean spansTime) {
  public static final Viewpoint PUBLIC = new Viewpoint(List.of("public"), "", false);

  public Viewpoint spanningTime() {
    return new Viewpoint(schemas, role, true);
  }

  void writeTo(ByteWriter out) {
    out.bool(equals(PUBLIC));
    if (!equals(PUBLIC)) {
      out.list(schemas, (schema, to) -> to.string(schema)).string(role).bool(spansTime);
    }
  }

  static Viewpoint readFrom(ByteReader in) {
    return in.bool() ? PUBLIC : new Viewpoint(in.list(ByteReader::string), in.string(), in.bool());
  }
}
