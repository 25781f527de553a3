package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;

/**
 * Tells which relations may have changed, by groups of a few hundred. Each group has a prepared
 * statement that names its members as constants of the type {@code regclass}, which takes no lock.
 * PostgreSQL analyses a statement again after a change to a relation that it names (plancache.c),
 * and that gives the literal {@code 'now'} a new value.
 */
final class RelationWires {
  private static final int LEAST_GROUP = 128;
  private static final AtomicLong INSTANCES = new AtomicLong();

  private static final class Wire {
    final String name;
    final List<Long> members = new ArrayList<>();

    /** How many members its statement names. */
    int prepared;

    String analysed = "";

    Wire(String name) {
      this.name = name;
    }
  }

  /** A connection may have several. */
  private final String prefix = "tidemark_relations_" + INSTANCES.incrementAndGet() + "_";

  private final List<Wire> wires = new ArrayList<>();
  private final List<String> unwanted = new ArrayList<>();
  private final Set<Long> members = new HashSet<>();

  /**
   * Watches more relations from the next {@link #lay} on. Asking a wire costs about as much as
   * reading a few relations, so groups grow with the root of the number.
   */
  void add(Collection<Long> relations) {
    int groupSize = Math.max(LEAST_GROUP, 2 * (int) Math.sqrt(members.size() + relations.size()));
    for (long relation : relations) {
      if (!members.add(relation)) {
        continue;
      }
      if (wires.isEmpty() || wires.getLast().members.size() >= groupSize) {
        wires.add(new Wire(prefix + wires.size()));
      }
      wires.getLast().members.add(relation);
    }
  }

  /** With those that have been dropped since. */
  int members() {
    return members.size();
  }

  void clear() {
    wires.stream().filter(wire -> wire.prepared > 0).forEach(wire -> unwanted.add(wire.name));
    wires.clear();
    members.clear();
  }

  /** Prepares the wires that have new members, each of which then counts as tripped. */
  void lay(Link link) throws SQLException {
    while (!unwanted.isEmpty()) {
      link.execute("DEALLOCATE " + unwanted.removeLast());
    }
    for (Wire wire : wires) {
      if (wire.prepared < wire.members.size()) {
        String ids =
            wire.members.stream().map(id -> "'" + id + "'").collect(Collectors.joining(","));
        String former = wire.prepared == 0 ? "" : "DEALLOCATE " + wire.name + ";";
        link.execute(
            former
                + """
 PREPARE %s AS SELECT extract(epoch FROM 'now'::timestamptz)::text
 WHERE true OR ARRAY[%s]::regclass[] IS NULL
 """
                    .formatted(wire.name, ids));
        wire.prepared = wire.members.size();
        wire.analysed = "";
      }
    }
  }

  /**
   * Has a batch add to a set the members of each wire that has tripped since it was last asked. A
   * transaction may ask only once, as {@code 'now'} is its start.
   */
  void ask(Batch batch, Set<Long> tripped) {
    for (Wire wire : wires) {
      batch.each(
          "EXECUTE " + wire.name,
          row -> {
            if (!row.getString(1).equals(wire.analysed)) {
              wire.analysed = row.getString(1);
              tripped.addAll(wire.members);
            }
          });
    }
  }
}
