package tidemark.pgclient.effects;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tidemark.sql.catalog.Table;

/**
 * Which transactions wrote the catalog's rows, as of one reading. Their ids do not come back, so
 * what has one stamp in two readings had it all the time between them. A name stands for every
 * relation that has it.
 */
final class Stamps {
  private static final long[] NONE = {};

  /** Of what can bear on any statement: altered routines, operators, casts and domains. */
  private final String ground;

  /** Of each name's relations, and of the code that they carry. */
  private final Map<String, Long> relations = new HashMap<>();

  private final Map<String, long[]> columns = new HashMap<>();

  /** Of each name's lasting routines, by their sources. */
  private final Map<String, Long> routines = new HashMap<>();

  /** Counts the times that any routine may have changed, even a temporary one. */
  final long routineStirs;

  Stamps(String ground, long routineStirs) {
    this.routineStirs = routineStirs;
    this.ground = ground;
  }

  void addToRelation(String name, long hash) {
    relations.merge(name, hash, Long::sum);
  }

  void addToRoutine(String name, long hash) {
    routines.merge(name, hash, Long::sum);
  }

  /** The hashes are in the order of the columns' numbers, with those of dropped ones. */
  void addColumns(String name, List<Long> hashes) {
    long[] known = columns.getOrDefault(name, NONE);
    long[] sums = Arrays.copyOf(known, Math.max(known.length, hashes.size()));
    for (int i = 0; i < hashes.size(); i++) {
      sums[i] += hashes.get(i);
    }
    columns.put(name, sums);
  }

  boolean hasSameGround(Stamps other) {
    return ground.equals(other.ground);
  }

  boolean hasSameRelation(String name, Stamps other) {
    return Objects.equals(relations.get(name), other.relations.get(name));
  }

  boolean hasSameCode(String name, Stamps other) {
    return hasSameRelation(name, other)
        && Objects.equals(routines.get(name), other.routines.get(name));
  }

  /** The numbers of those that were added, dropped or altered, as {@link Table#bit}s. */
  long differingColumns(String name, Stamps other) {
    long[] one = columns.getOrDefault(name, NONE);
    long[] another = other.columns.getOrDefault(name, NONE);
    long bits = 0;
    for (int i = 0; i < Math.max(one.length, another.length); i++) {
      if (i >= one.length || i >= another.length || one[i] != another[i]) {
        bits |= Table.bit(i + 1);
      }
    }
    return bits;
  }
}
