package tidemark.postgres.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import tidemark.sql.footprint.SteadyFunctions;

/**
 * Tells whether PostgreSQL's own objects still mean what sites take them to. The catalog does not
 * say what a row used to hold, so those that were written after {@code initdb} are held against a
 * list of what each version comes with. {@code BuiltInsTest} makes that list.
 */
final class BuiltIns {
  static final String LIST = "built-ins.txt";

  /** Rights, owners and hints to the planner are no part of a meaning. */
  static final String ALL =
      """
      SELECT current_setting('server_version_num')::int / 10000, * FROM (
        SELECT 'function', oid::text, proname::text,
          CASE WHEN a.xmin::text::int8 > p.xmin::text::int8 THEN a.xmin ELSE p.xmin END,
          ROW(pronamespace, prolang, prokind,
          prosecdef, proisstrict, proretset, prorettype, proargtypes, provariadic, proallargtypes,
          proargmodes, proargnames, proargdefaults, prosrc, probin, prosqlbody, proconfig, aggkind,
          aggtransfn::oid, aggfinalfn::oid, aggcombinefn::oid, aggserialfn::oid, aggdeserialfn::oid,
          aggmtransfn::oid, aggminvtransfn::oid, aggmfinalfn::oid, aggsortop, agginitval,
          aggminitval)::text
        FROM pg_proc p LEFT JOIN pg_aggregate a ON aggfnoid = oid WHERE oid < 10000
        UNION ALL SELECT 'operator', oid::text, oprname, xmin,
          ROW(oprnamespace, oprleft, oprright, oprresult, oprcode::oid)::text
        FROM pg_operator WHERE oid < 10000
        UNION ALL SELECT 'type', oid::text, typname, xmin,
          ROW(typnamespace, typcategory, typispreferred, typdelim, typcollation, typinput::oid,
            typoutput::oid, typreceive::oid, typsend::oid, typmodin::oid, typmodout::oid,
            typsubscript::oid)::text
        FROM pg_type WHERE oid < 10000
        UNION ALL SELECT 'cast', castsource::text || '>' || casttarget::text,
          (SELECT typname FROM pg_type WHERE oid = castsource) || ' to '
            || (SELECT typname FROM pg_type WHERE oid = casttarget), xmin,
          ROW(castfunc, castcontext, castmethod)::text
        FROM pg_cast WHERE oid < 16384
        UNION ALL SELECT 'collation', oid::text, collname, xmin, collnamespace::text
        FROM pg_collation WHERE oid < 10000
      ) built_in (kind, id, name, writer, meaning)
      """;

  /** {@code initdb} notes the initial rights after it has made them all. */
  static final String REWRITTEN =
      ALL + "WHERE writer::text::int8 > (SELECT min(xmin::text::int8) FROM pg_init_privs)";

  /** In a parsed expression, these follow the layout of its source. */
  private static final Pattern PLACES =
      Pattern.compile(":(\\w*location|\\w*list_(start|end)|stmt_len) -?\\d+");

  /** A constant's bytes are written with a sign on some processors. */
  private static final Pattern SIGNED_BYTE = Pattern.compile("(?<= )-\\d{1,3}(?= )");

  /** By version, and then by key. */
  private static final NavigableMap<Integer, Map<String, String>> DIGESTS = readList();

  private BuiltIns() {}

  /** One object, as a server has it. */
  record Found(int version, String kind, String id, String name, String digest) {
    static Found in(ResultSet row) throws SQLException {
      String name = row.getString(4);
      String meaning =
          SIGNED_BYTE
              .matcher(PLACES.matcher(row.getString(6)).replaceAll(""))
              .replaceAll(found -> String.valueOf(Integer.parseInt(found.group()) & 0xff));
      CRC32 crc = new CRC32();
      crc.update((name + meaning).getBytes(UTF_8));
      String digest = HexFormat.of().toHexDigits((int) crc.getValue());
      return new Found(row.getInt(1), row.getString(2), row.getString(3), name, digest);
    }

    String key() {
      return kind.substring(0, 2) + id;
    }

    /**
     * The list lacks a fork's own objects, and functions that no site runs or keeps. One of those
     * matters only under the name of a function that sites know.
     */
    boolean isAltered() {
      int listed = Math.clamp(version, DIGESTS.firstKey(), DIGESTS.lastKey());
      String original = DIGESTS.getOrDefault(listed, Map.of()).get(key());
      return original == null
          ? kind.equals("function") && SteadyFunctions.NAMES.contains(name)
          : !original.equals(digest);
    }
  }

  /** Each line has a key, a digest, and the versions that come with it. */
  private static NavigableMap<Integer, Map<String, String>> readList() {
    NavigableMap<Integer, Map<String, String>> digests = new TreeMap<>();
    try (InputStream in = BuiltIns.class.getResourceAsStream(LIST)) {
      for (String line : new String(in.readAllBytes(), UTF_8).lines().toList()) {
        String[] words = line.split(" ", -1);
        for (int i = 2; i < words.length && !line.startsWith("#"); i++) {
          digests
              .computeIfAbsent(Integer.valueOf(words[i]), _ -> new HashMap<>())
              .put(words[0], words[1]);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return digests;
  }
}
