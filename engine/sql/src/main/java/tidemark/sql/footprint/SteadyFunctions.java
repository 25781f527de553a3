package tidemark.sql.footprint;

import java.util.Set;
import java.util.regex.Pattern;

/**
 * The built-in functions whose value, in every form, follows from their arguments, the session's
 * settings and the catalog. PostgreSQL's own marks do not say so: {@code now} and {@code to_char}
 * are both stable.
 */
public final class SteadyFunctions {
  private static final String AGGREGATES =
      """
      any_value array_agg avg bit_and bit_or bit_xor bool_and bool_or corr count covar_pop
      covar_samp cume_dist dense_rank every first_value lag last_value lead max min mode nth_value
      ntile percent_rank percentile_cont percentile_disc range_agg range_intersect_agg rank
      regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy
      row_number stddev stddev_pop stddev_samp string_agg sum var_pop var_samp variance
      """;

  private static final String NUMBERS =
      """
      abs acos acosd acosh asin asind asinh atan atan2 atan2d atand atanh cbrt ceil ceiling cos cosd
      cosh cot cotd degrees div exp factorial floor gcd lcm ln log log10 min_scale mod pi pow power
      radians round scale sign sin sind sinh sqrt tan tand tanh trim_scale trunc width_bucket
      """;

  private static final String TEXT =
      """
      ascii bit_count bit_length btrim casefold char_length character_length chr concat concat_ws
      convert convert_from convert_to decode encode format get_bit get_byte initcap left length
      lower lpad ltrim md5 normalize octet_length overlay position quote_ident quote_literal
      quote_nullable regexp_count regexp_instr regexp_like regexp_match regexp_matches
      regexp_replace regexp_split_to_array regexp_split_to_table regexp_substr repeat replace
      reverse right rpad rtrim set_bit set_byte sha224 sha256 sha384 sha512 split_part starts_with
      string_to_array string_to_table strpos substr substring to_ascii to_hex to_number translate
      unistr upper
      """;

  private static final String TIMES =
      """
      date_add date_bin date_part date_subtract date_trunc extract isfinite justify_days
      justify_hours justify_interval make_date make_interval make_time make_timestamp
      make_timestamptz timezone to_char to_date to_timestamp
      """;

  private static final String ARRAYS_AND_RANGES =
      """
      array_append array_cat array_dims array_fill array_length array_lower array_ndims
      array_position array_positions array_prepend array_remove array_replace array_reverse
      array_sort array_to_string array_upper cardinality daterange generate_series
      generate_subscripts int4range int8range isempty lower_inc lower_inf multirange numrange
      range_merge trim_array tsrange tstzrange unnest upper_inc upper_inf
      """;

  private static final String JSON =
      """
      array_to_json json_agg json_array_elements json_array_elements_text json_array_length
      json_build_array json_build_object json_each json_each_text json_extract_path
      json_extract_path_text json_object json_object_agg json_object_keys
      json_strip_nulls json_to_record json_to_recordset json_typeof
      jsonb_agg jsonb_array_elements jsonb_array_elements_text jsonb_array_length jsonb_build_array
      jsonb_build_object jsonb_contained jsonb_contains jsonb_each jsonb_each_text jsonb_exists
      jsonb_exists_all jsonb_exists_any jsonb_extract_path jsonb_extract_path_text jsonb_insert
      jsonb_object jsonb_object_agg jsonb_object_keys jsonb_path_exists jsonb_path_match
      jsonb_path_query jsonb_path_query_array jsonb_path_query_first
      jsonb_pretty jsonb_set jsonb_set_lax jsonb_strip_nulls
      jsonb_to_record jsonb_to_recordset jsonb_typeof row_to_json to_json to_jsonb
      """;

  private static final String SEARCH =
      """
      array_to_tsvector json_to_tsvector jsonb_to_tsvector numnode phraseto_tsquery plainto_tsquery
      querytree setweight strip to_tsquery to_tsvector ts_delete ts_filter ts_headline ts_rank
      ts_rank_cd tsvector_to_array websearch_to_tsquery
      """;

  private static final String OTHERS =
      """
      abbrev area bool box broadcast center circle current_database current_schema current_schemas
      date family float4 float8 host hostmask int2 int4 int8 masklen netmask network num_nonnulls
      num_nulls point polygon set_masklen text timestamptz version
      """;

  public static final Set<String> NAMES =
      Set.of(
          String.join("", AGGREGATES, NUMBERS, TEXT, TIMES, ARRAYS_AND_RANGES, JSON, SEARCH, OTHERS)
              .split("\\s+"));

  private static final Pattern OTHERS_OF_ONE_ARGUMENT =
      Pattern.compile(
          "(pg|binary_upgrade|brin|enum|fmgr|gin|txid|xml)_.*|.*_(validator|agg_strict)"
              + "|lo_(close|creat|create|get|import|tell|tell64|unlink)|ts_(debug|stat|token_type)"
              + "|(any[a-z]*|array|cash|date|interval|(multi)?range|record|timestamp(tz)?)_(out|send)"
              + "|(bpchar|name|text|varchar)send|reg.*out|to_reg.*|acl(explode|itemout)|amvalidate"
              + "|(mxid_)?age|array_shuffle|current_setting|(curr|next)val|money|numeric"
              + "|obj_description|oidvectortypes|random_normal|regclass|row_security_active|setseed"
              + "|time|timestamp|timetz|uuidv7|xml");

  private static final Pattern OTHERS_OF_A_ROW =
      Pattern.compile(
          "pg_(column_.*|collation_for|typeof|restore_.*)|record_(out|send)|any.*_out|.*_agg_strict");

  private static final Pattern SHOWING_A_ROW =
      Pattern.compile(".*json.*|concat|quote_(literal|nullable)|array_agg|any_value|max|min");

  private SteadyFunctions() {}

  /** Whether {@code x.name} may call a steady function that shows all the values of the row x. */
  static boolean mayShowRow(String name) {
    return NAMES.contains(name) && SHOWING_A_ROW.matcher(name).matches();
  }

  /** Whether {@code x.name} may call a built-in function that is not steady, though x is a row. */
  public static boolean mayBeOtherOfARow(String name) {
    return OTHERS_OF_A_ROW.matcher(name).matches();
  }

  /** Whether {@code x.name} may call a built-in function that is not steady. */
  public static boolean mayBeOtherOfOneArgument(String name) {
    return OTHERS_OF_ONE_ARGUMENT.matcher(name).matches();
  }
}
