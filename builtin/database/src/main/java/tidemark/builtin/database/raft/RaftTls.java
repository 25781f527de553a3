package tidemark.builtin.database.raft;

import java.net.Socket;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509ExtendedTrustManager;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.Descriptors.FieldDescriptor;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import tidemark.builtin.database.recovery.Question;

/**
 * Keeps Raft among the replicas. A caller must hold a replica's certificate and send under that
 * name alone, and whoever answers must be the replica that is listed at the dialled address.
 */
final class RaftTls extends X509ExtendedTrustManager implements ServerInterceptor {
  private static final String SESSION_KEY = "tidemark.replica";

  private final StoreSettings.Tls tls;
  private final List<StoreSettings.Member> members;

  RaftTls(StoreSettings.Tls tls, List<StoreSettings.Member> members) {
    this.tls = tls;
    this.members = members;
  }

  GrpcTlsConfig config() {
    return new GrpcTlsConfig(tls.keys(), this, true);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    tls.replicas().nameOf(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    String name = tls.replicas().nameOf(chain);
    // gRPC leaves the port in the host if a URI could not have that host, as with an underscore.
    String dialled =
        engine.getPeerHost() + (engine.getPeerPort() < 0 ? "" : ":" + engine.getPeerPort());
    if (members.stream().noneMatch(member -> member.name().equals(name) && isAt(member, dialled))) {
      throw new CertificateException(name + " is not the replica that is listed at " + dialled);
    }
  }

  private static boolean isAt(StoreSettings.Member member, String address) {
    String brackets = "[\\[\\]]";
    return member.address().replaceAll(brackets, "").equals(address.replaceAll(brackets, ""));
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    String caller;
    try {
      caller =
          replicaOn(
              Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION)));
    } catch (CertificateException | SSLPeerUnverifiedException e) {
      call.close(Status.UNAUTHENTICATED.withDescription(e.getMessage()), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      private boolean isRefused;

      @Override
      public void onMessage(Q message) {
        if (!isRefused && namesAnotherSender(message, caller)) {
          isRefused = true;
          call.close(
              Status.PERMISSION_DENIED.withDescription("the certificate is for " + caller),
              new Metadata());
        }
        if (!isRefused) {
          super.onMessage(message);
        }
      }

      @Override
      public void onHalfClose() {
        if (!isRefused) {
          super.onHalfClose();
        }
      }
    };
  }

  /** Checked once a connection, so that open ones outlast their certificates, as other links do. */
  private String replicaOn(SSLSession session)
      throws CertificateException, SSLPeerUnverifiedException {
    if (session.getValue(SESSION_KEY) instanceof String known) {
      return known;
    }
    Certificate[] chain = session.getPeerCertificates();
    String name =
        tls.replicas().nameOf(Arrays.copyOf(chain, chain.length, X509Certificate[].class));
    session.putValue(SESSION_KEY, name);
    return name;
  }

  private static boolean namesAnotherSender(Object message, String caller) {
    if (message instanceof Question question) {
      return !question.from().equals(caller);
    }
    if (!(message instanceof Message request)) {
      return false;
    }
    FieldDescriptor field = request.getDescriptorForType().findFieldByName("serverRequest");
    return field != null
        && request.getField(field) instanceof RaftRpcRequestProto header
        && !header.getRequestorId().toStringUtf8().equals(caller);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    throw needsEngine();
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    throw needsEngine();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw needsEngine();
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw needsEngine();
  }

  private static CertificateException needsEngine() {
    return new CertificateException("Raft's TLS runs on an SSLEngine");
  }
}
