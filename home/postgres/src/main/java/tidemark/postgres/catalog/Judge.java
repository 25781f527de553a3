package tidemark.postgres.catalog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.opaque.ServerType;
import tidemark.postgres.catalog.ColumnTypes.Carried;
import tidemark.postgres.catalog.Followable.IndexKey;
import tidemark.postgres.catalog.Followable.Leaf;
import tidemark.postgres.catalog.IndexExpressions.Part;
import tidemark.postgres.catalog.ServerCatalog.Attribute;
import tidemark.postgres.catalog.ServerCatalog.Btree;
import tidemark.postgres.catalog.ServerCatalog.Partition;
import tidemark.postgres.catalog.ServerCatalog.Publication;
import tidemark.postgres.catalog.ServerCatalog.Published;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.sql.catalog.KeyForm;

/**
 * Decides which tables can be mirrored. It must err towards passing them through: PostgreSQL
 * refuses the application's own updates of a published table whose rows it cannot identify.
 */
final class Judge {
  private static final char DEFAULT_IDENTITY = 'd';
  private static final char FULL_IDENTITY = 'f';
  private static final char INDEX_IDENTITY = 'i';

  private static final String NO_KEY =
      "has no primary key or unique index that is over NOT NULL columns and is not deferrable";

  private final ServerCatalog server;
  private final Rights own;
  private final boolean isSetUp;

  private static final class Objection extends Exception {
    private static final long serialVersionUID = 1;

    Objection(String reason) {
      super(reason, null, false, false);
    }
  }

  Judge(ServerCatalog server, boolean isSetUp) {
    this.isSetUp = isSetUp;
    this.server = server;
    own = server.rights(server.database().self());
  }

  TableVerdict judge(Relation table) {
    try {
      require(table.isIncluded(), TableFilter.EXCLUDED);
      require(server.database().encoding().equals("UTF8"), "the database's encoding is not UTF8");
      require(!server.labelled().contains(table.oid()), "it has a security label");
      require(
          !(table.hasRowSecurity() || table.hasHadChildren()) || server.database().tracksCounts(),
          "home cannot watch its policies or partitions while track_counts is off");
      require(
          !(table.hasRowSecurity() || table.hasHadChildren()) || server.database().isTried(),
          "home cannot watch its policies or partitions on this release of PostgreSQL");
      require(!table.inherits(), "it has a parent or a child by inheritance");
      requirePlain(table);

      List<Carried> columns = columns(table);
      IndexKey key = key(table);
      for (int position : isWholeRow(key) ? List.<Integer>of() : key.columns()) {
        Carried column = columns.get(position);
        require(column.isOrdered(), "sites cannot order its key column " + column.column().name());
      }
      // PostgreSQL 18 would refuse its updates as soon as the publication lost an option.
      require(
          table.columns().stream()
              .filter(Attribute::isGenerated)
              .noneMatch(column -> key.columns().contains(inRoot(table, column))),
          "its key has a generated column");
      List<Leaf> leaves = new ArrayList<>();
      List<RowBasis.Heap> heaps = new ArrayList<>();
      addLeaves(table, table, key, "", leaves, heaps);
      RowBasis basis = new RowBasis(table.oid(), key.columns(), slots(table, columns), heaps);
      return new Followable(
          table, columns, keys(table, key, columns), leaves, basis, basis.shape());
    } catch (Objection objection) {
      return new TableVerdict.PassedThrough(table, Objects.requireNonNull(objection.getMessage()));
    }
  }

  private List<Carried> columns(Relation table) throws Objection {
    List<Carried> columns =
        new ArrayList<>(Collections.nCopies(Slots.count(table), Carried.DROPPED));
    for (Attribute attribute : table.columns()) {
      Carried column = ColumnTypes.of(server, attribute);
      if (column == null) {
        throw new Objection("sites cannot hold the type of its column " + attribute.name());
      }
      columns.set(Slots.of(table, attribute.number()), column);
    }
    return columns;
  }

  private List<RowBasis.Slot> slots(Relation table, List<Carried> columns) {
    List<RowBasis.Slot> slots =
        new ArrayList<>(Collections.nCopies(Slots.count(table), RowBasis.Slot.DROPPED));
    for (Attribute column : table.columns()) {
      int slot = Slots.of(table, column.number());
      slots.set(slot, ColumnTypes.slot(server, column, columns.get(slot)));
    }
    return slots;
  }

