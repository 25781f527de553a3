package tidemark.frontend.security;

import com.ongres.scram.common.ScramFunctions;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.SqlException;
import tidemark.frontend.security.UsersFile.User;

/**
 * Who may connect, and who may stay connected. A login lasts while the user's line in the file
 * stays the same. While the file cannot be read there are no users, since it may have been changed
 * to remove any of them. Safe for any thread.
 */
public final class Users {
  private static final Logger LOG = LoggerFactory.getLogger(Users.class);
  private static final SecureRandom RANDOM = new SecureRandom();

  /**
   * @param login null for one of PostgreSQL's roles
   */
  private record Admitted(@Nullable Login login, Consumer<SqlException> evict) {}

  private final Path file;
  private final byte[] decoyKey = randomBytes(Verifier.KEY_BYTES);
  private final Map<Channel, Admitted> connections = new ConcurrentHashMap<>();

  /** Null while the file cannot be read. */
  private volatile @Nullable UsersFile current;

  // What reading the file gave: its users, or else the problem.
  private String inForce;
  private String lastRead;

  Users(Path file) throws IOException {
    this.file = file;
    UsersFile first = UsersFile.read(file);
    current = first;
    inForce = first.text();
    lastRead = inForce;
  }

  /**
   * Reads the file again. A change counts once two reads in a row agree, so that a file which is
   * being copied into place cuts nobody off.
   */
  synchronized void poll() {
    UsersFile latest = null;
    String read;
    try {
      latest = UsersFile.read(file);
      read = latest.text();
    } catch (IOException problem) {
      read = problem.toString();
    }
    boolean isSettled = read.equals(lastRead);
    lastRead = read;
    if (!isSettled || read.equals(inForce)) {
      return;
    }
    inForce = read;
    current = latest;
    if (latest == null) {
      LOG.error("Refusing every user until {} can be read: {}", file, read);
    } else {
      LOG.info("Read the changed users file");
    }
    connections.keySet().forEach(channel -> channel.eventLoop().execute(() -> review(channel)));
  }

  public boolean isReadable() {
    return current != null;
  }

  /**
   * Has a connection evicted, on its event loop, when this login ends. Throws if it has ended
   * already. Call it on that loop; a later call for the same channel takes its place.
   *
   * @param login null for one of PostgreSQL's roles, which lasts while the file can be read
   */
  public void admit(@Nullable Login login, Channel channel, Consumer<SqlException> evict) {
    // Listed before it is checked, so that no change falls between the two.
    if (connections.put(channel, new Admitted(login, evict)) == null) {
      channel.closeFuture().addListener(_ -> connections.remove(channel));
    }
    SqlException reason = whyEnded(login);
    if (reason != null) {
      throw reason;
    }
  }

  private void review(Channel channel) {
    Admitted admitted = connections.get(channel);
    SqlException reason = admitted == null ? null : whyEnded(admitted.login);
    if (admitted != null && reason != null) {
      admitted.evict.accept(reason);
    }
  }

  private @Nullable SqlException whyEnded(@Nullable Login login) {
    UsersFile users = current;
    if (users == null) {
      return unreadable();
    }
    if (login == null) {
      return null;
    }
    User now = users.get(login.name);
    return now != null && now.format().equals(login.user.format())
        ? null
        : new SqlException(
            "28000",
            "user \"%s\" was removed, or has a new password or new rights".formatted(login.name));
  }

  public ScramExchange newExchange(String name) {
    return new ScramExchange(find(name), Verifier.base64(randomBytes(18)));
  }

  public static SqlException wrongPassword(String name) {
    return new SqlException("28P01", "password authentication failed for user \"" + name + "\"");
  }

  private static SqlException unreadable() {
    return new SqlException("57P03", "the node cannot read its users file: its log says why");
  }

  /** An unknown name gets a decoy that no password fits, so that it fails like a known one. */
  Login find(String name) {
    UsersFile users = current;
    if (users == null) {
      throw unreadable();
    }
    User user = users.get(name);
    if (user != null) {
      return new Login(name, user);
    }
    byte[] hash =
        ScramFunctions.hmac(Verifier.MECHANISM, decoyKey, name.getBytes(StandardCharsets.UTF_8));
    byte[] salt = Arrays.copyOf(hash, Verifier.SALT_BYTES);
    return new Login(
        name, new User(false, new Verifier(Verifier.ITERATIONS, salt, decoyKey, decoyKey)));
  }

  static byte[] randomBytes(int count) {
    byte[] bytes = new byte[count];
    RANDOM.nextBytes(bytes);
    return bytes;
  }
}
