package tidemark.postgres.catalog;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Some rows of one of PostgreSQL's catalogs, a change to which may change an answer. {@link #ALL}
 * is the one list of them, by which home and a site's standby tell whether the catalog has changed.
 * It leaves out what is temporary, which bears on no other session.
 *
 * @param relationColumn has the id of the relation that a row describes; empty in other groups
 * @param condition picks the rows that count
 */
public record SystemCatalog(String name, Group group, String relationColumn, String condition) {
  /** By how the {@link Tripwires} learn of a change. */
  public enum Group {
    /** PostgreSQL announces a change to the relation. */
    RELATIONS,
    /** It announces one to a routine, an operator or a schema. A glance hashes the others. */
    CODE,
    /** Nothing announces it, so each glance hashes these few rows. */
    SMALL,
    /** Likewise, and what is known of routines rests on them too. */
    SMALL_CODE,
    /** Likewise, but a change ends only the answers of the roles concerned. */
    MEMBERSHIPS
  }

  /** Follows a schema's id. */
  private static final String IN_LASTING_SCHEMA =
      " NOT IN (SELECT oid FROM pg_namespace WHERE nspname ~ '^pg_(toast_)?temp_')";

  public static final List<SystemCatalog> ALL =
      List.of(
          new SystemCatalog("pg_class", Group.RELATIONS, "oid", "relpersistence <> 't'"),
          // By its index, since a scan of so large a table may begin anywhere.
          new SystemCatalog(
              "pg_attribute",
              Group.RELATIONS,
              "attrelid",
              """
              attrelid = ANY (ARRAY(
                SELECT oid FROM pg_class WHERE relpersistence <> 't' AND relkind NOT IN ('i', 'I', 't')))
              """),
          ofRelation("pg_attrdef", "adrelid"),
          ofRelation("pg_constraint", "conrelid"),
          ofRelation("pg_foreign_table", "ftrelid"),
          ofRelation("pg_index", "indrelid"),
          ofRelation("pg_inherits", "inhparent"),
          ofRelation("pg_partitioned_table", "partrelid"),
          ofRelation("pg_policy", "polrelid"),
          ofRelation("pg_publication_rel", "prrelid"),
          ofRelation("pg_rewrite", "ev_class"),
          ofRelation("pg_trigger", "tgrelid"),
          some("pg_amop", Group.CODE, "oid >= 16384"),
          some("pg_depend", Group.CODE, "refclassid = 'pg_extension'::regclass"),
          some("pg_namespace", Group.CODE, "oid" + IN_LASTING_SCHEMA),
          some("pg_operator", Group.CODE, "oprnamespace" + IN_LASTING_SCHEMA),
          some("pg_proc", Group.CODE, "pronamespace" + IN_LASTING_SCHEMA),
          whole("pg_range", Group.CODE),
          some(
              "pg_type",
              Group.CODE,
              "typrelid = 0 AND typinput <> 'array_in'::regproc AND typnamespace"
                  + IN_LASTING_SCHEMA),
          whole("pg_aggregate", Group.SMALL_CODE),
          whole("pg_cast", Group.SMALL_CODE),
          whole("pg_collation", Group.SMALL_CODE),
          some("pg_constraint", Group.SMALL_CODE, "conrelid = 0"),
          whole("pg_extension", Group.SMALL_CODE),
          whole("pg_language", Group.SMALL_CODE),
          whole("pg_opclass", Group.SMALL_CODE),
          whole("pg_am", Group.SMALL),
          some("pg_amproc", Group.SMALL, "oid >= 16384"),
          whole("pg_conversion", Group.SMALL),
          some("pg_database", Group.SMALL, "datname = current_database()"),
          whole("pg_db_role_setting", Group.SMALL),
          whole("pg_enum", Group.SMALL),
          whole("pg_event_trigger", Group.SMALL),
          whole("pg_foreign_data_wrapper", Group.SMALL),
          whole("pg_foreign_server", Group.SMALL),
          whole("pg_opfamily", Group.SMALL),
          whole("pg_parameter_acl", Group.SMALL),
          whole("pg_publication", Group.SMALL),
          whole("pg_publication_namespace", Group.SMALL),
          whole("pg_seclabel", Group.SMALL),
          whole("pg_shseclabel", Group.SMALL),
          whole("pg_tablespace", Group.SMALL),
          whole("pg_transform", Group.SMALL),
          whole("pg_ts_config", Group.SMALL),
          whole("pg_ts_config_map", Group.SMALL),
          whole("pg_ts_dict", Group.SMALL),
          whole("pg_ts_parser", Group.SMALL),
          whole("pg_ts_template", Group.SMALL),
          some("pg_type", Group.SMALL, "oid < 16384"),
          whole("pg_auth_members", Group.MEMBERSHIPS));

  /**
   * Those that decide which rows a query gives, and whose changes PostgreSQL announces only if its
   * own commands make them. Each glance hashes them whole, so as to see a superuser's UPDATE.
   */
  static final List<String> DECISIVE =
      List.of("pg_inherits", "pg_partitioned_table", "pg_policy", "pg_rewrite");

  boolean isDecisive() {
    return DECISIVE.contains(name);
  }

  /** A query for the writers of the rows of each catalog in some groups, without its SELECT. */
  static List<String> writersIn(Group... groups) {
    return in(groups).map(SystemCatalog::writers).toList();
  }

  public static Stream<SystemCatalog> in(Group... groups) {
    return ALL.stream().filter(catalog -> Set.of(groups).contains(catalog.group));
  }

  /** Likewise for those of some names. */
  static List<String> writersOf(List<String> names) {
    return ALL.stream()
        .filter(each -> names.contains(each.name))
        .map(SystemCatalog::writers)
        .toList();
  }

  private String writers() {
    String writer = writer().equals("xmin") ? "xmin" : "ARRAY[%s]".formatted(writer());
    return "%s FROM %s WHERE %s".formatted(writer, name, condition);
  }

  /** One or two columns with the ids of transactions. */
  String writer() {
    return name.startsWith("pg_publication") ? "xmin, " + remover("xmax") : "xmin";
  }

  /**
   * The stream obeys the deletion of a publication's row as soon as its commit is in the WAL, and a
   * seal waits for that commit to be visible. But on an untried version the stream does not tell of
   * it, so there a deletion counts from the start.
   */
  static String remover(String xmax) {
    return "CASE WHEN current_setting('server_version_num')::int < %d THEN '0' ELSE %s END"
        .formatted(Tripwires.FIRST_UNTRIED_VERSION, xmax);
  }

  private static SystemCatalog ofRelation(String name, String column) {
    return new SystemCatalog(
        name,
        Group.RELATIONS,
        column,
        column + " NOT IN (SELECT oid FROM pg_class WHERE relpersistence = 't')");
  }

  private static SystemCatalog some(String name, Group group, String condition) {
    return new SystemCatalog(name, group, "", condition);
  }

  private static SystemCatalog whole(String name, Group group) {
    return some(name, group, "true");
  }
}
