package tidemark.pgclient.effects;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.pgclient.effects.Code.Name;
import tidemark.pgclient.effects.Code.Use;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;
import tidemark.sql.syntax.Mentions;

/** Reads a {@link Portability}: the graph, and which of its names are particular to a server. */
public final class PortabilityReader {
  /**
   * Each name, whether it may be of a table, whether it is only of materialized views, whether the
   * WAL lacks some of what it shows, and its ids. A sequence is logged ahead of its use.
   */
  private static final String RELATIONS =
      """
      WITH RECURSIVE unlogged (oid) AS (
        SELECT oid FROM pg_class WHERE relpersistence <> 't'
          AND (relkind IN ('S', 'f') OR relpersistence = 'u' AND relkind IN ('r', 'p'))
        UNION SELECT inhparent FROM pg_inherits JOIN unlogged ON oid = inhrelid)
      SELECT relname, bool_or(relkind IN ('r', 'p')), bool_and(relkind = 'm'),
        bool_or(oid IN (TABLE unlogged)), array_agg(oid::text)
      FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't'
        AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S') GROUP BY relname
      """;

  private static final String RELATIVES =
      """
      SELECT child.relname, parent.relname, child.relispartition FROM pg_inherits
      JOIN pg_class child ON child.oid = inhrelid JOIN pg_class parent ON parent.oid = inhparent
      WHERE parent.relkind IN ('r', 'p') AND child.relpersistence <> 't'
      """;

  private static final String SYSTEM_VIEWS =
      "SELECT relname FROM pg_class WHERE relkind = 'v' AND relnamespace = 'pg_catalog'::regnamespace";

  /** An alias of a built-in function may bear any mark. */
  private static final String IS_UNSURE =
      """
      (provolatile <> 'i' OR p.oid >= 16384 AND lanname = 'internal'
        AND prosrc IN (SELECT prosrc FROM pg_proc WHERE oid < 16384 AND provolatile <> 'i'))""";

  /** Each with whether it is volatile, and its extension unless it is built in. */
  private static final String COMPILED_ROUTINES =
      """
      SELECT proname, provolatile = 'v', CASE WHEN p.oid >= 16384 THEN coalesce((
          SELECT min(extname::text) FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
          WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e'), '') END
      FROM pg_proc p JOIN pg_language l ON l.oid = prolang
      WHERE (p.oid < 16384 OR lanname IN ('c', 'internal') AND prokind <> 'a') AND
      """
          + IS_UNSURE;

  /**
   * Each with whether a query has to spell it. Keywords stand for some, and the planner brings in
   * those of an index and the mirrors of others.
   */
  private static final String OPERATORS =
      """
      SELECT ':funcid ' || oprcode::oid, oprname, oprname !~ '^([<>]?=|<>?|>|!?~|!?~~[*]?)$'
        AND oid NOT IN (SELECT amopopr FROM pg_amop
          UNION SELECT unnest(ARRAY[oprcom, oprnegate]) FROM pg_operator)
      FROM pg_operator WHERE oid >= 16384
      """;

  /** PostGIS's own casts only compute, and would bring in all routines of the same name. */
  private static final String UNNAMED =
      TopologyCasts.CONFINED
          + """
      SELECT ':funcid ' || castfunc FROM pg_cast JOIN pg_proc p ON p.oid = castfunc
        WHERE pg_cast.oid >= 16384 AND castsource NOT IN (SELECT oid FROM confined)
          AND (provolatile = 'i' AND probin ~ '/postgis-') IS NOT TRUE
      UNION SELECT ':funcid ' || amproc::oid FROM pg_amproc a JOIN pg_proc p ON p.oid = amproc
        JOIN pg_language l ON l.oid = prolang WHERE a.oid >= 16384 AND lanname NOT IN ('c', 'internal')
      UNION SELECT conbin::text FROM pg_constraint WHERE contypid >= 16384 AND conbin IS NOT NULL
      """;

  /**
   * What the graph does not record of a source or a tree: whether it reads a setting that has no
   * dot, and whether it has a keyword or a string that stands for the time. In a tree, 46 is a dot
   * and the other numbers spell {@code now} and {@code today}. The rest is for {@link TextDates}.
   */
  private static final String SETTINGS_AND_CLOCKS =
      """
      SELECT is_call, name,
          source ~* ? OR tree ~ ':funcid (2077|3294) [^[]*[[](?![-0-9 ]* 46 )' AS reads_setting,
          source ~* '''[^'']*\\m(now|today|tomorrow|yesterday)\\M(?!\\s*[(])'
            OR tree ~ '[{]SQLVALUEFUNCTION :op [0-8] | 0 (110 111 119|116 111 100 97 121) ' AS reads_clock,
          source, tree, lanname, signature
        FROM (
          SELECT true, proname, prosrc, concat(prosqlbody, proargdefaults), lanname,
              array_to_string(coalesce(proallargtypes, proargtypes::oid[]) || prorettype, ' ')
            FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid >= 16384
          UNION ALL SELECT false, relname, '', ev_action::text, '', ''
            FROM pg_rewrite JOIN pg_class c ON c.oid = ev_class
            WHERE c.oid >= 16384 AND relkind = 'v' AND ev_type = '1'
          UNION ALL SELECT false, relname, '', concat(polqual), '', ''
            FROM pg_policy JOIN pg_class c ON c.oid = polrelid
          UNION ALL SELECT false, relname, '', adbin::text, '', ''
            FROM pg_attrdef JOIN pg_class c ON c.oid = adrelid
            JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE attgenerated = 'v'
        ) AS code (is_call, name, source, tree, lanname, signature)
      """;

