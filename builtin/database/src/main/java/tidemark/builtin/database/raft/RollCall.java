package tidemark.builtin.database.raft;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.database.recovery.Question;
import tidemark.builtin.database.recovery.Question.Answer;
import tidemark.builtin.database.recovery.Recovery;
import tidemark.core.Release;

/** Asks another replica for its {@code Standing}, on its Raft port. */
final class RollCall implements Recovery.Answerer, AutoCloseable {
  /** A replica of another release finds no such service, and so takes no part beside this one. */
  private static final String SERVICE = "tidemark.Replica" + Release.PROTOCOL_VERSION;

  private static final long TIMEOUT_MILLIS = 2_000;
  private static final long BRIEF_TIMEOUT_MILLIS = 500;

  private static final MethodDescriptor<Question, Answer> METHOD =
      MethodDescriptor.newBuilder(
              marshaller(Question::encode, Question::decode),
              marshaller(Answer::encode, Answer::decode))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE, "standing"))
          .build();

  private final StoreSettings settings;
  private final @Nullable SslContext tls;
  private final Map<String, ManagedChannel> channels = new HashMap<>();
  private boolean isClosed;

  RollCall(StoreSettings settings, @Nullable GrpcTlsConfig tls) {
    this.settings = settings;
    this.tls = tls == null ? null : GrpcUtil.buildSslContextForClient(tls);
  }

  /** The answering side. */
  static ServerServiceDefinition service(String self, Recovery.Answerer answerer) {
    return ServerServiceDefinition.builder(SERVICE)
        .addMethod(
            METHOD,
            ServerCalls.asyncUnaryCall(
                (question, reply) -> {
                  if (!question.to().equals(self)) {
                    reply.onError(Status.NOT_FOUND.asException());
                    return;
                  }
                  try {
                    reply.onNext(answerer.ask(question));
                    reply.onCompleted();
                  } catch (IOException e) {
                    reply.onError(Status.UNAVAILABLE.asException());
                  }
                }))
        .build();
  }

  @Override
  public Answer ask(Question question) throws IOException {
    String name = question.to();
    boolean isBrief = question.isLeaving() || question.purpose() == Question.Purpose.SIGHTING;
    long timeout = isBrief ? BRIEF_TIMEOUT_MILLIS : TIMEOUT_MILLIS;
    ManagedChannel channel = channelTo(name);
    try {
      return ClientCalls.blockingUnaryCall(
          channel,
          METHOD,
          CallOptions.DEFAULT.withDeadlineAfter(timeout, TimeUnit.MILLISECONDS),
          question);
    } catch (StatusRuntimeException e) {
      // A channel that has failed waits ever longer before it dials again.
      discard(name, channel);
      String address = settings.addressOf(name);
      throw new IOException(
          switch (e.getStatus().getCode()) {
            case UNIMPLEMENTED -> "another release of Tidemark runs at " + address;
            case NOT_FOUND -> "another replica runs at " + address;
            default -> "down, out of reach or refusing this certificate at " + address;
          },
          e);
    }
  }

  private synchronized ManagedChannel channelTo(String name) throws IOException {
    if (isClosed) {
      throw new IOException("this replica is stopping");
    }
    return channels.computeIfAbsent(name, this::dial);
  }

  private ManagedChannel dial(String name) {
    NettyChannelBuilder builder =
        NettyChannelBuilder.forTarget(settings.addressOf(name)).proxyDetector(_ -> null);
    return (tls == null ? builder.usePlaintext() : builder.sslContext(tls)).build();
  }

  private synchronized void discard(String name, ManagedChannel channel) {
    channels.remove(name, channel);
    channel.shutdownNow();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    channels.values().forEach(ManagedChannel::shutdownNow);
  }

  private static <T> MethodDescriptor.Marshaller<T> marshaller(
      Function<T, byte[]> encode, Function<byte[], T> decode) {
    return new MethodDescriptor.Marshaller<>() {
      @Override
      public InputStream stream(T value) {
        return new ByteArrayInputStream(encode.apply(value));
      }

      @Override
      public T parse(InputStream in) {
        try {
          return decode.apply(in.readAllBytes());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }
}
