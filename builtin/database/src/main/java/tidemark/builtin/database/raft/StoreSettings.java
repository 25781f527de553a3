package tidemark.builtin.database.raft;

import java.net.InetAddress;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Where a replica keeps its data, and who the others are.
 *
 * @param self this replica's name, which is that of one of the members
 * @param members every replica, the same on all of them
 * @param bind the local address on which it takes the others' connections
 * @param tls null to replicate in the clear
 */
public record StoreSettings(
    Path directory,
    String self,
    List<Member> members,
    InetAddress bind,
    @Nullable Tls tls,
    long blockCacheBytes) {

  /** A replica, and the {@code host:port} at which it takes the others' connections. */
  public record Member(String name, String address) {}

  /** This replica's certificate, and how to tell the others by theirs. */
  public record Tls(KeyManager keys, ReplicaNames replicas) {}

  /** Checks certificates. */
  public interface ReplicaNames {
    /** Fails unless the cluster's authority issued the certificate to one of the replicas. */
    String nameOf(X509Certificate[] chain) throws CertificateException;
  }

  public StoreSettings {
    if (members.stream().filter(member -> member.name.equals(self)).count() != 1) {
      throw new IllegalArgumentException(self + " must be listed once among the database replicas");
    }
  }

  /** Whether a commit that this replica loses is lost for good. */
  boolean hasOnlyCopy() {
    return members.size() == 1;
  }

  /** The members' names, sorted. */
  List<String> names() {
    return members.stream().map(Member::name).sorted().toList();
  }

  String address() {
    return addressOf(self);
  }

  String addressOf(String name) {
    return members.stream()
        .filter(member -> member.name.equals(name))
        .findAny()
        .orElseThrow()
        .address;
  }
}
