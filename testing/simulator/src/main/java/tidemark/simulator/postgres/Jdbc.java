package tidemark.simulator.postgres;

import java.lang.reflect.Method;
import java.sql.Array;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;
import tidemark.simulator.machine.Proxies;
import tidemark.simulator.machine.Strands;
import tidemark.testkit.SimNode;

/** As much of JDBC as the shipped code uses, over one {@link OwnConnection}. */
public final class Jdbc {
  private static final int MAJOR_VERSION = 18;
  private static final Pattern PORT = Pattern.compile(":(\\d+)/");

  private Jdbc() {}

  /** Blocks the calling thread of the machine, as each statement does. */
  public static Connection connect(
      Postgres postgres, SimNode client, Strands machine, String url, Properties properties)
      throws SQLException {
    int port = Integer.parseInt(PORT.matcher(url).results().findFirst().orElseThrow().group(1));
    OwnConnection own =
        OwnConnection.open(
            postgres, port, client, machine, properties.containsKey("targetServerType"));
    return Proxies.of(
        Connection.class,
        (method, arguments) ->
            switch (method.getName()) {
              case "prepareStatement" -> statement(own, (String) arguments[0]);
              case "createStatement" -> statement(own, "");
              case "unwrap" -> arguments[0] == OwnConnection.class ? own : copying(own);
              case "getMetaData" -> Proxies.of(DatabaseMetaData.class, (_, _) -> MAJOR_VERSION);
              case "setNetworkTimeout" -> null;
              case "abort", "close" -> {
                own.close();
                yield null;
              }
              default -> throw unknown(method);
            });
  }

  private static PreparedStatement statement(OwnConnection own, String prepared) {
    List<Object> values = new ArrayList<>();
    ArrayDeque<List<List<@Nullable Object>>> results = new ArrayDeque<>();
    return Proxies.of(
        PreparedStatement.class,
        (method, arguments) ->
            switch (method.getName()) {
              case "setObject" -> values.add(arguments[1]);
              case "executeQuery" -> resultSet(own.run(prepared, values).getFirst());
              case "execute" ->
                  results.addAll(
                      own.run(arguments.length == 0 ? prepared : (String) arguments[0], values));
              case "getResultSet" -> resultSet(results.getFirst());
              case "getMoreResults" -> results.poll() != null;
              case "setEscapeProcessing", "close" -> null;
              default -> throw unknown(method);
            });
  }

  private static ResultSet resultSet(List<List<@Nullable Object>> rows) {
    int[] current = {-1};
    return Proxies.of(
        ResultSet.class,
        (method, arguments) ->
            switch (method.getName()) {
              case "next" -> ++current[0] < rows.size();
              case "close" -> null;
              default -> convert(cell(rows.get(current[0]), (Integer) arguments[0]), method);
            });
  }

  /** The columns at the end that the model leaves out are null. */
  private static @Nullable Object cell(List<@Nullable Object> row, int column) {
    return column > row.size() ? null : row.get(column - 1);
  }

  private static @Nullable Object convert(@Nullable Object value, Method getter) {
    return switch (getter.getName()) {
      case "getString" -> value == null ? null : value.toString();
      case "getLong" -> value == null ? 0 : ((Number) value).longValue();
      case "getInt" -> value == null ? 0 : ((Number) value).intValue();
      case "getBoolean" -> Objects.requireNonNullElse(value, false);
      case "getBytes" -> value;
      case "getArray" -> value == null ? null : Proxies.of(Array.class, (_, _) -> value);
      default -> throw unknown(getter);
    };
  }

  private static PGConnection copying(OwnConnection own) {
    return Proxies.of(
        PGConnection.class,
        (method, _) -> method.getName().equals("getCopyAPI") ? new Copying(own) : null);
  }

  private static AssertionError unknown(Method method) {
    return new AssertionError("the model of PostgreSQL does not have " + method);
  }

  private static final class Copying extends CopyManager {
    private final OwnConnection own;

    Copying(OwnConnection own) throws SQLException {
      super(Proxies.of(BaseConnection.class, (_, _) -> null));
      this.own = own;
    }

    @Override
    public CopyOut copyOut(String sql) throws SQLException {
      Iterator<List<@Nullable Object>> messages = own.run(sql, List.of()).getFirst().iterator();
      return Proxies.of(
          CopyOut.class, (_, _) -> messages.hasNext() ? messages.next().getFirst() : null);
    }
  }
}
