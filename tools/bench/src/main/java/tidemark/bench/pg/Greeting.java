package tidemark.bench.pg;

import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.StringPreparation;
import com.ongres.scram.common.exception.ScramException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one connection through TLS and its password. Key exchange and key derivation run on other
 * threads, so that they add nothing to the latencies of the connections that share its loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures arrive at exceptionCaught.
final class Greeting {
  private static final int OK = 0;
  private static final int CLEAR_PASSWORD = 3;
  private static final int SASL = 10;
  private static final int SASL_CONTINUE = 11;
  private static final int SASL_FINAL = 12;
  private static final String MECHANISM = "SCRAM-SHA-256";

  private final Login login;
  private final ChannelHandlerContext context;
  private @Nullable ScramClient scram;
  private boolean awaitsTlsAnswer;

  Greeting(Login login, ChannelHandlerContext context) {
    this.login = login;
    this.context = context;
    awaitsTlsAnswer = login.tls() != null;
    send(awaitsTlsAnswer ? Messages::askForTls : out -> Messages.startup(out, login));
  }

  /** That answer is one byte, and no message. */
  boolean awaitsTlsAnswer() {
    return awaitsTlsAnswer;
  }

  void onTlsAnswer(byte answer) throws IOException {
    if (answer != 'S') {
      throw new IOException("the server offers no TLS");
    }
    awaitsTlsAnswer = false;
    var server = (InetSocketAddress) context.channel().remoteAddress();
    context
        .pipeline()
        .addFirst(
            Objects.requireNonNull(login.tls())
                .context()
                .newHandler(
                    context.alloc(),
                    server.getHostString(),
                    server.getPort(),
                    ForkJoinPool.commonPool()));
    send(out -> Messages.startup(out, login));
  }

  void onAuthentication(int kind, String text) throws IOException, ScramException {
    if (kind != OK && login.password().isEmpty()) {
      throw new IOException("the server asks for a password; give it in PGPASSWORD");
    }
    switch (kind) {
      case OK -> {}
      case CLEAR_PASSWORD -> send(out -> Messages.password(out, login.password() + '\0'));
      case SASL -> startScram();
      case SASL_CONTINUE -> prove(text);
      case SASL_FINAL -> Objects.requireNonNull(scram).serverFinalMessage(text);
      default -> throw new IOException("the server asks for a kind of password that bench lacks");
    }
  }

  private void startScram() {
    scram =
        ScramClient.builder()
            .advertisedMechanisms(List.of(MECHANISM))
            .username("*")
            .password(login.password().toCharArray())
            .stringPreparation(StringPreparation.POSTGRESQL_PREPARATION)
            .build();
    byte[] first = scram.clientFirstMessage().toString().getBytes(StandardCharsets.UTF_8);
    send(out -> Messages.startSasl(out, MECHANISM, first));
  }

  private void prove(String challenge) throws ScramException {
    ScramClient exchange = Objects.requireNonNull(scram);
    exchange.serverFirstMessage(challenge);
    ForkJoinPool.commonPool()
        .execute(
            () -> send(out -> Messages.password(out, exchange.clientFinalMessage().toString())));
  }

  private void send(Consumer<ByteBuf> message) {
    ByteBuf out = Unpooled.buffer();
    message.accept(out);
    context.writeAndFlush(out, context.voidPromise());
  }
}
