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
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/**
 * TLS and passwords for a node's client ports. Key exchange and key derivation are slow, so they
 * run on threads of their own and never hold up a read.
 */
public final class Security implements AutoCloseable {
  private static final int MAX_WAITING_CHECKS = 256;
  private static final int MAX_KNOWN_LOGINS = 1000;
  private static final long POLL_MILLIS = 500;

  private volatile SslContext tls;
  private final Users users;

  /** Its queue is bounded by the number of connections, each of which waits for its one task. */
  private final ExecutorService handshakes =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("tls").daemon().factory());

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

  /** Apart from the handshakes, so that no flood of them delays a user's removal. */
  private final ScheduledExecutorService polls =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("users").daemon().factory());

  /** Follows the users file from now on. */
  public Security(PrivateKey key, X509Certificate[] chain, Path usersFile) throws IOException {
    tls = SslContextBuilder.forServer(key, chain).build();
    users = new Users(usersFile);
    var _ =
        polls.scheduleWithFixedDelay(users::poll, POLL_MILLIS, POLL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Takes effect at the next handshake; open connections stay. */
  public void replaceCertificate(PrivateKey key, X509Certificate[] chain) throws IOException {
    tls = SslContextBuilder.forServer(key, chain).build();
  }

  public Users users() {
    return users;
  }

  public SslHandler newTlsHandler(ByteBufAllocator allocator) {
    return tls.newHandler(allocator, handshakes);
  }

  /**
   * Checks a password that was sent as it is, and gives the login. Fails with 28P01, or with 53000
   * if too many checks are waiting.
   */
  public CompletableFuture<Login> logIn(String name, String password) {
    Login found = users.find(name);
    UsersFile.User user = found.user;
    byte[] typed = password.getBytes(StandardCharsets.UTF_8);
    String login =
        Verifier.base64(
            ScramFunctions.hmac(Verifier.MECHANISM, user.verifier().storedKey(), typed));
    if (knownLogins.getIfPresent(login) != null) {
      return CompletableFuture.completedFuture(found);
    }
    try {
      return CompletableFuture.supplyAsync(
          () -> {
            if (!user.verifier().accepts(password)) {
              throw Users.wrongPassword(name);
            }
            knownLogins.put(login, true);
            return found;
          },
          passwordChecks);
    } catch (RejectedExecutionException full) {
      return CompletableFuture.failedFuture(
          new SqlException(SqlState.OVERLOADED, "too many passwords are waiting to be checked"));
    }
  }

  @Override
  public void close() {
    polls.shutdownNow();
    handshakes.shutdownNow();
    passwordChecks.shutdownNow();
  }
}
