package tidemark.sql.catalog;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.DifferingZones;
import tidemark.core.collation.Collation;
import tidemark.core.opaque.ServerType;
import tidemark.sql.ColumnSource;
import tidemark.sql.catalog.Definitions.Entry;
import tidemark.sql.catalog.Definitions.Mirrored;
import tidemark.sql.catalog.Definitions.PassedThrough;
import tidemark.sql.catalog.Definitions.Policy;
import tidemark.sql.catalog.Definitions.Role;
import tidemark.sql.catalog.Definitions.Routine;
import tidemark.sql.catalog.Definitions.RowSecurity;
import tidemark.sql.catalog.Definitions.Schema;
import tidemark.sql.catalog.Definitions.View;

/** Everything is written in order, since sites drop their results whenever the bytes change. */
final class DefinitionsCodec {
  private static final int PASSED_THROUGH = 0;
  private static final int MIRRORED = 1;
  private static final int VIEW = 2;
  private static final int MIRRORED_WITH_STATISTICS = 3;

  /** The partitions come first, and then the table's entry. */
  private static final int PARTITIONED = 4;

  /** Release 0.2.0 began a routine with whether it was opaque. */
  private static final int ROUTINE_WITH_SCHEMAS = 2;

  private DefinitionsCodec() {}

  static void write(Definitions definitions, ByteWriter out) {
    out.varLong(definitions.serverVersion());
    writeNamed(definitions.roles(), DefinitionsCodec::writeRole, out);
    writeNamed(definitions.schemas(), DefinitionsCodec::writeSchema, out);
    out.list(
        new TreeMap<>(definitions.collations()).entrySet(),
        (each, to) -> each.getValue().writeTo(to.varLong(each.getKey())));
    out.bool(definitions.hasOwnCasts());
    writeNamed(definitions.routines(), DefinitionsCodec::writeRoutine, out);
    out.list(
        new TreeMap<>(definitions.plainTypes()).entrySet(),
        (each, to) -> to.varLong(each.getKey()).string(each.getValue()));
    definitions.zones().writeTo(out);
    out.string(definitions.serverStart());
    // No reactions.
    out.varLong(0);
    TakenOut takenOut = definitions.takenOut();
    if (!takenOut.equals(TakenOut.NOTHING)) {
      writeNames(new TreeSet<>(takenOut.tables()), out);
      writeNames(new TreeSet<>(takenOut.statements()), out);
    }
  }

  static Definitions read(ByteReader in, boolean hasReactions, boolean hasTakenOut) {
    return new Definitions(
        in.varInt(),
        readMap(
            in,
            ByteReader::string,
            from ->
                new Role(
                    from.varLong(),
                    readIds(from),
                    from.bool(),
                    from.bool(),
                    Set.copyOf(from.list(ByteReader::string)))),
        readMap(in, ByteReader::string, DefinitionsCodec::readSchema),
        readMap(in, ByteReader::varLong, Collation::readFrom),
        in.bool(),
        readMap(in, ByteReader::string, DefinitionsCodec::readRoutine),
        readMap(in, ByteReader::varLong, ByteReader::string),
        DifferingZones.readFrom(in),
        in.remaining() == 0 ? "" : in.string(),
        readRest(in, hasReactions, hasTakenOut));
  }

  private static TakenOut readRest(ByteReader in, boolean hasReactions, boolean hasTakenOut) {
    if (hasReactions) {
      var _ = readMap(in, ByteReader::string, from -> from.list(DefinitionsCodec::skipReaction));
    }
    return hasTakenOut
        ? new TakenOut(
            Set.copyOf(in.list(ByteReader::string)), Set.copyOf(in.list(ByteReader::string)))
        : TakenOut.NOTHING;
  }

  /** The mirrors of release 0.3 have stored calls, foreign keys, defaults and bodies. */
  private static List<?> skipReaction(ByteReader in) {
    return switch (in.int8()) {
      case 'c' -> List.of(in.int8(), in.list(ByteReader::string), in.string());
      case 'k' ->
          List.of(
              in.int8(),
              in.list(ByteReader::string),
              in.string(),
              in.list(ByteReader::string),
              in.bool());
      case 'd', 'b' -> List.of(in.string());
      default -> throw ByteReader.malformed();
    };
  }

  private static void writeRoutine(Routine routine, ByteWriter out) {
    writeNames(new TreeSet<>(routine.opaqueIn()), out.int8(ROUTINE_WITH_SCHEMAS));
    writeNames(routine.programs(), writeNames(routine.queries(), out));
    out.list(routine.functions(), UserFunction::writeTo);
  }

