package tidemark.builtin.session;

import java.time.ZoneId;
import java.util.List;
import java.util.function.Supplier;
import tidemark.core.SqlType;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.wire.ArgumentBounds;
import tidemark.session.wire.Fields;
import tidemark.session.wire.Formats;

/** The values of a Bind. */
record BoundValues(
    Message bind, ClientStatement statement, Formats parameterFormats, Formats resultFormats)
    implements Values {

  /** Throws if the message is malformed. */
  static BoundValues of(Message bind, ClientStatement statement) {
    Fields fields = bind.rest();
    Formats parameterFormats = Formats.read(fields);
    for (int left = fields.count(); left > 0; left--) {
      int length = fields.int32();
      fields.skip(length == -1 ? 0 : length);
    }
    Formats resultFormats = Formats.read(fields);
    fields.end();
    return new BoundValues(bind, statement, parameterFormats, resultFormats);
  }

  @Override
  public byte[] encode(Prepared prepared, ZoneId zone) {
    return encoder(prepared, zone).get();
  }

  @Override
  public int sentBytes() {
    return bind.heldBytes();
  }

  @Override
  public Supplier<byte[]> encoder(Prepared prepared, ZoneId zone) {
    statement.follow(prepared);
    resultFormats.require(prepared.columns().size(), "result columns");
    List<SqlType> types = prepared.parameterTypes();
    Fields values = bind.rest();
    values.skip(Short.BYTES * values.count());
    int count = values.count();
    if (count != types.size()) {
      throw Fields.violation(
          "bind message supplies %d parameters, but prepared statement \"%s\" requires %d"
              .formatted(count, FramedMessage.toText(statement.name), types.size()));
    }
    parameterFormats.require(count, "parameters");
    statement.requireWrittenTypes(values, parameterFormats);
    return () -> ArgumentBounds.read(values, parameterFormats, types, zone);
  }
}
