package tidemark.core.collation;

import java.util.Arrays;
import java.util.Comparator;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/**
 * A deterministic collation of a PostgreSQL server, with the evidence by which a node decides
 * whether it can order text alike.
 *
 * @param provider {@code c} for the C library, {@code i} for ICU, {@code b} for PostgreSQL's own
 * @param version that of the server's library; empty if it gives none, or the order has own rules
 * @param sampleHash of the {@link Sample} as the server sorts it
 */
public record Collation(
    char provider, String locale, String version, long sampleHash, CaseMap lower, CaseMap upper) {
  public static final Comparator<byte[]> BYTE_ORDER = Arrays::compareUnsigned;

  private static final long BYTE_ORDER_HASH = Sample.hashIn(BYTE_ORDER);

  /** The C libraries that give no version and have no other order are glibc's C.UTF-8 and musl. */
  public boolean isByteOrder() {
    return (provider == 'b' || (provider == 'c' && version.isEmpty()))
        && sampleHash == BYTE_ORDER_HASH;
  }

  /** The order of text in UTF-8. Throws 0A000 unless this machine has the server's. */
  public Comparator<byte[]> order() {
    if (isByteOrder()) {
      return BYTE_ORDER;
    }
    SystemCollator own = SystemCollator.find(provider, locale);
    if (own == null) {
      throw refusal("this machine does not have that locale");
    }
    if (!own.version().equals(version)) {
      throw refusal(
          "this machine has version %s of it, and PostgreSQL %s"
              .formatted(own.version(), version.isEmpty() ? "another" : version));
    }
    if (own.sampleHash() != sampleHash) {
      throw refusal("this machine sorts a sample otherwise than PostgreSQL");
    }
    return own.order();
  }

  private SqlException refusal(String reason) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED, "it orders text in " + locale + ", and " + reason);
  }

  public void writeTo(ByteWriter out) {
    out.int8(provider).string(locale).string(version).int64(sampleHash);
    lower.writeTo(out);
    upper.writeTo(out);
  }

  public static Collation readFrom(ByteReader in) {
    return new Collation(
        (char) in.int8(),
        in.string(),
        in.string(),
        in.int64(),
        CaseMap.readFrom(in),
        CaseMap.readFrom(in));
  }
}
