package tidemark.session.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.BinaryFormat;
import tidemark.core.ByteReader;
import tidemark.core.Opaque;
import tidemark.core.Rows;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.core.opaque.OpaqueText;
import tidemark.core.opaque.ServerType;
import tidemark.sql.ColumnSource;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;

/** How a result's rows look on the wire. Equal formats give equal bytes for the same rows. */
public final class RowFormat {
  /** Results up to this size keep their bytes, so that the next hit is one copy. */
  private static final int MAX_REMEMBERED_BYTES = 64 << 10;

  private static final byte[] NAN = Rows.encode(new Object[] {Double.NaN});

  private final List<ResultColumn> columns;
  private final Formats formats;
  private final ZoneId zone;
  private final SqlType[] types;
  private final boolean[] binary;
  private final byte[] description;
  private boolean hasBinaryFloats;

  private RowFormat(List<ResultColumn> columns, Formats formats, ZoneId zone) {
    this.columns = columns;
    this.formats = formats;
    this.zone = zone;
    types = new SqlType[columns.size()];
    binary = new boolean[columns.size()];
    Output out = new Output(32 * columns.size());
    if (columns.isEmpty()) {
      out.signal('n');
    } else {
      out.begin('T').int16(columns.size());
      for (int i = 0; i < columns.size(); i++) {
        SqlType type = columns.get(i).type();
        types[i] = type;
        binary[i] = formats.isBinary(i);
        hasBinaryFloats |=
            binary[i] && (type.scalar() == SqlType.DOUBLE || type.scalar() == SqlType.REAL);
        ColumnSource source = columns.get(i).source();
        out.string(columns.get(i).name());
        if (source == null) {
          out.int32(0).int16(0).int32(type.oid()).int16(type.length());
        } else {
          out.int32((int) source.table()).int16(source.number());
          out.int32(source.type().oid()).int16(source.type().length());
        }
        out.int32(columns.get(i).typmod()).int16(binary[i] ? 1 : 0);
      }
      out.end();
    }
    description = out.since(0);
  }

  /** A RowDescription, or NoData. */
  public void describe(Output out) {
    out.raw(description);
  }

  /** Whether it may send a NaN's bits, of which rows keep only one form. */
  public boolean hasBinaryNan(ResultRows result) {
    if (!hasBinaryFloats) {
      return false;
    }
    byte[] bytes = result.bytes();
    for (int i = 0; i <= bytes.length - NAN.length; i++) {
      if (bytes[i] == NAN[0] && Arrays.equals(bytes, i, i + NAN.length, NAN, 0, NAN.length)) {
        return true;
      }
    }
    return false;
  }

  public static boolean isSmall(long rowBytes) {
    return rowBytes <= MAX_REMEMBERED_BYTES;
  }

  /** Writes a whole result, unless it is large enough to need back-pressure. */
  public boolean writeIfSmall(ResultRows result, Output out) {
    byte[] rendered = result.renderedAs(this);
    if (rendered != null) {
      out.raw(rendered);
      return true;
    }
    if (!isSmall(result.bytes().length)) {
      return false;
    }
    int start = out.size();
    for (ByteReader rows = new ByteReader(result.bytes()); rows.remaining() > 0; ) {
      writeRow(rows, out);
    }
    if (result.isWorthRemembering() && out.size() - start <= MAX_REMEMBERED_BYTES) {
      result.remember(this, out.since(start));
    }
    return true;
  }

  /** The description, and then each of a result's rows as a DataRow. */
  public List<ByteBuffer> messages(ResultRows result) {
    Output out = new Output(256);
    List<ByteBuffer> messages = new ArrayList<>(List.of(ByteBuffer.wrap(description)));
    for (ByteReader rows = new ByteReader(result.bytes()); rows.remaining() > 0; out.clear()) {
      writeRow(rows, out);
      messages.add(ByteBuffer.wrap(out.since(0)));
    }
    return messages;
  }

  /** Writes the next of a result's rows as a DataRow. */
  public void writeRow(ByteReader rows, Output out) {
    byte[] row = rows.array();
    int position = rows.skip(rows.varInt());
    out.begin('D').int16(columns.size());
    for (int i = 0; i < types.length; i++, position = Rows.skip(row, position)) {
      out.int32(-1);
      if (!Rows.isNull(row, position)) {
        int start = out.size();
        if (binary[i]) {
          BinaryFormat.writeStored(out.body(), types[i], row, position);
        } else if (types[i] == SqlType.OPAQUE) {
          writeOpaque(
              out, columns.get(i), (Opaque) Objects.requireNonNull(Rows.valueAt(row, position)));
        } else {
          TextFormat.writeStored(out.body(), types[i], row, position, zone);
        }
        out.setInt32(start - Integer.BYTES, out.size() - start);
      }
    }
    out.end();
  }

  private void writeOpaque(Output out, ResultColumn column, Opaque value) {
    ServerType type = Objects.requireNonNull(column.source()).type();
    out.raw(OpaqueText.format(type, value.bytes(), zone).getBytes(StandardCharsets.UTF_8));
  }

  @SuppressWarnings("ReferenceEquality") // Nearly always the same objects.
  private boolean matches(List<ResultColumn> otherColumns, Formats otherFormats, ZoneId otherZone) {
    return (columns == otherColumns && formats == otherFormats && zone == otherZone)
        || (columns.equals(otherColumns) && formats.equals(otherFormats) && zone.equals(otherZone));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof RowFormat format && format.matches(columns, formats, zone));
  }

  @Override
  public int hashCode() {
    return Objects.hash(columns, formats, zone);
  }

  /**
   * The formats in use, so that each description is encoded once. It is keyed by the identity of a
   * plan's column list, which spares a hit the hashing of every name; a collision only costs time.
   */
  public static final class Recent {
    private static final int SLOTS = 4096;
    private static final int MAX_BYTES = 2 << 20;

    private final @Nullable RowFormat[] slots = new RowFormat[SLOTS];
    private int addedBytes;

    public RowFormat of(List<ResultColumn> columns, Formats formats, ZoneId zone) {
      int hash = System.identityHashCode(columns) + 31 * formats.hashCode() + zone.hashCode();
      int slot = hash & (SLOTS - 1);
      RowFormat format = slots[slot];
      if (format == null || !format.matches(columns, formats, zone)) {
        format = new RowFormat(columns, formats, zone);
        addedBytes += format.description.length;
        if (addedBytes > MAX_BYTES) {
          Arrays.fill(slots, null);
          addedBytes = 0;
        }
        slots[slot] = format;
      }
      return format;
    }
  }
}