  private static Routine readRoutine(ByteReader in) {
    int form = in.int8();
    if (form != ROUTINE_WITH_SCHEMAS) {
      return new Routine(
          form == 0 ? Set.of() : Routine.EVERYWHERE,
          in.list(ByteReader::string),
          in.list(ByteReader::string),
          List.of());
    }
    return new Routine(
        Set.copyOf(in.list(ByteReader::string)),
        in.list(ByteReader::string),
        in.list(ByteReader::string),
        in.list(UserFunction::readFrom));
  }

  private static void writeRole(Role role, ByteWriter out) {
    writeIds(role.holds(), out.varLong(role.id()))
        .bool(role.readsAll())
        .bool(role.bypassesPolicies());
    writeNames(new TreeSet<>(role.mayBecome()), out);
  }

  private static void writeSchema(Schema schema, ByteWriter out) {
    writeIds(schema.users(), out);
    writeNamed(schema.relations(), DefinitionsCodec::writeEntry, out);
    writeNames(new TreeSet<>(schema.routines()), out);
    writeNames(new TreeSet<>(schema.types()), out);
    writeNamed(schema.enums(), ServerType::writeTo, out);
  }

  private static Schema readSchema(ByteReader in) {
    return new Schema(
        readIds(in),
        readMap(in, ByteReader::string, DefinitionsCodec::readEntry),
        Set.copyOf(in.list(ByteReader::string)),
        Set.copyOf(in.list(ByteReader::string)),
        readMap(in, ByteReader::string, ServerType::readFrom));
  }

  private static void writeEntry(Entry entry, ByteWriter out) {
    switch (entry) {
      case PassedThrough(String reason) -> out.int8(PASSED_THROUGH).string(reason);
      case Mirrored table -> {
        if (!table.partitions().isEmpty()) {
          writeIds(table.partitions(), out.int8(PARTITIONED));
        }
        TableStatistics statistics = table.statistics();
        out.int8(statistics == null ? MIRRORED : MIRRORED_WITH_STATISTICS);
        writeIds(table.readers(), out.string(table.name()));
        out.list(table.columns(), ColumnSource::writeTo).bool(table.hasPrimaryKey());
        writeIds(table.indexedOtherwise(), writeIds(table.indexedInOrder(), out));
        RowSecurity security = table.security();
        out.bool(security != null);
        if (security != null) {
          writeIds(security.exempt(), out).list(security.policies(), DefinitionsCodec::writePolicy);
        }
        if (statistics != null) {
          statistics.writeTo(out);
        }
      }
      case View view -> {
        writeIds(view.readers(), out.int8(VIEW).string(view.sql())).string(view.runsAs());
        writeNames(view.names(), out).list(view.columns(), ColumnSource::writeTo);
      }
    }
  }

  private static Entry readEntry(ByteReader in) {
    int first = in.int8();
    Set<Long> partitions = first == PARTITIONED ? readIds(in) : Set.of();
    int kind = first == PARTITIONED ? in.int8() : first;
    return switch (kind) {
      case PASSED_THROUGH -> new PassedThrough(in.string());
      case MIRRORED, MIRRORED_WITH_STATISTICS ->
          new Mirrored(
              in.string(),
              readIds(in),
              in.list(ColumnSource::readFrom),
              in.bool(),
              readIds(in),
              readIds(in),
              in.bool()
                  ? new RowSecurity(readIds(in), in.list(DefinitionsCodec::readPolicy))
                  : null,
              kind == MIRRORED ? null : TableStatistics.readFrom(in),
              partitions);
      case VIEW ->
          new View(
              in.string(),
              readIds(in),
              in.string(),
              in.list(ByteReader::string),
              in.list(ColumnSource::readFrom));
      default -> throw ByteReader.malformed();
    };
  }

  private static void writePolicy(Policy policy, ByteWriter out) {
    writeIds(policy.roles(), out).bool(policy.isPermissive()).string(policy.condition());
  }

  private static Policy readPolicy(ByteReader in) {
    return new Policy(readIds(in), in.bool(), in.string());
  }

  static ByteWriter writeIds(Set<Long> ids, ByteWriter out) {
    return out.list(new TreeSet<>(ids), (id, to) -> to.varLong(id));
  }

  static Set<Long> readIds(ByteReader in) {
    return Set.copyOf(in.list(ByteReader::varLong));
  }

  static ByteWriter writeNames(Collection<String> names, ByteWriter out) {
    return out.list(names, (name, to) -> to.string(name));
  }

  private static <T> void writeNamed(
      Map<String, T> named, BiConsumer<T, ByteWriter> write, ByteWriter out) {
    out.list(
        new TreeMap<>(named).entrySet(),
        (each, to) -> write.accept(each.getValue(), to.string(each.getKey())));
  }

  private static <K, V> Map<K, V> readMap(
      ByteReader in, Function<ByteReader, K> key, Function<ByteReader, V> value) {
    return in.list(from -> Map.entry(key.apply(from), value.apply(from))).stream()
        .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
