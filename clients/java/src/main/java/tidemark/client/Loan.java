package tidemark.client;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Wrapper;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;

/**
 * One user's use of a pooled connection. Statements, results and metadata are wrapped too, so that
 * every way back to the connection leads here. The token is read after each call that may have
 * raised it, and never once the pool has the connection back.
 */
@SuppressWarnings("ReferenceEquality") // Wrappers and what they wrap are told apart by identity.
final class Loan {
  private static final String TOKEN = "tidemark.token";

  /** What can lead back to the connection, with each type before those that it extends. */
  private static final List<Class<?>> WRAPPED =
      List.of(
          CallableStatement.class,
          PreparedStatement.class,
          Statement.class,
          ResultSet.class,
          DatabaseMetaData.class);

  private final Connection pooled;
  private final BaseConnection driver;
  private final UserToken token;
  private final Connection lent;
  private boolean isReturned;

  /** The connection's token when it was last handed one, or looked at. */
  private long noted;

  /** What it was handed at first, outside any transaction, and so what its token comes to cover. */
  private final UserToken.Demand handed;

  private volatile long handedRefreshes;

  private Loan(Connection pooled, UserToken token) throws SQLException {
    this.pooled = pooled;
    driver = pooled.unwrap(BaseConnection.class);
    this.token = token;
    handed = token.demand();
    handedRefreshes = handed.refreshes();
    lent = (Connection) new Handle(pooled, Connection.class, null).proxy;
  }

  /** Replaces the last borrower's token, and gives what the user is to hold. */
  static Connection begin(Connection pooled, UserToken token) throws SQLException {
    Loan loan = new Loan(pooled, token);
    boolean isDirect = loan.driver.getParameterStatus(TOKEN) == null;
    // The borrower must get no open transaction, or it could not choose read-only or isolation.
    boolean autoCommit = pooled.getAutoCommit();
    pooled.setAutoCommit(true);
    try {
      if (isDirect) {
        requireStandIn(pooled);
        return pooled;
      }
      loan.handOver(loan.handed.positions(), loan.handed.timestamp());
    } finally {
      if (!loan.driver.isClosed()) {
        pooled.setAutoCommit(autoCommit);
      }
    }
    // In front of PostgreSQL, positions raise the token at once, and perhaps to the label of the
    // next read. The built-in database raises it only at that read.
    long seen = loan.takeAsNoted();
    token.raise(seen, seen > loan.handed.timestamp() ? loan.handed : null);
    token.add(loan);
    return loan.lent;
  }

  /** An operator who lets applications bypass Tidemark has given PostgreSQL this function. */
  private static void requireStandIn(Connection direct) throws SQLException {
    try (Statement statement = direct.createStatement()) {
      statement.execute("SELECT tidemark.use_token('')");
    } catch (SQLException e) {
      throw new SQLException("the server is not Tidemark: it reports no " + TOKEN, "08004", e);
    }
  }

  private void handOver(List<String> positions, long wanted) throws SQLException {
    // A pooler carries the token only once a hand-over has put it behind the application's name.
    String name = driver.getParameterStatus("application_name");
    if (held() == wanted && positions.isEmpty() && name != null && name.contains(" tidemark:")) {
      return;
    }
    String raises = ", set_config('tidemark.token', ?, false)".repeat(positions.size());
    try (PreparedStatement statement =
        pooled.prepareStatement("SELECT tidemark.use_token(?)" + raises)) {
      statement.setString(1, Long.toString(wanted));
      for (int i = 0; i < positions.size(); i++) {
        statement.setString(i + 2, positions.get(i));
      }
      statement.execute();
    }
  }

  private synchronized long takeAsNoted() {
    noted = held();
    return noted;
  }

  /** Hands on what the user has seen on other connections, or has asked for since. */
  private void catchUp() throws SQLException {
    UserToken.Demand demand = token.demand();
    if (!isOut()) {
      return;
    }
    List<String> missing = new ArrayList<>();
    if (demand.timestamp() > held()) {
      missing.add(Long.toString(demand.timestamp()));
    }
    if (demand.refreshes() > handedRefreshes) {
      missing.addAll(demand.positions());
    }
    if (!missing.isEmpty() && takesNewSnapshots()) {
      try (Statement statement = pooled.createStatement()) {
        for (String each : missing) {
          // Unlike a query, this leaves a new transaction free to choose its isolation.
          statement.execute("SET " + TOKEN + " = '" + each + "'");
        }
      }
      handedRefreshes = demand.refreshes();
      token.raise(takeAsNoted(), null);
    }
  }

  /** A newer token would fail a transaction that has one snapshot for all its reads. */
  private boolean takesNewSnapshots() throws SQLException {
    return switch (driver.getTransactionState()) {
      case IDLE -> true;
      case OPEN -> driver.getTransactionIsolation() <= Connection.TRANSACTION_READ_COMMITTED;
      case FAILED -> false;
    };
  }

  private void giveBack() throws SQLException {
    noteToken();
    if (end()) {
      token.remove(this);
      pooled.close();
    }
  }

  private synchronized boolean end() {
    boolean wasOut = isOut();
    isReturned = true;
    return wasOut;
  }

  private synchronized boolean isOut() {
    return !isReturned;
  }

  void noteToken() {
    long seen = takeRise();
    if (seen != 0) {
      token.raise(seen, handed);
    }
  }

  /** The connection's token if that has changed, or else 0. */
  private synchronized long takeRise() {
    return isReturned || held() == noted ? 0 : takeAsNoted();
  }

  /** A connection that the pool has evicted still has its last token. */
  private long held() {
    return Long.parseLong(Objects.requireNonNull(driver.getParameterStatus(TOKEN)));
  }

  /** Turning auto-commit on commits too. A failed commit raises the token past its conflict. */
  private static boolean mayRaiseToken(String method) {
    return method.startsWith("execute")
        || method.endsWith("Row")
        || method.equals("commit")
        || method.equals("rollback")
        || method.equals("setAutoCommit")
        || method.equals("abort");
  }

  private final class Handle implements InvocationHandler {
    private final Object target;
    private final @Nullable Handle maker;
    private final Object proxy;

    Handle(Object target, Class<?> type, @Nullable Handle maker) {
      this.target = target;
      this.maker = maker;
      proxy = Proxy.newProxyInstance(Loan.class.getClassLoader(), new Class<?>[] {type}, this);
    }

    @Override
    public @Nullable Object invoke(Object self, Method method, Object[] arguments)
        throws Throwable {
      String name = method.getName();
      if (name.equals("equals")) {
        return self == arguments[0];
      } else if (name.equals("close") && target == pooled) {
        giveBack();
        return null;
      } else if (name.equals("unwrap")) {
        return ((Class<?>) arguments[0]).isInstance(self) ? self : call(method, arguments);
      } else if (name.startsWith("execute")) {
        catchUp();
      }
      return wrap(call(method, arguments));
    }

    private @Nullable Object call(Method method, Object[] arguments) throws Throwable {
      try {
        return method.invoke(target, arguments);
      } catch (InvocationTargetException e) {
        throw Objects.requireNonNull(e.getCause());
      } finally {
        if (mayRaiseToken(method.getName())) {
          noteToken();
        }
      }
    }

    private @Nullable Object wrap(@Nullable Object result) {
      if (!(result instanceof Wrapper)) {
        return result;
      } else if (result instanceof Connection) {
        return lent;
      } else if (maker != null && result == maker.target) {
        return maker.proxy;
      }
      for (Class<?> type : WRAPPED) {
        if (type.isInstance(result)) {
          return new Handle(result, type, this).proxy;
        }
      }
      return result;
    }
  }
}
