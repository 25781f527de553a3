package tidemark.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.TextFormat;
import tidemark.sql.Call;
import tidemark.sql.system.SystemTables;

/** What real clients see is compared with PostgreSQL in the conformance module. */
class SystemQueryTest {
  private static final List<String> QUERIES =
      List.of(
          """
          select c.relname, ( select count ( * ) from pg_attribute a where a.attrelid = c.oid ) n ,
            case c.relkind when 'r' then c.oid :: regclass :: text else null end
          from pg_class c left join pg_index i on i.indexrelid = c.oid and not i.indisunique
          where c.relname ~ '^t' and c.relkind in ( 'r' , 'i' ) order by 1 desc limit 5""",
          """
          select ( information_schema._pg_expandarray ( conkey ) ) . x , conkey [ 1 ] - 1 ,
            row_number ( ) over ( partition by contype order by oid )
          from pg_constraint , generate_series ( 1 , 2 ) s where s = any ( array [ 1 ] )
          union all select 1 , 2 , 3""",
          """
          select string_agg ( attname || '!' , ',' ) , format_type ( max ( atttypid ) , null )
          from ( select * from pg_attribute ) a , unnest ( array ( select 1 ) ) u
          where exists ( select 1 ) and attname like $1 and attrelid > 16383 group by attrelid""");

  private final MemoryTables tables = new MemoryTables();

