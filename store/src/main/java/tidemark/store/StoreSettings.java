package tidemark.store;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a replica keeps its data, and who the others are.
 *
 * @param self this replica's name, which is that of one of the members
 * @param members every replica, the same on all of them
 * @param tls null to replicate in the clear
 */
public record StoreSettings(
    Path directory, String self, List<Member> members, @Nullable Tls tls, long blockCacheBytes) {

  /** A replica, and the {@code host:port} at which it takes the others' connections. */
  public record Member(String name, String address) {}

  /** PEM files: the cluster's authority, and this replica's certificate and PKCS#8 key. */
  public record Tls(Path authority, Path certificate, Path key) {}

  public StoreSettings {
    if (members.stream().filter(member -> member.name.equals(self)).count() != 1) {
      throw new IllegalArgumentException(self + " must be listed once among the database replicas");
    }
  }

  String address() {
    return members.stream()
        .filter(member -> member.name.equals(self))
        .findAny()
        .orElseThrow()
        .address;
  }
}