  private static final String IMPLICIT_INPUTS =
      "SELECT casttarget FROM pg_cast WHERE oid >= 16384 AND castmethod = 'i' AND castcontext <> 'e'";

  private final Portability found;

  private PortabilityReader(Portability found) {
    this.found = found;
  }

  /**
   * It takes no lock on any of the user's objects, and works on a standby.
   *
   * @param areFilesCompared whether the dictionary files that come with PostgreSQL are
   */
  public static Portability read(Link link, boolean areFilesCompared) throws SQLException {
    Batch batch = new Batch();
    Portability found =
        new Portability(
            new TextDates(batch), new Searches(batch, areFilesCompared), new TopologyCasts(batch));
    PortabilityReader reader = new PortabilityReader(found);
    PortableBuiltIns.ROW_FILLERS.forEach(name -> found.ofClock.add(new Name(Use.CALL, name)));
    PortableBuiltIns.PARTICULAR_WORDS.forEach(word -> reader.markParticular(Use.READ, word));
    PortableBuiltIns.CLOCK_KEYWORDS.forEach(word -> found.ofClock.add(new Name(Use.READ, word)));
    link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    batch.each(RELATIONS, reader::addRelation);
    batch.each(RELATIVES, reader::addRelatives);
    batch.each(SYSTEM_VIEWS, reader::addSystemView);
    batch.each(COMPILED_ROUTINES, reader::addCompiled);
    batch.each(OPERATORS, reader::addOperator);
    batch.each(UNNAMED, row -> reader.addUnnamed(row.getString(1)));
    batch.each(
        IMPLICIT_INPUTS,
        row -> found.readsClockAnywhere |= found.textDates.isAnyDated(row.getString(1)));
    batch.each(SETTINGS_AND_CLOCKS, reader::addReader, Portability.READS_SERVERS_SETTING);
    batch.run(link);
    found.graph = GraphReader.readWhole(link);
    found.routines = Set.copyOf(found.graph.routineNames.values());
    found.graph.readersOfUnknownTables.forEach(name -> reader.markParticular(Use.CALL, name));
    found.topology.routines.forEach(name -> reader.markParticular(Use.CALL, name));
    return found;
  }

  private void addRelation(ResultSet row) throws SQLException {
    String name = row.getString(1);
    found.relationIds.addAll(List.of((String[]) row.getArray(5).getArray()));
    if (row.getBoolean(2)) {
      found.tables.add(name);
    }
    if (row.getBoolean(3)) {
      found.materialized.add(name);
    }
    if (row.getBoolean(4)) {
      markParticular(Use.READ, name);
    }
  }

  private void addRelatives(ResultSet row) throws SQLException {
    String child = row.getString(1);
    String parent = row.getString(2);
    found.relatives.computeIfAbsent(child, _ -> new HashSet<>()).add(parent);
    if (!row.getBoolean(3)) {
      found.relatives.computeIfAbsent(parent, _ -> new HashSet<>()).add(child);
    }
  }

  private void addSystemView(ResultSet row) throws SQLException {
    if (!PortableBuiltIns.VIEWS.contains(row.getString(1))) {
      markParticular(Use.READ, row.getString(1));
    }
  }

  private void addCompiled(ResultSet row) throws SQLException {
    String name = row.getString(1);
    String extension = row.getString(3);
    if (extension == null && PortableBuiltIns.CLOCK_FUNCTIONS.contains(name)) {
      found.ofClock.add(new Name(Use.CALL, name));
    } else if (extension == null
        ? !PortableBuiltIns.hasFunction(name)
        : row.getBoolean(2) || !PortableBuiltIns.EXTENSIONS.contains(extension)) {
      markParticular(Use.CALL, name);
    }
  }

  private void addReader(ResultSet row) throws SQLException {
    Name name = new Name(row.getBoolean(1) ? Use.CALL : Use.READ, row.getString(2));
    if (row.getBoolean(3) || found.topology.isTypeSpelledIn(row.getString(5))) {
      found.particular.add(name);
    } else if (row.getBoolean(4) || makesDateOfText(row)) {
      found.ofClock.add(name);
    }
    if (found.searches.areInText(row.getString(5)) || found.searches.areInTree(row.getString(6))) {
      found.searching.add(name);
    }
    Code operators = found.operatorsSpelledIn(row.getString(5));
    if (!operators.calledIds.isEmpty()) {
      found.operatorsIn.computeIfAbsent(name, _ -> new Code()).add(operators);
    }
  }

  private boolean makesDateOfText(ResultSet row) throws SQLException {
    TextDates dates = found.textDates;
    return dates.areInTree(row.getString(6))
        || switch (row.getString(7)) {
          case "sql" -> dates.areInText(row.getString(5), Mentions.Form.QUERIES);
          case "plpgsql" -> dates.areInProgram(row.getString(5), row.getString(8));
          default -> false;
        };
  }

  private void addOperator(ResultSet row) throws SQLException {
    String tree = row.getString(1);
    if (row.getBoolean(3) && !found.searches.areInTree(tree)) {
      found
          .spelledOperators
          .computeIfAbsent(row.getString(2), _ -> new Code())
          .add(TreeScan.of(tree, Map.of()));
    } else {
      addUnnamed(tree);
    }
  }

  private void addUnnamed(String tree) {
    found.searchesAnywhere |= found.searches.areInTree(tree);
    found.unnamed.add(TreeScan.of(tree, Map.of()));
    found.readsClockAnywhere |=
        found.textDates.areInTree(tree) || tree.matches("(?s).*[{]SQLVALUEFUNCTION :op [0-8] .*");
  }

  private void markParticular(Use use, String name) {
    found.particular.add(new Name(use, name));
  }
}
