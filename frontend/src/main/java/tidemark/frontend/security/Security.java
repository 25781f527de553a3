package tidemark.frontend.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.ongres.scram.common.ScramFunctions;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/**
 * TLS and passwords for a node's client ports. Key exchange and key derivation are slow, so they
 * run on threads of their own and never hold up a read.
 */
public final class Security implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Security.class);
  private static final int MAX_WAITING_CHECKS = 256;
  private static final int MAX_KNOWN_LOGINS = 1000;
  private static final long RELOAD_SECONDS = 2;

  private final SslContext tls;
  private final Users users;

  /** Its queue is bounded by the number of connections, each of which waits for its one task. */
  private final ScheduledExecutorService handshakes =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tls").daemon().factory());

  private final ExecutorService passwordChecks =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_WAITING_CHECKS),
          Thread.ofPlatform().name("passwords").daemon().factory());

  /**
   * Passwords found right, each as a hash keyed by its verifier, so a new verifier matches none.
   */
  private final Cache<String, Boolean> knownLogins =
      Caffeine.newBuilder().maximumSize(MAX_KNOWN_LOGINS).build();

  private boolean usersUnreadable;

  @SuppressWarnings("FutureReturnValueIgnored")
  public Security(SslContext tls, Users users) {
    this.tls = tls;
    this.users = users;
    handshakes.scheduleWithFixedDelay(
        this::reloadUsers, RELOAD_SECONDS, RELOAD_SECONDS, TimeUnit.SECONDS);
  }

  /** Loads a certificate chain and its PKCS #8 key, both PEM, and a users file. */
  public static Security load(Path certificate, Path key, Path usersFile) throws IOException {
    SslContext tls;
    try {
      tls = SslContextBuilder.forServer(certificate.toFile(), key.toFile()).build();
    } catch (IllegalArgumentException unreadable) {
      throw new IOException(unreadable.getMessage(), unreadable);
    }
    return new Security(tls, Users.load(usersFile));
  }

  public Users users() {
    return users;
  }

  public SslHandler newTlsHandler(ByteBufAllocator allocator) {
    return tls.newHandler(allocator, handshakes);
  }

  /**
   * Checks a password that was sent as it is, and gives whether the user may write. Fails with
   * 28P01, or with 53000 if too many checks are waiting.
   */
  public CompletableFuture<Boolean> logIn(String name, String password) {
    Users.User user = users.find(name);
    byte[] typed = password.getBytes(StandardCharsets.UTF_8);
    String login =
        Verifier.base64(
            ScramFunctions.hmac(Verifier.MECHANISM, user.verifier().storedKey(), typed));
    if (knownLogins.getIfPresent(login) != null) {
      return CompletableFuture.completedFuture(user.mayWrite());
    }
    try {
      return CompletableFuture.supplyAsync(
          () -> {
            if (!user.verifier().accepts(password)) {
              throw Users.wrongPassword(name);
            }
            knownLogins.put(login, true);
            return user.mayWrite();
          },
          passwordChecks);
    } catch (RejectedExecutionException full) {
      return CompletableFuture.failedFuture(
          new SqlException(SqlState.OVERLOADED, "too many passwords are waiting to be checked"));
    }
  }

  private void reloadUsers() {
    try {
      if (users.reload()) {
        LOG.info("Read the changed users file");
      }
      usersUnreadable = false;
    } catch (IOException problem) {
      if (!usersUnreadable) {
        LOG.warn("Keeping the users as they were: {}", problem.toString());
      }
      usersUnreadable = true;
    }
  }

  @Override
  public void close() {
    handshakes.shutdownNow();
    passwordChecks.shutdownNow();
  }
}
