package tidemark.postgres.connect;

import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * That of Tidemark's own role. One is used for as long as PostgreSQL takes it, so it may be rotated
 * first in PostgreSQL or first in the node's settings. Thread-safe.
 */
public final class Password {
  /** A wrong password, by PostgreSQL's word or by a service's such as LDAP; and a missing one. */
  private static final Set<String> REFUSED = Set.of("28P01", "28000", "08004");

  /** Null has the driver look in the password file. */
  interface Login<T> {
    T with(@Nullable String password) throws SQLException;
  }

  private volatile @Nullable String accepted;

  /** A standby that lags still wants this one. */
  private volatile @Nullable String former;

  private volatile Supplier<Optional<String>> source;

  Password(@Nullable String first) {
    accepted = first;
    former = first;
    source = () -> Optional.ofNullable(first);
  }

  /** Null if it is in the password file. */
  public @Nullable String text() {
    return accepted;
  }

  /** The source is asked, on any thread, whenever PostgreSQL refuses the password in use. */
  public void renewFrom(Supplier<Optional<String>> newest) {
    source = newest;
  }

  <T> T logIn(Login<T> login) throws SQLException {
    String tried = accepted;
    try {
      return login.with(tried);
    } catch (SQLException e) {
      if (!isRefusal(e)) {
        throw e;
      }
      return logInOtherwise(login, tried, e);
    }
  }

  private <T> T logInOtherwise(Login<T> login, @Nullable String tried, SQLException refusal)
      throws SQLException {
    String newest = source.get().orElse(null);
    Set<@Nullable String> others = new LinkedHashSet<>();
    others.add(newest);
    others.add(former);
    others.remove(tried);
    for (String other : others) {
      try {
        T connection = login.with(other);
        if (Objects.equals(other, newest)) {
          former = tried;
          accepted = newest;
        }
        return connection;
      } catch (SQLException e) {
        if (!isRefusal(e)) {
          throw e;
        }
      }
    }
    throw refusal;
  }

  private static boolean isRefusal(SQLException failure) {
    return REFUSED.contains(String.valueOf(failure.getSQLState()));
  }
}
