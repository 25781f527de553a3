package tidemark.pgclient.passwords;

import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.exception.ScramException;
import com.ongres.scram.common.util.TlsServerEndpoint;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;

/** The client's side of PostgreSQL's password exchanges: in clear, MD5 and SCRAM (RFC 5802). */
public final class Authentication {
  public static final int OK = 0;

  private static final int CLEAR = 3;
  private static final int MD5 = 5;
  private static final int SASL = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;
  private static final int MAX_ITERATIONS = 10_000_000;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final PostgresLogin login;
  private final @Nullable X509Certificate certificate;
  private final String channelBinding;
  private final String nonce = ScramFunctions.nonce(24, RANDOM);
  private List<String> mechanisms = List.of();
  private boolean isBound;
  private boolean wasAsked;
  private boolean wasInClear;

  /** Set once the server has taken the password, or done without. */
  public boolean hasPassed;

  /** Set if the server has failed the login after its key, when only login triggers are left. */
  public boolean hasMetTrigger;

  /** Set if that is what has then kept the login out. */
  public @Nullable ConnectionLimit limitMet;

  /** Set until the server has proved that it knows the password too. */
  private @Nullable ScramClient scram;

  /**
   * @param certificate the server's, if the connection has TLS
   * @param channelBinding as libpq's parameter
   */
  public Authentication(
      PostgresLogin login, @Nullable X509Certificate certificate, String channelBinding) {
    this.login = login;
    this.certificate = channelBinding.equals("disable") ? null : certificate;
    this.channelBinding = channelBinding;
  }

  public boolean wasAskedForPassword() {
    return wasAsked;
  }

  /** The failure of a login with no password, if PostgreSQL asks for SCRAM. */
  private static SqlException scramWanted() {
    return new SqlException(Note.PasswordWanted.error().state(), "no password was given for SCRAM");
  }

  public static boolean wantsScram(SqlException failure) {
    return failure.getMessage().equals(scramWanted().getMessage());
  }

  public boolean usedScram() {
    return !mechanisms.isEmpty();
  }

  /** If so, PostgreSQL may have had another service check it, as with LDAP. */
  public boolean sentPasswordInClear() {
    return wasInClear;
  }

  /**
   * Whether this failure is another service's refusal of the password. PostgreSQL's own is 28P01,
   * and its {@code pg_hba.conf} refuses before it asks for one.
   */
  public boolean hasExpired(SqlException failure) {
    return wasInClear && !hasPassed && failure.is("28000");
  }

  /** The answer to an authentication request, if it needs one. Takes milliseconds. */
  public @Nullable FramedMessage answer(FramedMessage request) {
    try {
      return answerOrThrow(request);
    } catch (ScramException | GeneralSecurityException | IllegalArgumentException e) {
      throw failure("failed in the password exchange: " + e.getMessage());
    }
  }

  private @Nullable FramedMessage answerOrThrow(FramedMessage request)
      throws ScramException, GeneralSecurityException {
    ByteBuffer body = request.body();
    int kind = body.getInt();
    if (kind == CLEAR || kind == MD5 || kind == SASL) {
      wasAsked = true;
      wasInClear |= kind == CLEAR;
      if (login.password().isEmpty() || (kind != SASL && login.keys() != null)) {
        throw kind == SASL ? scramWanted() : Note.PasswordWanted.error();
      }
    }
    FramedMessage answer =
        switch (kind) {
          case OK -> {
            require(scram == null, "did not prove that it knows the password");
            yield null;
          }
          case CLEAR -> password(FramedMessage.fromText(login.password()));
          case MD5 -> password("md5" + md5(md5(FramedMessage.fromText(secret())) + rest(body)));
          case SASL -> startScram(List.of(rest(body).split("\0")));
          case SASL_CONTINUE -> prove(rest(body));
          case SASL_FINAL -> {
            if (scram == null) {
              throw failure("ended an exchange that had not begun");
            }
            scram.serverFinalMessage(rest(body));
            scram = null;
            yield null;
          }
          default -> throw failure("asks for a kind of authentication that is not a password");
        };
    require(isBound || !channelBinding.equals("require"), "offers no channel binding");
    return answer;
  }

  private String secret() {
    return login.password() + login.user();
  }

  private FramedMessage startScram(List<String> offered) throws GeneralSecurityException {
    mechanisms = offered;
    ScramClient client = newClient(new byte[1], 1);
    scram = client;
    isBound = client.getScramMechanism().isPlus();
    byte[] first = bytes(client.clientFirstMessage().toString());
    return FramedMessage.of(
        'p',
        out ->
            FramedMessage.put(out, client.getScramMechanism().getName())
                .bigEndian(first.length, Integer.BYTES)
                .raw(first));
  }

  /** The library takes a password that we have salted only at the start, so it starts again. */
  private FramedMessage prove(String challenge) throws ScramException, GeneralSecurityException {
    ServerFirstMessage parts = ServerFirstMessage.parseFrom(challenge, nonce);
    require(parts.getIterationCount() <= MAX_ITERATIONS, "asks for too many iterations");
    byte[] salt = Base64.getDecoder().decode(parts.getSalt());
    ScramClient client = newClient(salt, parts.getIterationCount());
    scram = client;
    client.clientFirstMessage();
    client.serverFirstMessage(challenge);
    return FramedMessage.of('p', out -> out.raw(bytes(client.clientFinalMessage().toString())));
  }

  private ScramClient newClient(byte[] salt, int iterations) throws GeneralSecurityException {
    ScramClient.PasswordBuildStage named =
        ScramClient.builder().advertisedMechanisms(mechanisms).username("*");
    PostgresLogin.Keys keys = login.keys();
    ScramClient.FinalBuildStage client =
        keys != null
            ? named.clientAndServerKey(keys.client(), keys.server())
            : named.saltedPassword(PasswordHash.of(login.password(), salt, iterations));
    client.nonceSupplier(() -> nonce);
    if (certificate != null) {
      client.channelBinding(
          TlsServerEndpoint.TLS_SERVER_END_POINT,
          TlsServerEndpoint.getChannelBindingHash(certificate));
    }
    return client.build();
  }

  private static String md5(String string) throws GeneralSecurityException {
    return HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(bytes(string)));
  }

  private static FramedMessage password(String string) {
    return FramedMessage.of('p', out -> FramedMessage.put(out, string));
  }

  private static String rest(ByteBuffer body) {
    return StandardCharsets.ISO_8859_1.decode(body).toString();
  }

  private static byte[] bytes(String string) {
    return string.getBytes(StandardCharsets.ISO_8859_1);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw failure(otherwise);
    }
  }

  private static SqlException failure(String problem) {
    return new SqlException("08004", "PostgreSQL " + problem);
  }
}