  @BeforeEach
  void createTable() {
    tables.execute("create table t (a int, b varchar(5) default 'x', primary key (b, a))");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "select pg_rating from pg_films",
        "select * from t where b = 'from pg_catalog.pg_class'",
        "select pg_catalog.set_config('tidemark.token', '1', false)",
        "insert into t select 1 from pg_class"
      })
  void ordinarySqlIsLeftToTheSqlParser(String sql) {
    assertNull(SystemQuery.recognize(sql, List.of()));
  }

  @Test
  void joinsGroupsAndSubqueriesGiveTheCatalogsFacts() {
    assertEquals("[t_pkey, 2, null][t, 2, t]", run(QUERIES.get(0)));
    assertEquals("[2, 1, 1][1, 1, 1][1, 2, 3]", run(QUERIES.get(1)));
    assertEquals("[a!,b!, character varying][b!,a!, character varying]", run(QUERIES.get(2)));
  }

  @Test
  void anOffsetSkipsRows() {
    assertEquals(
        "[t_pkey]", run("select relname from pg_class where relname ~ '^t' order by 1 offset 1"));
  }

  @Test
  void aFieldOfATablesRowIsRefused() {
    assertEquals(
        "0A000",
        assertThrows(SqlException.class, () -> tables.execute("select (t).a from t")).state());
  }

  @Test
  void everyTableOfPgCatalogListsItselfAndItsColumns() {
    SystemTables.names()
        .forEach(
            name ->
                assertEquals(
                    "[%s, pg_catalog, %d]"
                        .formatted(name, SystemTables.rowsOf(null, name).columns().size()),
                    run(
                        """
                    select c.oid::regclass::text, nspname, count(*) from pg_class c
                    join pg_namespace n on n.oid = relnamespace join pg_attribute on attrelid = c.oid
                    where c.oid = '%s'::regclass group by 1, 2"""
                            .formatted(name))));
  }

  @Test
  void onlyARelationThatDoesNotExistHasNoSize() {
    assertEquals(
        "[0 bytes, null]",
        run(
            "select pg_size_pretty(pg_relation_size(oid)), pg_relation_size(7) from pg_class where relname = 't'"));
  }

  @Test
  void psql18sSyntaxIsUnderstood() {
    assertEquals(
        "[2, null]",
        run(
            "select array_length(conkey, 1), array_length(conkey, 2) from pg_constraint where not connoinherit"));
    assertEquals(
        "[t]",
        run(
            """
      select relname from pg_class
      where oid in (select pg_partition_ancestors(1) union all values ('t'::regclass))"""));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          0A000; select * from pg_catalog.pg_proc
          0A000; select relfrozenxid from pg_class
          0A000; select pg_get_viewdef(oid) from pg_class
          0A000; select 1 from pg_type where oid = 'int4'::regtype
          0A000; select count(*) from pg_enum where enumtypid = 'rainbow'::regtype
          0A000; select rolname from pg_roles
          0A000; select 1 from pg_class join t on true
          0A000; select 1 from pg_class full join pg_type on true
          0A000; select concat(oid::regclass) from pg_class
          0A000; select 1 from pg_class where relname ~ '(?i)T'
          42P01; select 1 from pg_class where oid = 'nosuch'::regclass
          42P01; select 1 from pg_description where objoid = 'nosuch'::regclass
          54000; select 1 from pg_type a, pg_type b, pg_type c, pg_type d, pg_type e, pg_type f
          54000; select 1 from pg_class, generate_series(1, 9223372036854775807) s
          """)
  void whatCannotBeAnsweredIsRefused(String state, String sql) {
    assertEquals(state, assertThrows(SqlException.class, () -> run(sql)).state());
  }

  @ParameterizedTest
  @ValueSource(strings = {"(", "not ", "1+", "(select ", "case "})
  void depthIsBounded(String opening) {
    String sql = "select " + opening.repeat(5000) + "1 from pg_class";
    assertEquals("54001", assertThrows(SqlException.class, () -> run(sql)).state());
  }

  @Test
  void aPatternThatWouldBacktrackForHoursIsAnswered() {
    assertEquals(
        "[0]",
        run(
            "select count(*) from pg_class where relnamespace = 2200 and relname ~ '"
                + "(a?|b?)".repeat(36)
                + "x'"));
  }

  @Test
  void aMangledQueryGivesRowsOrASqlError() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> vocabulary = List.of(String.join(" ", QUERIES).split("\\s+", -1));
    int answered = 0;
    for (int i = 0; i < 60_000; i++) {
      List<String> words = new ArrayList<>(List.of(QUERIES.get(i % 3).split("\\s+", -1)));
      for (int edits = random.nextInt(1, 3); edits > 0; edits--) {
        int at = random.nextInt(words.size());
        String word = vocabulary.get(random.nextInt(vocabulary.size()));
        switch (random.nextInt(4)) {
          case 0 -> words.remove(at);
          case 1 -> words.add(at, word);
          default -> words.set(at, word);
        }
      }
      String sql = String.join(" ", words);
      try {
        if (SystemQuery.recognize(sql, List.of()) != null && !run(sql).isEmpty()) {
          answered++;
        }
      } catch (SqlException refused) {
        assertNotEquals(SqlState.INTERNAL_ERROR, refused.state());
      } catch (RuntimeException bug) {
        throw new AssertionError(sql, bug);
      }
    }
    assertTrue(answered > 500, "only " + answered + " were answered");
  }

  private String run(String sql) {
    SystemQuery query = SystemQuery.recognize(sql, List.of());
    Object[] arguments =
        query.parameterTypes().stream()
            .map(type -> TextFormat.parse(type, "%", ZoneOffset.UTC))
            .toArray();
    Call call = new Call(query.shape(), Rows.encode(arguments), "UTC", 0);
    return query.execute(call, tables.catalog(), (_, _) -> "tidemark", List.of()).decode().stream()
        .map(List::toString)
        .collect(Collectors.joining());
  }

  @Test
  void anOidKeepsItsNameThroughSubqueriesAndSortsAsANumber() {
    assertEquals(
        "[pg_type, 2 1, 2][t, 2 1, 2]",
        run(
            """
        with named as (select oid::regclass as relation from pg_class where relname in ('t', 'pg_type'))
        select relation, indkey, indkey[0] from named, pg_index order by 1;"""));
  }
}
