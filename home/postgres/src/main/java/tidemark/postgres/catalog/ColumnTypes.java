package tidemark.postgres.catalog;

import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.BinaryFormat;
import tidemark.core.Jsonb;
import tidemark.core.Opaque;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.core.TypeModifier;
import tidemark.core.opaque.OpaqueText;
import tidemark.core.opaque.ServerType;
import tidemark.core.opaque.ServerType.Form;
import tidemark.postgres.catalog.ServerCatalog.Attribute;
import tidemark.postgres.catalog.ServerCatalog.DataType;
import tidemark.sql.ColumnSource;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.DeclaredType;

/** How each of PostgreSQL's columns is carried in the mirror. */
public final class ColumnTypes {
  /**
   * To be raised when a release stores any value differently, or cannot trust what the last one
   * stored. Every table is then copied again.
   */
  public static final int VERSION = 3;

  /** Turns a value in PostgreSQL's binary form into ours, or throws {@code SqlException}. */
  public interface Decoder {
    /** For a column that is not copied, and is null in every row. */
    Decoder NOTHING = (_, _, _) -> null;

    @Nullable Object decode(byte[] bytes, int offset, int length);
  }

  /** A column. If it {@code isOrdered}, its values can be part of an index's key. */
  public record Carried(Column column, ServerType type, Decoder decoder, boolean isOrdered) {
    static final Carried DROPPED =
        new Carried(
            hidden(SqlType.TEXT, false), ServerType.of(SqlType.TEXT), Decoder.NOTHING, false);
  }

  private ColumnTypes() {}

  /** Null if a table with such a column cannot be mirrored. */
  static @Nullable Carried of(ServerCatalog server, Attribute attribute) {
    DataType base = base(server, attribute.type());
    if (attribute.isStreamed() && !isSafeToStream(server, base)) {
      return null;
    }
    int typmod = typmod(server, attribute);
    ServerType own = describe(server, attribute);
    SqlType type = attribute.isStreamed() ? computedType(server, attribute, own) : SqlType.OPAQUE;
    DeclaredType declared = new DeclaredType(type, TypeModifier.fromTypmod(type, typmod));
    boolean notNull = attribute.notNull() && own.form() != Form.NONE;
    return new Carried(
        new Column(attribute.name(), declared, notNull, null, Column.Generation.NONE, 0, null),
        own,
        decoder(type, own),
        type != SqlType.OPAQUE && type.isIndexable());
  }

  /** A column that no statement can name. */
  static Column hidden(SqlType type, boolean notNull) {
    return new Column("", DeclaredType.of(type), notNull, null, Column.Generation.NONE, 0, null);
  }

  static RowBasis.Slot slot(ServerCatalog server, Attribute attribute, Carried carried) {
    DataType type = base(server, attribute.type());
    String storage =
        switch (carried.column().type()) {
          case SMALLINT, INTEGER, BIGINT -> "integer";
          case TEXT, VARCHAR -> "text";
          // Under the name that stored tables have for the first.
          case TIMESTAMP, TIMESTAMPTZ -> "TIMESTAMP 1114";
          case SqlType other -> other.name() + " " + type.oid();
        };
    DataType scalar = innermost(server, type);
    List<RowBasis.Label> labels =
        IntStream.range(0, scalar.labels().size())
            .mapToObj(
                i -> new RowBasis.Label(scalar.labels().get(i), scalar.labelVersions().get(i)))
            .toList();
    @SuppressWarnings("ReferenceEquality")
    boolean isCarried = carried.decoder() != Decoder.NOTHING;
    return new RowBasis.Slot(isCarried ? storage : "none", isCarried, labels);
  }

