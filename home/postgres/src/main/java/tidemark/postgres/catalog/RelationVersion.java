package tidemark.postgres.catalog;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import tidemark.postgres.catalog.ServerCatalog.Name;
import tidemark.postgres.catalog.SystemCatalog.Group;

/**
 * A relation that is not temporary, with hashes of the ids of the transactions that wrote its rows
 * of the catalog. Each is a sum, since rows come in any order, and so that those of all relations
 * add up to what one pass over a catalog gives.
 *
 * @param kind {@code pg_class.relkind}
 * @param parent one that it inherits from or is a partition of, or 0
 * @param table that of an index, or 0
 * @param definition of all rows but the next
 * @param publication of its places in publications
 * @param rules of its rules alone
 * @param decisive of its rows among the {@link SystemCatalog#DECISIVE}
 * @param unannounced of all whose editing by hand PostgreSQL may not announce
 */
public record RelationVersion(
    long oid,
    Name name,
    char kind,
    boolean isPartition,
    long parent,
    long table,
    long definition,
    long publication,
    long rules,
    long decisive,
    long unannounced) {
  static final int FIRST_USER_ID = 16384;

  private static final Set<String> ALWAYS_ANNOUNCED = Set.of("pg_class", "pg_attribute");

  private static final String HASH = "hash_array_extended(ARRAY[%s], 0) >> 28";

  private static final String VERSIONS =
      """
      SELECT c.oid, nspname, relname, relkind, relispartition, parent, indrelid,
        definition + (%s), publication, rules, decisive, unannounced
      FROM (SELECT relation, min(parent) parent, min(indrelid) indrelid,
          sum(hash) FILTER (WHERE source <> 'pg_publication_rel')::int8 definition,
          sum(hash) FILTER (WHERE source = 'pg_publication_rel')::int8 publication,
          sum(hash) FILTER (WHERE source = 'pg_rewrite')::int8 rules,
          sum(hash) FILTER (WHERE source = ANY ('{%s}'))::int8 decisive,
          sum(hash) FILTER (WHERE source <> ALL ('{%s,other}'))::int8 unannounced
        FROM (%%s) written (source, relation, hash, parent, indrelid) GROUP BY relation) sums
      JOIN pg_class c ON c.oid = relation JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relpersistence <> 't'
      """
          .formatted(
              HASH.formatted("n.xmin"),
              String.join(",", SystemCatalog.DECISIVE),
              String.join(",", ALWAYS_ANNOUNCED));

  static final String OF_ALL = VERSIONS.formatted(rows(_ -> "true"));

  /** Its one parameter has their ids, as an array's text. */
  static final String OF_SOME =
      "WITH wanted AS MATERIALIZED (SELECT ?::text::oid[]) "
          + VERSIONS.formatted(rows(column -> column + " = ANY ((TABLE wanted)::oid[])"));

  private static String rows(UnaryOperator<String> isWanted) {
    List<String> parts = new ArrayList<>();
    for (SystemCatalog catalog : SystemCatalog.in(Group.RELATIONS).toList()) {
      String some =
          catalog.name().equals("pg_attribute") ? "(attnum > 0 OR attacl IS NOT NULL) AND " : "";
      parts.add(
          "SELECT '%s', %s, %s, NULL::oid, NULL::oid FROM %1$s WHERE %s%s"
              .formatted(
                  catalog.name(),
                  catalog.relationColumn(),
                  HASH.formatted(catalog.writer()),
                  some,
                  isWanted.apply(catalog.relationColumn())));
    }
    String hash = HASH.formatted("x.xmin");
    String neither = "NULL, NULL";
    for (List<String> part :
        List.of(
            // ANALYZE changes a row in place.
            List.of(
                "oid",
                neither,
                "pg_class x WHERE oid >= 16384 AND reltuples >= " + ServerCatalog.LARGE_ROWS),
            List.of("inhrelid", "inhparent, NULL", "pg_inherits x WHERE true"),
            List.of("indexrelid", "NULL, indrelid", "pg_index x WHERE true"),
            List.of(
                "indrelid", neither, "pg_index JOIN pg_class x ON x.oid = indexrelid WHERE true"),
            List.of(
                "relation",
                neither,
                """
                (SELECT unnest(objid || ARRAY(SELECT oid FROM pg_class
                  WHERE relnamespace = objid AND classid = 'pg_namespace'::regclass)), xmin FROM %s)
                x (relation, xmin) WHERE true
                """
                    .formatted(PlainTables.EXTENSIONS_TIES)))) {
      parts.add(
          "SELECT 'other', %s, %s, %s FROM %s AND %s"
              .formatted(part.get(0), hash, part.get(1), part.get(2), isWanted.apply(part.get(0))));
    }
    return String.join("\nUNION ALL ", parts);
  }

  /**
   * An expression for the sum of {@link #decisive} over all relations, plus a number that changes
   * with the extensions' ties. It needs a table {@code temporary} of the relations to leave out.
   */
  static final String ALL_DECISIVE =
      total(SystemCatalog.in(Group.RELATIONS).filter(SystemCatalog::isDecisive).toList());

  /** Likewise, for {@link #unannounced}. */
  static final String ALL_UNANNOUNCED =
      total(
          SystemCatalog.in(Group.RELATIONS)
              .filter(catalog -> !ALWAYS_ANNOUNCED.contains(catalog.name()))
              .toList());

  private static String total(List<SystemCatalog> catalogs) {
    return catalogs.stream()
        .map(
            each ->
                "%s FROM %s WHERE %s <> 0 AND %3$s NOT IN (TABLE temporary)"
                    .formatted(HASH.formatted(each.writer()), each.name(), each.relationColumn()))
        .collect(
            Collectors.joining(
                " UNION ALL SELECT ",
                "(SELECT sum(hash)::int8 FROM (SELECT ",
                " UNION ALL SELECT %s FROM %s) written (hash))"
                    .formatted(HASH.formatted("xmin"), PlainTables.EXTENSIONS_TIES)));
  }

  static RelationVersion of(ResultSet row) throws SQLException {
    return new RelationVersion(
        row.getLong(1),
        CatalogReader.name(row, 2),
        row.getString(4).charAt(0),
        row.getBoolean(5),
        row.getLong(6),
        row.getLong(7),
        row.getLong(8),
        row.getLong(9),
        row.getLong(10),
        row.getLong(11),
        row.getLong(12));
  }

  /** Whether users have made it, and can name it. */
  boolean isUsers() {
    return oid >= FIRST_USER_ID && !name.schema().equals("pg_toast");
  }

  boolean isAmong(String kinds) {
    return kinds.indexOf(kind) >= 0;
  }
}
