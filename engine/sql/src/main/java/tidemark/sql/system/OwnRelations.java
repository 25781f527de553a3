package tidemark.sql.system;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tables of {@code pg_catalog} as they list themselves. Fixed oids are PostgreSQL's. */
final class OwnRelations {
  static final int NAMESPACE = 11;

  /** PostgreSQL fixes the oids of its tables, and numbers its views from here. */
  private static final int FIRST_VIEW_OID = 12_000;

  record Own(String name, long oid) {
    boolean isView() {
      return oid >= FIRST_VIEW_OID;
    }
  }

  static final List<Own> ALL =
      Arrays.stream(
              """
              pg_type=1247 pg_attribute=1249 pg_class=1259 pg_database=1262 pg_am=2601
              pg_attrdef=2604 pg_constraint=2606 pg_description=2609 pg_index=2610 pg_inherits=2611
              pg_namespace=2615 pg_extension=3079 pg_policy=3256 pg_partitioned_table=3350
              pg_statistic_ext=3381 pg_collation=3456 pg_enum=3501 pg_publication=6104
              pg_publication_rel=6106 pg_publication_namespace=6237 pg_roles=12000 pg_views=12028
              pg_tables=12033 pg_indexes=12043 pg_settings=12104"""
                  .split("\\s+", -1))
          .map(pair -> pair.split("=", 2))
          .map(pair -> new Own(pair[0], Long.parseLong(pair[1])))
          .toList();

  private OwnRelations() {}

  static @Nullable Own named(String name) {
    return ALL.stream().filter(own -> own.name().equals(name)).findFirst().orElse(null);
  }

  static @Nullable Own withOid(long oid) {
    return ALL.stream().filter(own -> own.oid() == oid).findFirst().orElse(null);
  }
}