  /** The replica identity's index, else the primary key, else a unique index without nulls. */
  private static IndexKey key(Relation table) throws Objection {
    if (candidateKeys(table).findAny().isEmpty()) {
      require(!table.isPartitioned(), "it is partitioned, and " + NO_KEY);
      require(
          !table.isLarge(),
          String.format(
              Locale.ROOT, "it has over %,d rows, and %s", ServerCatalog.LARGE_ROWS, NO_KEY));
      return new IndexKey(Followable.NO_INDEX, List.of(table.width()));
    }
    Btree index =
        candidateKeys(table)
            .min(Comparator.comparingInt(key -> key.isIdentity() ? 0 : key.isPrimary() ? 1 : 2))
            .orElseThrow();
    return new IndexKey(index.name(), slotsOf(table, index));
  }

  private static boolean isWholeRow(IndexKey key) {
    return key.name().equals(Followable.NO_INDEX);
  }

  private static Stream<Btree> candidateKeys(Relation table) {
    return table.indexes().stream()
        .filter(Btree::isUnique)
        .filter(
            index ->
                index.columns().stream()
                    .allMatch(number -> number > 0 && table.column(number).notNull()));
  }

  /** The leading parts of an index that sites can order. */
  private IndexKey orderedStart(Relation table, Btree index, List<Carried> columns) {
    List<Part> parts =
        index.parts().stream()
            .map(part -> caselessIfCitext(table, part))
            .distinct()
            .takeWhile(
                part ->
                    part.column() > 0
                        && (!part.form().isPlain()
                            || columns.get(Slots.of(table, part.column())).isOrdered()))
            .toList();
    return new IndexKey(
        index.name(),
        parts.stream().map(part -> Slots.of(table, part.column())).toList(),
        parts.stream().map(Part::form).toList());
  }

  private Part caselessIfCitext(Relation table, Part part) {
    return part.column() > 0
            && ColumnTypes.describe(server, table.column(part.column())).form()
                == ServerType.Form.CITEXT
        ? new Part(part.column(), new KeyForm(null, /* isCaseless= */ true))
        : part;
  }

  /** A partial index is made whole. */
  private List<IndexKey> keys(Relation table, IndexKey primary, List<Carried> columns) {
    List<IndexKey> keys = new ArrayList<>(List.of(primary));
    List<IndexKey> longestFirst =
        table.indexes().stream()
            .map(index -> orderedStart(table, index, columns))
            .sorted(Comparator.comparingInt(key -> -key.columns().size()))
            .toList();
    for (IndexKey key : longestFirst) {
      if (keys.stream().noneMatch(kept -> kept.startsWith(key))) {
        keys.add(key);
      }
    }
    return keys;
  }

  private void addLeaves(
      Relation root,
      Relation table,
      IndexKey key,
      String attachment,
      List<Leaf> leaves,
      List<RowBasis.Heap> heaps)
      throws Objection {
    for (Partition partition : table.partitions()) {
      Relation child = server.tables().get(partition.oid());
      if (child == null) {
        throw new Objection("it has a foreign partition");
      }
      if (partition.isDetaching()) {
        // New queries leave it out already.
        continue;
      }
      requirePlain(child);
      addLeaves(root, child, key, attachment + "/" + partition.version(), leaves, heaps);
    }
    if (!table.isPartitioned()) {
      Leaf leaf = leaf(root, table, key);
      leaves.add(leaf);
      heaps.add(heap(leaf, attachment, indexesOn(key, root, table)));
    }
  }

  private RowBasis.Heap heap(Leaf leaf, String attachment, List<Btree> keyIndexes) {
    Relation table = leaf.table();
    List<RowBasis.Field> fields = new ArrayList<>();
    for (Attribute column : table.columns()) {
      int slot = leaf.positions().get(fields.size());
      fields.add(
          new RowBasis.Field(
              column.number(),
              column.name(),
              column.type(),
              column.version(),
              slot,
              !column.isStreamed()));
    }
    Publication publication = server.publication();
    Published entry = server.published(table.oid());
    boolean isPublished = entry != null && entry.isSound() && !leaf.needsWholeRow();
    return new RowBasis.Heap(
        table.oid(),
        table.file(),
        attachment,
        isPublished && publication != null && publication.isSound()
            ? publication.version() + "/" + Objects.requireNonNull(entry).version()
            : "",
        keyIndexes.stream().map(Btree::oid).toList(),
        table.width(),
        fields);
  }

