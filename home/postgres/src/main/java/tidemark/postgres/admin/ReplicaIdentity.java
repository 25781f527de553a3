package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.postgres.connect.ClusterName;
import tidemark.postgres.connect.Link;

/**
 * A replica identity that Tidemark may have given a table, and is to put back.
 *
 * <p>Such a table is marked by a grant of the system column {@code cmax} to {@code
 * pg_read_all_data}, which every server has. That gives nobody a right, follows the table through a
 * renaming or a dump, and forbids it nothing. Earlier releases listed the table in a publication,
 * which keeps it from becoming unlogged.
 */
enum ReplicaIdentity {
  /** Only ever put back: it made PostgreSQL refuse changes to the index and its columns. */
  INDEX('i', "_identities"),
  WHOLE_ROW('f', "_full_identities");

  /**
   * Whether PostgreSQL refuses a published table's updates, given its rows of {@code pg_class} and
   * {@code pg_publication_rel}. It means the same under any search path.
   */
  static final String IS_LACKING =
      """
      CASE WHEN relreplident OPERATOR(pg_catalog.=) 'f' THEN %1$s)
      ELSE NOT EXISTS (SELECT FROM pg_catalog.pg_index
        WHERE indrelid OPERATOR(pg_catalog.=) prrelid AND indimmediate
          AND CASE WHEN relreplident OPERATOR(pg_catalog.=) 'd' THEN indisprimary
            WHEN relreplident OPERATOR(pg_catalog.=) 'i' THEN indisreplident END
          AND NOT %1$s AND attnum OPERATOR(pg_catalog.=) ANY (
            (indkey::pg_catalog.int2[])[0:indnkeyatts OPERATOR(pg_catalog.-) 1])))
      END
      """
          .formatted(
              """
              EXISTS (SELECT FROM pg_catalog.pg_attribute
                WHERE pg_catalog.current_setting('server_version_num')::int OPERATOR(pg_catalog.>=) 180000
                  AND attrelid OPERATOR(pg_catalog.=) prrelid
                  AND attgenerated OPERATOR(pg_catalog.<>) '' AND NOT attisdropped
              """);

  private static final String MARKED =
      """
      SELECT oid FROM pg_class c WHERE relkind = 'r' AND oid >= 16384 AND EXISTS (
        SELECT FROM pg_attribute, aclexplode(attacl)
        WHERE attrelid = c.oid AND attname = 'cmax' AND privilege_type = 'SELECT'
          AND grantee = 'pg_read_all_data'::regrole)
      """;

  /** As in {@code pg_class.relreplident}. */
  final char code;

  /** The one in which earlier releases listed such tables. */
  final String publication;

  ReplicaIdentity(char code, String suffix) {
    this.code = code;
    publication = ClusterName.NONE.publication() + suffix;
  }

  /** Whether a table that has it from us could not be followed without it. */
  boolean isNeededBy(Followable.@Nullable Leaf leaf, int serverVersion) {
    return this == WHOLE_ROW
        && serverVersion < 18_0000
        && leaf != null
        && leaf.table().identity() == code
        && leaf.table().indexes().stream()
            .noneMatch(index -> index.isPrimary() && index.isUnique());
  }

  /** Those that are marked or listed. */
  Set<Long> tables(Link link) throws SQLException {
    Set<Long> tables = listed(link);
    if (this == WHOLE_ROW) {
      tables.addAll(link.list(MARKED, row -> row.getLong(1)));
    }
    return tables;
  }

  Set<Long> listed(Link link) throws SQLException {
    return new TreeSet<>(
        link.list(
            "SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid"
                + " WHERE pubname = ?",
            row -> row.getLong(1),
            publication));
  }

  boolean hasPublication(Link link) throws SQLException {
    return !link.list("SELECT FROM pg_publication WHERE pubname = ?", _ -> true, publication)
        .isEmpty();
  }

  static String marking(Relation table) {
    return forTable(table, "GRANT SELECT (cmax) ON %s TO pg_read_all_data");
  }

  static String unmarking(Relation table) {
    return forTable(table, "REVOKE SELECT (cmax) ON %s FROM pg_read_all_data");
  }

  /** PostgreSQL would only warn a role that has some right to the table, but does not own it. */
  private static String forTable(Relation table, String statement) {
    String body =
        """
        BEGIN
          IF NOT pg_has_role((SELECT relowner FROM pg_class WHERE oid = %2$d), 'USAGE')
          THEN RAISE insufficient_privilege USING MESSAGE = 'must be owner of table ' || %2$d::regclass;
          END IF;
          EXECUTE (SELECT format('%1$s', oid::regclass) FROM pg_class WHERE oid = %2$d);
        END
        """
            .formatted(statement, table.oid());
    return "DO " + Link.literal(body) + ";";
  }
}
