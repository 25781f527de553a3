package tidemark.session.wire;

import java.util.Arrays;
import java.util.List;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;

/**
 * Which values are binary rather than text.
 *
 * @param binary one entry for all values, or one for each
 */
public record Formats(List<Boolean> binary) {
  public static final Formats TEXT = new Formats(List.of(false));
  private static final Formats BINARY = new Formats(List.of(true));

  private static final int UNKNOWN_OID = 705;

  public static Formats read(Fields fields) {
    int count = fields.count();
    if (count <= 1) {
      return count == 1 && readCode(fields) ? BINARY : TEXT;
    }
    Boolean[] binary = new Boolean[count];
    Arrays.setAll(binary, i -> readCode(fields));
    return new Formats(List.of(binary));
  }

  private static boolean readCode(Fields fields) {
    int code = fields.count();
    if (code > 1) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
    }
    return code == 1;
  }

  public boolean isBinary(int index) {
    return binary.get(isUniform() ? 0 : index);
  }

  public boolean isUniform() {
    return binary.size() == 1;
  }

  public void require(int count, String what) {
    if (!isUniform() && binary.size() != count) {
      throw Fields.violation(
          "bind message has %d formats for %d %s".formatted(binary.size(), count, what));
    }
  }

  /** The type of a parameter that a client declares. */
  public static SqlType parameterType(int oid) {
    SqlType type = oid == UNKNOWN_OID ? SqlType.UNKNOWN : SqlType.ofOid(oid);
    if (type == null) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "parameters of the type with OID "
              + Integer.toUnsignedString(oid)
              + " are not supported");
    }
    return type;
  }
}
