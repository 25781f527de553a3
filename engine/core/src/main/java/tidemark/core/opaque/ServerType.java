package tidemark.core.opaque;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.SqlType;

/**
 * A type as one PostgreSQL database has it. A domain counts as its base type, as it does on the
 * wire.
 *
 * @param length the size that a RowDescription gives
 * @param labels an enum's, in order
 * @param element an array's, or what a range or a multirange is of
 */
public record ServerType(
    int oid,
    String name,
    int length,
    Form form,
    List<String> labels,
    @Nullable ServerType element) {
  /** How its binary form is laid out. */
  public enum Form {
    /** Unknown, so its values are not copied. */
    NONE,
    /** That of the {@link SqlType} with its id. */
    COMPUTED,
    ENUM,
    TEXT,
    /** The type of the extension citext, with just the equality and casts that it came with. */
    CITEXT,
    /** A version's byte, and then text. */
    VERSIONED_TEXT,
    OID,
    INET,
    MACADDR,
    BITS,
    TIMETZ,
    POINT,
    LINE,
    SEGMENT,
    BOX,
    PATH,
    POLYGON,
    CIRCLE,
    MONEY,
    WAL_POSITION,
    TRANSACTION_ID,
    TSVECTOR,
    HSTORE,
    VECTOR,
    HALF_VECTOR,
    SPARSE_VECTOR,
    /** PostGIS's geometry and geography. */
    GEOMETRY,
    RANGE,
    MULTIRANGE,
    ARRAY
  }

  /** As a generated column has it that the stream leaves out, so that the mirror cannot hold it. */
  public ServerType ofUnstreamedColumn() {
    return new ServerType(oid, "generated " + name, length, Form.NONE, List.of(), null);
  }

  /** One on which sites compute, and that is no array. */
  public static ServerType of(SqlType type) {
    return new ServerType(
        type.oid(), type.catalogName(), type.length(), Form.COMPUTED, List.of(), null);
  }

  /** The form of its elements' elements, and so on, or else its own. */
  public Form innermostForm() {
    return element == null ? form : element.innermostForm();
  }

  /** What stands between its values in the text of an array. */
  String separator() {
    return switch (form) {
      case BOX -> ";";
      case GEOMETRY -> ":";
      default -> ",";
    };
  }

  /** The type whose rules for output apply to this one or to its elements. */
  public SqlType printedAs() {
    if (element != null) {
      return element.printedAs();
    }
    return switch (form) {
      case COMPUTED -> Objects.requireNonNull(SqlType.ofOid(oid));
      case POINT, LINE, SEGMENT, BOX, PATH, POLYGON, CIRCLE -> SqlType.DOUBLE;
      default -> SqlType.TEXT;
    };
  }

  /** Whether the type has an equality, and it is that of the binary forms. */
  public boolean isEqualAsBytes() {
    return switch (form) {
      case ENUM, OID, MACADDR, BITS, TSVECTOR -> true;
      // A cidr's flag is the same in all its values.
      case INET -> true;
      case ARRAY -> Objects.requireNonNull(element).isEqualAsBytes();
      default -> false;
    };
  }

  public void writeTo(ByteWriter out) {
    out.varLong(oid).string(name).varLong(length).string(form.name());
    out.list(labels, (label, to) -> to.string(label)).bool(element != null);
    if (element != null) {
      element.writeTo(out);
    }
  }

  public static ServerType readFrom(ByteReader in) {
    return new ServerType(
        (int) in.varLong(),
        in.string(),
        (int) in.varLong(),
        Form.valueOf(in.string()),
        in.list(ByteReader::string),
        in.bool() ? readFrom(in) : null);
  }
}