  static ColumnSource source(ServerCatalog server, long relation, Attribute attribute) {
    DataType base = base(server, attribute.type());
    // A site computes a virtual column only if it would compute on the same column, stored.
    boolean isComputed = computedType(server, attribute, describe(server, base)) != SqlType.OPAQUE;
    return new ColumnSource(
        relation,
        attribute.number(),
        describe(server, attribute),
        attribute.collation(),
        base.oid() != attribute.type(),
        attribute.isGenerated(),
        isComputed ? server.storedQueries().expressionOf(relation, attribute.number()) : "");
  }

  static ServerType describe(ServerCatalog server, Attribute attribute) {
    ServerType type = describe(server, base(server, attribute.type()));
    return attribute.isStreamed() ? type : type.ofUnstreamedColumn();
  }

  static ServerType describe(ServerCatalog server, DataType type) {
    ServerType element =
        type.element() == 0 ? null : describe(server, base(server, type.element()));
    Form form = TypeForms.of(type);
    if (element != null && (form == Form.NONE || element.form() == Form.NONE)) {
      form = Form.NONE;
      element = null;
    }
    return new ServerType(
        (int) type.oid(), type.name().name(), type.length(), form, type.labels(), element);
  }

  private static SqlType computedType(ServerCatalog server, Attribute attribute, ServerType own) {
    // PostgreSQL has no operators for a domain over an enum.
    if (own.form() == Form.ENUM && own.oid() == (int) attribute.type()) {
      return SqlType.ENUM;
    }
    SqlType type = SqlType.ofOid(own.oid());
    boolean isComputed =
        type != null
            && type != SqlType.NAME
            && type != SqlType.NAME_ARRAY
            && !(type.isArray() && type.element().isJson())
            && (type != SqlType.BPCHAR || typmod(server, attribute) >= 0)
            && attribute.dimensions() <= 1
            && (attribute.collation() == 0
                || server.collations().containsKey(attribute.collation()));
    return isComputed ? Objects.requireNonNull(type) : SqlType.OPAQUE;
  }

  private static Decoder decoder(SqlType type, ServerType own) {
    if (own.form() == Form.NONE) {
      return Decoder.NOTHING;
    }
    // PostgreSQL has checked its JSON, which may be beyond what Tidemark can take apart.
    if (type == SqlType.JSON) {
      return TextFormat::utf8;
    }
    if (type == SqlType.JSONB) {
      return (bytes, offset, length) -> new Jsonb(TextFormat.utf8(bytes, offset + 1, length - 1));
    }
    if (type != SqlType.OPAQUE) {
      return (bytes, offset, length) -> BinaryFormat.parse(type, bytes, offset, length);
    }
    return (bytes, offset, length) -> {
      byte[] value = Arrays.copyOfRange(bytes, offset, offset + length);
      if (own.printedAs() == SqlType.NUMERIC) {
        // A NaN must fail now, and not halfway through a result.
        OpaqueText.format(own, value, ZoneOffset.UTC);
      }
      return new Opaque(value);
    };
  }

  /** PostgreSQL would end the stream at a value with a part that has no binary form. */
  private static boolean isSafeToStream(ServerCatalog server, DataType type) {
    if (type.element() == 0) {
      return type.kind() != 'c' && type.kind() != 'p';
    }
    DataType element = base(server, type.element());
    return element.hasBinaryForm() && isSafeToStream(server, element);
  }

  private static DataType base(ServerCatalog server, long oid) {
    DataType type = Objects.requireNonNull(server.types().get(oid));
    return type.base() == 0 ? type : base(server, type.base());
  }

  private static DataType innermost(ServerCatalog server, DataType type) {
    return type.element() == 0 ? type : innermost(server, base(server, type.element()));
  }

  /** That of the innermost domain, if the column has one. */
  private static int typmod(ServerCatalog server, Attribute attribute) {
    int typmod = attribute.typmod();
    for (DataType type = Objects.requireNonNull(server.types().get(attribute.type()));
        type.base() != 0;
        type = Objects.requireNonNull(server.types().get(type.base()))) {
      typmod = type.typmod();
    }
    return typmod;
  }
}
