package tidemark.sql.catalog;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;

/** The bytes of a catalog, on disk and in the log. Enums go by name, so they may be reordered. */
final class CatalogCodec {
  // Bits above an indexed column's position, so that an index without them is stored as ever.
  private static final int CASELESS = 1 << 20;
  private static final int HAS_FIELD = 1 << 21;

  private CatalogCodec() {}

  static byte[] encode(Catalog catalog) {
    ByteWriter out = new ByteWriter().varLong(catalog.version()).varLong(catalog.nextId());
    out.list(catalog.tables(), CatalogCodec::writeTable);
    Origin origin = catalog.origin();
    if (origin != null) {
      origin.writeTo(out);
      for (Table table : catalog.tables()) {
        out.list(table.goneParts(), (number, to) -> to.varLong(number));
      }
    }
    return out.toBytes();
  }

  static Catalog decode(byte[] encoded) {
    ByteReader in = new ByteReader(encoded);
    long version = in.varLong();
    int nextId = in.varInt();
    List<Table> tables = new ArrayList<>(in.list(CatalogCodec::readTable));
    Origin origin = in.remaining() == 0 ? null : Origin.readFrom(in);
    if (in.remaining() > 0) {
      tables.replaceAll(
          table ->
              new Table(
                  table.name(),
                  table.columns(),
                  table.indexes(),
                  table.checks(),
                  in.list(ByteReader::varLong)));
    }
    return new Catalog(version, nextId, tables, origin);
  }

  private static void writeTable(Table table, ByteWriter out) {
    out.string(table.name())
        .list(table.columns(), CatalogCodec::writeColumn)
        .list(table.indexes(), CatalogCodec::writeIndex)
        .list(
            table.checks(),
            (check, to) -> writeExpression(check.condition(), to.string(check.name())));
  }

  private static Table readTable(ByteReader in) {
    return new Table(
        in.string(),
        in.list(CatalogCodec::readColumn),
        in.list(CatalogCodec::readIndex),
        in.list(from -> new Table.Check(from.string(), readExpression(from))));
  }

  private static void writeColumn(Column column, ByteWriter out) {
    DeclaredType declared = column.declared();
    out.string(column.name())
        .string(declared.type().name())
        .varLong(declared.precision())
        .varLong(declared.scale())
        .bool(column.notNull())
        .string(column.generation().name())
        .varLong(column.sequenceId())
        .bytes(Rows.encode(new @Nullable Object[] {column.missingValue()}));
    // A column with a sequence has no default, so the two share a place.
    String sequence = column.keptSequenceName();
    StoredExpression last =
        sequence == null ? column.defaultValue() : new StoredExpression(sequence, "");
    out.bool(last != null);
    if (last != null) {
      writeExpression(last, out);
    }
  }

  private static Column readColumn(ByteReader in) {
    String name = in.string();
    DeclaredType declared =
        new DeclaredType(
            SqlType.valueOf(in.string()), new TypeModifier((int) in.varLong(), (int) in.varLong()));
    boolean notNull = in.bool();

    Column.Generation generation = Column.Generation.valueOf(in.string());
    int sequenceId = in.varInt();
    byte[] missing = in.bytes();
    StoredExpression last = in.bool() ? readExpression(in) : null;
    boolean isNumbered = generation != Column.Generation.NONE;
    return new Column(
        name,
        declared,
        notNull,
        isNumbered ? null : last,
        generation,
        sequenceId,
        Rows.decode(missing, 0, missing.length)[0],
        isNumbered && last != null ? last.sql() : null);
  }

  private static void writeExpression(StoredExpression expression, ByteWriter out) {
    out.string(expression.sql()).string(expression.timeZone());
  }

  private static StoredExpression readExpression(ByteReader in) {
    return new StoredExpression(in.string(), in.string());
  }

  private static void writeIndex(Index index, ByteWriter out) {
    out.varLong(index.id()).string(index.name());
    out.varLong(index.columns().size());
    for (int i = 0; i < index.columns().size(); i++) {
      KeyForm form = index.form(i);
      String field = form.field();
      out.varLong(
          index.columns().get(i)
              | (form.isCaseless() ? CASELESS : 0)
              | (field == null ? 0 : HAS_FIELD));
      if (field != null) {
        out.string(field);
      }
    }
    out.bool(index.unique()).bool(index.constraint());
  }

  private static Index readIndex(ByteReader in) {
    int id = in.varInt();
    String name = in.string();
    List<Integer> columns = new ArrayList<>();
    List<KeyForm> forms = new ArrayList<>();
    for (int count = in.varInt(); count > 0; count--) {
      int column = in.varInt();
      columns.add(column & ~(CASELESS | HAS_FIELD));
      forms.add(
          new KeyForm((column & HAS_FIELD) == 0 ? null : in.string(), (column & CASELESS) != 0));
    }
    return new Index(id, name, List.copyOf(columns), List.copyOf(forms), in.bool(), in.bool());
  }
}
