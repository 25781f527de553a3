package tidemark.postgres.catalog;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.DifferingZones;
import tidemark.core.collation.Collation;
import tidemark.postgres.connect.Link;
import tidemark.sql.catalog.Definitions.Routine;

/**
 * One snapshot of what PostgreSQL's catalog says of a database. Object ids are {@code long}s, and a
 * {@code version} is any text that differs once the catalog rows behind it have been written.
 *
 * @param relations every relation that users have made and that is not temporary, other than
 *     indexes
 * @param tables the ordinary and partitioned ones among them
 * @param unstreamed the materialized views and foreign tables among them
 * @param types those of the views' and included tables' columns, and those that they are made of
 * @param typeNames of every type but arrays and the rows of relations
 * @param collations the deterministic ones in use, and the default, whose id is 100
 * @param labelled the relations and roles that have a security label, or a column with one
 * @param routines the functions and operators that users have made, and that could be chosen for
 *     values of the types on which sites compute
 * @param hasUserCasts between such types
 * @param sources what all of the users' routines do, by name
 * @param publication this cluster's, if it exists
 * @param ground differs once anything has changed but roles, and tables on whose rows' types
 *     nothing else depends
 * @param snapshot one that saw every change of the catalog that this has
 */
public record ServerCatalog(
    Database database,
    Map<Long, Schema> schemas,
    List<Name> relations,
    List<Name> indexes,
    Map<Long, Relation> tables,
    List<Unstreamed> unstreamed,
    List<View> views,
    Map<Long, DataType> types,
    List<Name> typeNames,
    Map<Long, Collation> collations,
    Map<Long, Role> roles,
    Set<Long> labelled,
    List<Name> routines,
    boolean hasUserCasts,
    Map<String, Routine> sources,
    Map<Long, String> plainTypes,
    DifferingZones zones,
    @Nullable Publication publication,
    Fingerprint fingerprint,
    String ground,
    Snapshot snapshot,
    StoredQueries storedQueries) {
  /** A table with fewer is quickly read whole. */
  static final int LARGE_ROWS = 50_000;

  /** Stands for every role among grantees. */
  public static final long PUBLIC = 0;

  /** {@code self} is Tidemark's own role. */
  public record Database(
      long oid,
      String name,
      long owner,
      String encoding,
      int serverVersion,
      long self,
      String serverStart,
      boolean tracksCounts) {
    /**
     * Whether the {@link Tripwires} and the {@link TableTraces} are known to hold on its release.
     */
    public boolean isTried() {
      return serverVersion < Tripwires.FIRST_UNTRIED_VERSION;
    }
  }

  public record Name(String schema, String name) {
    public String quoted() {
      return Link.quote(schema) + "." + Link.quote(name);
    }

    @Override
    public String toString() {
      return schema + "." + name;
    }
  }

  /** A relation whose rows are in no stream, and why it is passed through. */
  public record Unstreamed(Name name, String reason) {}

  /** Its users are the grantees of {@code USAGE}. */
  public record Schema(long oid, String name, Set<Long> users) {}

  /**
   * A table.
   *
   * @param isIncluded whether the filter admits it or, for a partition, its root. Only then are its
   *     columns and indexes read.
   * @param parent the table of which it is a partition, or 0
   * @param inherits whether it is a parent or a child, other than by partitioning
   * @param identity {@code pg_class.relreplident}
   * @param file changes when it is rewritten or truncated
   * @param writtenFirstBy the transaction that last wrote its row of {@code pg_class}, if that was
   *     the first thing that it wrote; else 0
   * @param whyNotPlain words that follow "it"; null if it is one of the {@link PlainTables}
   * @param readers the grantees of {@code SELECT} on the whole table
   * @param partitions its own, of whatever kind
   * @param isLarge by PostgreSQL's estimate of its rows
   * @param indexedOtherwise the numbers of the columns in indexes other than plain B-trees
   * @param width how many columns it has ever had
   * @param hasHadChildren or partitions. Then another can come and go without altering it.
   */
  public record Relation(
      long oid,
      long schema,
      Name name,
      boolean isIncluded,
      boolean isPartitioned,
      long parent,
      boolean inherits,
      boolean isLogged,
      boolean hasRowSecurity,
      boolean forcesRowSecurity,
      List<Policy> policies,
      char identity,
      long file,
      int writtenFirstBy,
      @Nullable String whyNotPlain,
      long owner,
      Set<Long> readers,
      List<Partition> partitions,
      List<Attribute> columns,
      List<Btree> indexes,
      boolean isLarge,
      Set<Long> indexedOtherwise,
      int width,
      boolean hasHadChildren) {
    Attribute column(int number) {
      return columns.stream().filter(column -> column.number == number).findAny().orElseThrow();
    }

    Attribute column(String columnName) {
      return columns.stream()
          .filter(column -> column.name.equals(columnName))
          .findAny()
          .orElseThrow();
    }
  }

  /** A policy that limits what can be read. */
  public record Policy(long oid, Set<Long> roles, boolean isPermissive) {}

  public record View(
      long oid,
      Name name,
      long owner,
      boolean runsAsInvoker,
      Set<Long> readers,
      List<Attribute> columns) {}

  public record Partition(long oid, boolean isDetaching, String version) {}

  /**
   * A column that has not been dropped.
   *
   * @param isStreamed false if it is generated, unless it is stored and the release is 18 or later
   */
  public record Attribute(
      int number,
      String name,
      long type,
      int typmod,
      boolean notNull,
      boolean isGenerated,
      boolean isStreamed,
      long collation,
      int dimensions,
      String version) {}

  /**
   * A valid B-tree index.
   *
   * @param columns the numbers of its key columns, with 0 for an expression
   * @param parts the same, with those expressions that the mirror can keep
   * @param isUnique over all rows, and not deferrably
   */
  public record Btree(
      long oid,
      String name,
      List<Integer> columns,
      List<IndexExpressions.Part> parts,
      boolean isUnique,
      boolean isPrimary,
      boolean isIdentity) {}

  /**
   * A type.
   *
   * @param kind {@code pg_type.typtype}
   * @param base a domain's, or 0
   * @param element an array's, or what a range is of, or 0
   * @param typmod a domain's
   * @param code as {@link TypeForms#CODE} gives it
   * @param labels an enum's, in order
   */
  public record DataType(
      long oid,
      Name name,
      char kind,
      long base,
      long element,
      List<String> labels,
      List<String> labelVersions,
      int length,
      int typmod,
      String code,
      boolean hasBinaryForm) {}

  /**
   * It has the rights of the roles that it {@code inherits}, may set those that it {@code becomes},
   * and so on upward. Its {@code version} changes even if a membership is taken and given back.
   */
  public record Role(
      long oid,
      String name,
      boolean isSuperuser,
      boolean canLogIn,
      boolean bypassesPolicies,
      List<Long> inherits,
      List<Long> becomes,
      String version) {}

  /**
   * A publication.
   *
   * @param isSound whether it sends every kind of change under each table's own name, and nobody is
   *     altering it
   * @param isBroad whether it covers whole schemas, or all tables
   */
  public record Publication(
      long owner, boolean isSound, boolean isBroad, String version, Map<Long, Published> tables) {}

  /** A table's entry is sound if it has no filters, and nobody is removing it. */
  public record Published(boolean isSound, String version) {}

  ServerCatalog with(StoredQueries texts) {
    return new ServerCatalog(
        database,
        schemas,
        relations,
        indexes,
        tables,
        unstreamed,
        views,
        types,
        typeNames,
        collations,
        roles,
        labelled,
        routines,
        hasUserCasts,
        sources,
        plainTypes,
        zones,
        publication,
        fingerprint,
        ground,
        snapshot,
        texts);
  }

  /** Files are numbered in the order of their making, until the numbers wrap around. */
  public long newestFile() {
    return tables.values().stream().mapToLong(Relation::file).max().orElse(0);
  }

  public Rights rights(long role) {
    return new Rights(this, role);
  }

  /** Null if Tidemark's publication does not list the table. */
  public @Nullable Published published(long table) {
    return publication == null ? null : publication.tables.get(table);
  }
}