  private static List<Btree> indexesOn(IndexKey key, Relation root, Relation table) {
    return candidateKeys(table)
        .filter(
            index ->
                index.columns().stream()
                    .map(number -> inRoot(root, table.column(number)))
                    .collect(Collectors.toSet())
                    .equals(Set.copyOf(key.columns())))
        .toList();
  }

  private Leaf leaf(Relation root, Relation table, IndexKey key) throws Objection {
    String it = subject(table);
    require(!server.labelled().contains(table.oid()), it + " has a security label");
    require(table.isLogged(), it + " is unlogged");
    require(
        own.seesAllRows(table),
        it + " has row-level security that binds Tidemark's role, which lacks BYPASSRLS");
    require(generated(table).equals(generated(root)), it + " has generated columns of its own");
    // Once it was published, PostgreSQL 18 would refuse its updates.
    require(
        generated(table).isEmpty()
            || (!isWholeRow(key)
                && (table.identity() != FULL_IDENTITY
                    || server.database().serverVersion() < 18_0000)),
        it + " has a generated column, and no key as its replica identity");
    require(
        own.mayRead(table)
            && own.mayUse(Objects.requireNonNull(server.schemas().get(table.schema()))),
        it + " cannot be read by Tidemark's role");
    require(
        own.actsAs(table.owner()) || server.published(table.oid()) != null,
        it + " is not owned by Tidemark's role");
    List<Integer> inRoot = table.columns().stream().map(column -> inRoot(root, column)).toList();
    if (isWholeRow(key)) {
      require(
          table.identity() == FULL_IDENTITY || table.identity() == DEFAULT_IDENTITY,
          "it has a REPLICA IDENTITY that does not give its rows");
      return table.identity() == FULL_IDENTITY
          ? new Leaf(table, inRoot, false)
          : widened(table, inRoot, it);
    }
    List<Btree> matching = indexesOn(key, root, table);
    require(!matching.isEmpty(), it + " has no index on the key");
    boolean isIdentified =
        switch (table.identity()) {
          case FULL_IDENTITY -> true;
          case DEFAULT_IDENTITY -> matching.stream().anyMatch(Btree::isPrimary);
          case INDEX_IDENTITY -> matching.stream().anyMatch(Btree::isIdentity);
          default -> false;
        };
    // An identity that the owner chose, or that a subscriber may rely on, is left alone.
    require(
        isIdentified
            || (table.identity() == DEFAULT_IDENTITY
                && table.indexes().stream().noneMatch(Btree::isPrimary)),
        it + " has a REPLICA IDENTITY that does not give its key");
    return isIdentified ? new Leaf(table, inRoot, false) : widened(table, inRoot, it);
  }

  /**
   * The whole row is the only identity that no later change of the table trips over. From version
   * 18 a generated column does, so there the choice is left to the table's owner.
   */
  private Leaf widened(Relation table, List<Integer> inRoot, String it) throws Objection {
    String lack = it + " has no primary key as its replica identity";
    require(
        server.database().serverVersion() < 18_0000,
        "%s. To have it mirrored, run ALTER TABLE %s REPLICA IDENTITY FULL"
            .formatted(lack, table.name().quoted()));
    require(isSetUp, lack + ", and `postgres setup` has not been run since it was made");
    return new Leaf(table, inRoot, true);
  }

  private static void requirePlain(Relation table) throws Objection {
    require(table.whyNotPlain() == null, subject(table) + " " + table.whyNotPlain());
  }

  private static String subject(Relation table) {
    return table.parent() == 0 ? "it" : "its partition " + table.name();
  }

  private static Set<String> generated(Relation table) {
    return table.columns().stream()
        .filter(Attribute::isGenerated)
        .map(Attribute::name)
        .collect(Collectors.toSet());
  }

  private static int inRoot(Relation root, Attribute column) {
    return Slots.of(root, root.column(column.name()).number());
  }

  /** An expression's is -1. */
  private static List<Integer> slotsOf(Relation table, Btree index) {
    return index.columns().stream()
        .map(number -> number == 0 ? -1 : Slots.of(table, number))
        .distinct()
        .toList();
  }

  private static void require(boolean holds, String objection) throws Objection {
    if (!holds) {
      throw new Objection(objection);
    }
  }
}
