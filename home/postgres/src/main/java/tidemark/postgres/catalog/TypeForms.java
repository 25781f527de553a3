package tidemark.postgres.catalog;

import tidemark.core.SqlType;
import tidemark.core.opaque.ServerType.Form;
import tidemark.postgres.catalog.ServerCatalog.DataType;

/**
 * The types whose values the mirror holds. A name proves nothing, since anyone can make a type
 * called {@code vector}. So this goes by the compiled code that prints and sends a value, which
 * only a superuser can attach to a type. Unknown code may depend on more than the value.
 */
final class TypeForms {
  private static final int FIRST_USERS_OID = 16_384;

  /**
   * Of the type {@code t}: the library and the symbols of its output and its binary output. They
   * are followed by "caseless" if it has just the operators for equality that citext comes with, in
   * its own schema, which everyone may call, and just its implicit casts.
   */
  static final String CODE =
      """
      (SELECT concat_ws(' ', o.probin, o.prosrc, s.prosrc) FROM pg_proc o, pg_proc s, pg_language l
        WHERE o.oid = typoutput AND s.oid = typsend AND l.oid = o.prolang AND l.oid = s.prolang
          AND lanname IN ('internal', 'c') AND o.probin IS NOT DISTINCT FROM s.probin)
      || CASE WHEN typoutput = 'array_out'::regproc OR typtype <> 'b' OR t.oid < 16384 THEN ''
        WHEN ARRAY(
          SELECT concat_ws(' ', oprname, probin, prosrc,
            oprleft = oprright AND oprnamespace = typnamespace AND proacl IS NULL AND proisstrict)
          FROM pg_operator JOIN pg_proc p ON p.oid = oprcode
          WHERE oprname IN ('=', '<>') AND t.oid IN (oprleft, oprright) ORDER BY oprname)
          = ARRAY['<> $libdir/citext citext_ne t', '= $libdir/citext citext_eq t']
        AND ARRAY(
          SELECT concat_ws(' ', casttarget, castmethod) FROM pg_cast
          WHERE castcontext = 'i' AND t.oid IN (castsource, casttarget) ORDER BY casttarget)
          = ARRAY['25 b', '1043 b']
        AND NOT EXISTS (
          SELECT FROM pg_cast WHERE castsource IN (25, 1043) AND casttarget = t.oid AND castmethod = 'f')
        THEN ' caseless' ELSE '' END
      """;

  private TypeForms() {}

  static Form of(DataType type) {
    if (!type.hasBinaryForm()) {
      return Form.NONE;
    }
    return switch (type.code()) {
      case "array_out array_send" -> Form.ARRAY;
      case "enum_out enum_send" -> Form.ENUM;
      case "range_out range_send" -> Form.RANGE;
      case "multirange_out multirange_send" -> Form.MULTIRANGE;
      default -> type.oid() < FIRST_USERS_OID ? ofBuiltIn(type) : ofExtension(type.code());
    };
  }

  private static Form ofBuiltIn(DataType type) {
    if (SqlType.ofOid((int) type.oid()) != null) {
      return Form.COMPUTED;
    }
    return switch (type.code().replaceFirst(" .*", "")) {
      case "textout", "xml_out" -> Form.TEXT;
      case "jsonpath_out" -> Form.VERSIONED_TEXT;
      case "oidout" -> Form.OID;
      case "inet_out", "cidr_out" -> Form.INET;
      case "macaddr_out", "macaddr8_out" -> Form.MACADDR;
      case "bit_out", "varbit_out" -> Form.BITS;
      case "timetz_out" -> Form.TIMETZ;
      case "point_out" -> Form.POINT;
      case "line_out" -> Form.LINE;
      case "lseg_out" -> Form.SEGMENT;
      case "box_out" -> Form.BOX;
      case "path_out" -> Form.PATH;
      case "poly_out" -> Form.POLYGON;
      case "circle_out" -> Form.CIRCLE;
      case "cash_out" -> Form.MONEY;
      case "pg_lsn_out" -> Form.WAL_POSITION;
      case "xid8out" -> Form.TRANSACTION_ID;
      case "tsvectorout" -> Form.TSVECTOR;
      default -> Form.NONE;
    };
  }

  private static Form ofExtension(String code) {
    return switch (code.replaceFirst("^\\$libdir/", "")) {
      case "textout textsend" -> Form.TEXT;
      case "textout textsend caseless" -> Form.CITEXT;
      case "hstore hstore_out hstore_send" -> Form.HSTORE;
      case "ltree ltree_out ltree_send",
          "ltree lquery_out lquery_send",
          "ltree ltxtq_out ltxtq_send" ->
          Form.VERSIONED_TEXT;
      case "vector vector_out vector_send" -> Form.VECTOR;
      case "vector halfvec_out halfvec_send" -> Form.HALF_VECTOR;
      case "vector sparsevec_out sparsevec_send" -> Form.SPARSE_VECTOR;
      case "postgis-3 LWGEOM_out LWGEOM_send", "postgis-3 geography_out geography_send" ->
          Form.GEOMETRY;
      default -> Form.NONE;
    };
  }
}
