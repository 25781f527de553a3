package tidemark.sql.catalog;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.DifferingZones;
import tidemark.core.collation.Collation;
import tidemark.core.opaque.ServerType;
import tidemark.sql.ColumnSource;

/**
 * What decides the meaning of a statement in a PostgreSQL database, and who may run it. It travels
 * in the catalog, so it is as fresh as a write.
 *
 * @param collations those that columns have and that are deterministic, and the default
 * @param hasOwnCasts whether users have made casts between types on which sites compute
 * @param routines the functions and operators that users have made, in any schema
 * @param plainTypes the names, by id, of the types whose input is known to depend on its text alone
 * @param serverStart when PostgreSQL started, in seconds since 1970; empty if that is not known
 */
public record Definitions(
    int serverVersion,
    Map<String, Role> roles,
    Map<String, Schema> schemas,
    Map<Long, Collation> collations,
    boolean hasOwnCasts,
    Map<String, Routine> routines,
    Map<Long, String> plainTypes,
    DifferingZones zones,
    String serverStart,
    TakenOut takenOut) {
  public static final Definitions NONE = noneOn("");
  public static final long DEFAULT_COLLATION = 100;

  /** The name among the routines of all casts and domains' checks that users have made. */
  public static final String CASTS = "::";

  /**
   * Among the routines if a superuser has altered a built-in object, which its one query names. No
   * name can be empty.
   */
  public static final String ALTERED_BUILT_INS = "";

  /** With nothing taken out. */
  public Definitions(
      int serverVersion,
      Map<String, Role> roles,
      Map<String, Schema> schemas,
      Map<Long, Collation> collations,
      boolean hasOwnCasts,
      Map<String, Routine> routines,
      Map<Long, String> plainTypes,
      DifferingZones zones,
      String serverStart) {
    this(
        serverVersion,
        roles,
        schemas,
        collations,
        hasOwnCasts,
        routines,
        plainTypes,
        zones,
        serverStart,
        TakenOut.NOTHING);
  }

  /** They name nothing but their server. */
  public static Definitions noneOn(String serverStart) {
    return new Definitions(
        0,
        Map.of(),
        Map.of(),
        Map.of(),
        false,
        Map.of(),
        Map.of(),
        DifferingZones.NONE,
        serverStart);
  }

  /** None for a catalog that mirrors nothing. */
  public static Definitions of(Catalog catalog) {
    Origin origin = catalog.origin();
    return origin == null ? NONE : origin.definitions();
  }

  /** None if there is no such schema. */
  public PersistentMap<String, Entry> relationsOf(String schemaName) {
    Schema schema = schemas.get(schemaName);
    return PersistentMap.copyOf(schema == null ? Map.of() : schema.relations);
  }

  /** As {@link Routine#functions}. */
  public List<UserFunction> functionsNamed(String name) {
    Routine routine = routines.get(name);
    return routine == null ? List.of() : routine.functions;
  }

  /** Null if sites do not know the role. */
  public @Nullable String nameOfRole(long id) {
    return roles.entrySet().stream()
        .filter(role -> role.getValue().id == id)
        .map(Map.Entry::getKey)
        .findAny()
        .orElse(null);
  }

  /** Whether PostgreSQL's time zones have been updated since earlier ones of the same run. */
  public boolean hasOtherZonesThan(Definitions earlier) {
    return serverVersion != 0
        && earlier.serverVersion != 0
        && serverStart.equals(earlier.serverStart)
        && zones.contradicts(earlier.zones);
  }

  public boolean mirrorsEveryTable() {
    return schemas.values().stream()
        .flatMap(schema -> schema.relations.values().stream())
        .noneMatch(
            entry ->
                entry instanceof PassedThrough
                    && !entry.equals(PassedThrough.INDEX)
                    && !entry.equals(PassedThrough.OTHER));
  }

  Definitions with(Map<String, Role> otherRoles, Map<String, Schema> otherSchemas) {
    return with(otherRoles, otherSchemas, takenOut);
  }

  public Definitions with(
      Map<String, Role> otherRoles, Map<String, Schema> otherSchemas, TakenOut otherTakenOut) {
    return new Definitions(
        serverVersion,
        otherRoles,
        otherSchemas,
        collations,
        hasOwnCasts,
        routines,
        plainTypes,
        zones,
        serverStart,
        otherTakenOut);
  }

  /**
   * A role.
   *
   * @param holds the ids of the roles whose rights it has, with its own and 0 for everyone
   * @param readsAll whether it needs no grant to read a table or use a schema
   * @param mayBecome the roles for which its memberships allow {@code SET ROLE}
   */
  public record Role(
      long id, Set<Long> holds, boolean readsAll, boolean bypassesPolicies, Set<String> mayBecome) {
    public boolean isAmong(Set<Long> ids) {
      return !Collections.disjoint(holds, ids);
    }

    public boolean isGranted(Set<Long> grantees) {
      return readsAll || isAmong(grantees);
    }
  }

  /**
   * A schema.
   *
   * @param routines its functions and operators that could be chosen over built-in ones
   * @param types the names of its types, other than arrays and the rows of relations
   * @param enums those of them that sites compute on, which citext is too
   */
  public record Schema(
      Set<Long> users,
      Map<String, Entry> relations,
      Set<String> routines,
      Set<String> types,
      Map<String, ServerType> enums) {
    public Schema {
      relations = PersistentMap.copyOf(relations);
    }

    public Schema with(Map<String, Entry> otherRelations) {
      return new Schema(users, otherRelations, routines, types, enums);
    }
  }

  /** What the name of a relation stands for. */
  public sealed interface Entry {}

  /** The reason finishes a sentence such as "It is passed through, as ...". */
  public record PassedThrough(String reason) implements Entry {
    /** The reason for a table that the sites will soon have. */
    public static final String FOR_NOW =
        "it has yet to be copied, or `tidemark status` says what keeps it out";

    /** It hides a table of its name, but no query can read it. */
    public static final PassedThrough INDEX = new PassedThrough("it is an index");

    public static final PassedThrough OTHER =
        new PassedThrough("it is a partition, or is not a table or a plain view");

    public static final PassedThrough LABELLED_VIEW = new PassedThrough("it has a security label");
    public static final PassedThrough LOCKED_VIEW =
        new PassedThrough("its query could not be read while a table was locked");

    /** Whether it may be a view or a partition, so that a write to it changes another's rows. */
    public boolean mayBeNoTable() {
      return List.of(OTHER, LABELLED_VIEW, LOCKED_VIEW).contains(this)
          || reason.equals(TakenOut.REASON);
    }
  }

  /**
   * A table whose rows sites have.
   *
   * @param name its name in the catalog
   * @param hasPrimaryKey whether its first index is one in PostgreSQL too
   * @param indexedInOrder if it is large, the numbers of the columns that lead a B-tree
   * @param indexedOtherwise if it is large, those in any other kind of index, or in an expression's
   * @param security null if it has no row-level security
   * @param statistics null until home has added them
   * @param partitions the oids of those that hold its rows
   */
  public record Mirrored(
      String name,
      Set<Long> readers,
      List<ColumnSource> columns,
      boolean hasPrimaryKey,
      Set<Long> indexedInOrder,
      Set<Long> indexedOtherwise,
      @Nullable RowSecurity security,
      @Nullable TableStatistics statistics,
      Set<Long> partitions)
      implements Entry {
    public Mirrored(
        String name,
        Set<Long> readers,
        List<ColumnSource> columns,
        boolean hasPrimaryKey,
        Set<Long> indexedInOrder,
        Set<Long> indexedOtherwise,
        @Nullable RowSecurity security) {
      this(
          name,
          readers,
          columns,
          hasPrimaryKey,
          indexedInOrder,
          indexedOtherwise,
          security,
          null,
          Set.of());
    }

    Mirrored with(TableStatistics figures) {
      return new Mirrored(
          name,
          readers,
          columns,
          hasPrimaryKey,
          indexedInOrder,
          indexedOtherwise,
          security,
          figures,
          partitions);
    }

    public Mirrored withPartitions(Set<Long> oids) {
      return new Mirrored(
          name,
          readers,
          columns,
          hasPrimaryKey,
          indexedInOrder,
          indexedOtherwise,
          security,
          statistics,
          oids);
    }
  }

  /**
   * A view.
   *
   * @param sql its query, in which all names but the built-in ones have their schemas
   * @param runsAs the role as which it reads its tables; empty for the one that reads it
   */
  public record View(
      String sql, Set<Long> readers, String runsAs, List<String> names, List<ColumnSource> columns)
      implements Entry {}

  /** The policies that apply to reading. {@code exempt} has the owner, unless they are forced. */
  public record RowSecurity(Set<Long> exempt, List<Policy> policies) {}

  /** Its condition is written as a view's query is. */
  public record Policy(Set<Long> roles, boolean isPermissive, String condition) {}

  /**
   * All routines of one name. Those that are trusted to read nothing add no source.
   *
   * @param opaqueIn the schemas that have one of which there is no telling what it depends on
   * @param queries the sources of those in SQL
   * @param programs those in PL/pgSQL, none of them volatile
   * @param functions all functions of the name, if sites may run one of them; else none
   */
  public record Routine(
      Set<String> opaqueIn,
      List<String> queries,
      List<String> programs,
      List<UserFunction> functions) {
    /** That schema is on every path. */
    public static final Set<String> EVERYWHERE = Set.of("pg_catalog");

    public boolean isOpaque() {
      return !opaqueIn.isEmpty();
    }
  }
}
