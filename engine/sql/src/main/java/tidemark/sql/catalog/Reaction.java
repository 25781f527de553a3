package tidemark.sql.catalog;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * Something that PostgreSQL does when a relation is used or a routine is called, and that the
 * statement's words do not show. Names have no schema, so each stands for every object that has it.
 */
public sealed interface Reaction {
  // The events, as bits. They are those of pg_trigger.tgtype, which has none for a read.
  int READ = 1;
  int INSERT = 4;
  int DELETE = 8;
  int UPDATE = 16;

  /** It goes with the events of a trigger that runs in time to change its row. */
  int BEFORE = 2;

  /** The name of a routine that can never be read. */
  String UNREADABLE = "";

  /**
   * A trigger, a rule, or a call in a default, a check, a policy or a view.
   *
   * @param columns if there are any, an update sets it off only if it sets one of them
   */
  record Call(int events, List<String> columns, String routine) implements Reaction {}

  /**
   * What a foreign key does to the rows that refer to a deleted or an updated one.
   *
   * @param deletes otherwise it sets their referring columns
   */
  record Cascade(
      int event, List<String> referenced, String table, List<String> referring, boolean deletes)
      implements Reaction {
    public Cascade into(String other) {
      return new Cascade(event, referenced, other, referring, deletes);
    }
  }

  /** The default of this column of a key may give a value that a row has had. */
  record RepeatingDefault(String column) implements Reaction {}

  /** The body of a routine, in SQL or PL/pgSQL. A name has all its routines' bodies, or none. */
  record Body(String source) implements Reaction {
    /** It stands for compiled code that is known to change no table. */
    public static final Body WRITING_NOTHING = new Body("");
  }

  default boolean isToReads() {
    return this instanceof Call call && (call.events & READ) != 0;
  }

  default void writeTo(ByteWriter out) {
    switch (this) {
      case Call call -> {
        DefinitionsCodec.writeNames(call.columns, out.int8('c').int8(call.events));
        out.string(call.routine);
      }
      case Cascade key -> {
        DefinitionsCodec.writeNames(key.referenced, out.int8('k').int8(key.event));
        DefinitionsCodec.writeNames(key.referring, out.string(key.table)).bool(key.deletes);
      }
      case RepeatingDefault(String column) -> out.int8('d').string(column);
      case Body(String source) -> out.int8('b').string(source);
    }
  }

  static Reaction readFrom(ByteReader in) {
    return switch (in.int8()) {
      case 'c' -> new Call(in.int8(), in.list(ByteReader::string), in.string());
      case 'k' ->
          new Cascade(
              in.int8(),
              in.list(ByteReader::string),
              in.string(),
              in.list(ByteReader::string),
              in.bool());
      case 'd' -> new RepeatingDefault(in.string());
      case 'b' -> new Body(in.string());
      default -> throw ByteReader.malformed();
    };
  }
}
