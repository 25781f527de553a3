package tidemark.sql;

import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import tidemark.core.SqlException;
import tidemark.core.TextFormat;
import tidemark.core.TimeZones;
import tidemark.sql.plan.Parsed;
import tidemark.sql.planner.MemoryTables;
import tidemark.sql.planner.Statements;
import tidemark.sql.syntax.Statement;

/** A small booking schema, and ways to run statements on it as a simple query would. */
public final class Hotels {
  static final String SEARCH =
      """
      SELECT h.id, h.name, sum(n.price) FROM nights n JOIN hotels h ON n.hotel_id = h.id
      WHERE h.city = $1 AND n.night >= $2 AND n.night < $3 AND n.rooms > 0
      GROUP BY h.id HAVING count(*) = $4 ORDER BY 3, h.id LIMIT 20""";

  public final MemoryTables tables = new MemoryTables();
  public String timeZone = "UTC";

  /** Hotel 5 has no nights, and hotel 4 no stars. */
  public Hotels() {
    run(
        """
        CREATE TABLE hotels (id int PRIMARY KEY, city int NOT NULL, name text, stars smallint);
        CREATE INDEX ON hotels (city);
        CREATE TABLE nights (
          hotel_id int, night date, price numeric(8, 2) NOT NULL, rooms int CHECK (rooms >= 0),
          PRIMARY KEY (hotel_id, night));
        INSERT INTO hotels VALUES
          (1, 10, 'Alder', 3), (2, 10, 'Birch', 5), (3, 20, 'Cedar', 3), (4, 20, 'Almond', NULL),
          (5, 30, 'Elm', 1);
        INSERT INTO nights SELECT h, date '2027-01-01' + d, 100 - 10 * h + d, d
          FROM generate_series(1, 4) h, generate_series(0, 3) d""");
  }

  /** The last statement's rows as text: commas between values, and semicolons between rows. */
  public String run(String text) {
    String result = "";
    for (Parsed parsed : Statements.simple(text)) {
      Call call = call(parsed);
      List<ResultColumn> columns = tables.plan(call.shape()).columns();
      result =
          tables.execute(call).decode().stream()
              .map(row -> format(row, columns))
              .collect(Collectors.joining(";"));
    }
    return result;
  }

  /** What {@link #run} gives, or the SQLSTATE of its error. */
  public String outcome(String text) {
    try {
      return run(text);
    } catch (SqlException e) {
      return e.state();
    }
  }

  public Call call(String text) {
    return call(Statements.simple(text).getFirst());
  }

  private Call call(Parsed parsed) {
    Shape shape = ((Statement.Plannable) parsed.statement()).shape();
    byte[] arguments = parsed.arguments(tables.plan(shape), TimeZones.parse(timeZone));
    return new Call(shape, arguments, timeZone, 1_800_000_000_000_000L);
  }

  private static String format(List<Object> row, List<ResultColumn> columns) {
    List<String> values = new ArrayList<>();
    for (int i = 0; i < row.size(); i++) {
      Object value = row.get(i);
      values.add(
          value == null ? "~" : TextFormat.format(columns.get(i).type(), value, ZoneOffset.UTC));
    }
    return String.join(",", values);
  }
}
