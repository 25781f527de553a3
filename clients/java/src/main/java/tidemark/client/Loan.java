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
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * One user's use of a pooled connection. Statements, results and metadata are wrapped too, so that
 * every way back to the connection leads here. The token is read after each call that may have
 * raised it, and never once the pool has the connection back.
 */
@SuppressWarnings("ReferenceEquality") // Wrappers and what they wrap are told apart by identity.
final class Loan {
  static final String TOKEN = "tidemark.token";

  /** What can lead back to the connection, with each type before those that it extends. */
  private static final List<Class<?>> WRAPPED =
      List.of(
          CallableStatement.class,
          PreparedStatement.class,
          Statement.class,
          ResultSet.class,
          DatabaseMetaData.class);

  private final Connection pooled;
  private final PGConnection driver;
  private final UserToken token;
  private final Connection lent;
  private final AtomicBoolean returned = new AtomicBoolean();

  Loan(Connection pooled, PGConnection driver, UserToken token) {
    this.pooled = pooled;
    this.driver = driver;
    this.token = token;
    lent = (Connection) new Handle(pooled, Connection.class, null).proxy;
  }

  Connection connection() {
    return lent;
  }

  private void giveBack() throws SQLException {
    if (returned.compareAndSet(false, true)) {
      try (pooled) {
        noteToken();
      }
    }
  }

  /** A connection that the pool has evicted still has its last token. */
  private void noteToken() {
    token.raise(Long.parseLong(Objects.requireNonNull(driver.getParameterStatus(TOKEN))));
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
      }
      return wrap(call(method, arguments));
    }

    private @Nullable Object call(Method method, Object[] arguments) throws Throwable {
      try {
        return method.invoke(target, arguments);
      } catch (InvocationTargetException e) {
        throw Objects.requireNonNull(e.getCause());
      } finally {
        if (mayRaiseToken(method.getName()) && !returned.get()) {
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
