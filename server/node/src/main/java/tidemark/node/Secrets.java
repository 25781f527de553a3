package tidemark.node;

import java.nio.file.Path;
import java.util.List;

/** The folder that holds one node's certificates, keys and users. */
public record Secrets(Path dir) {
  /** The cluster's authority, which nodes and clients trust. */
  public Path authority() {
    return dir.resolve("ca.crt");
  }

  /** Shown to other nodes. */
  public Path nodeCertificate() {
    return dir.resolve("node.crt");
  }

  public Path nodeKey() {
    return dir.resolve("node.key");
  }

  /** Shown to SQL and HTTPS clients. */
  public Path serverCertificate() {
    return dir.resolve("server.crt");
  }

  public Path serverKey() {
    return dir.resolve("server.key");
  }

  public Path users() {
    return dir.resolve("users");
  }

  public List<Path> files() {
    return List.of(
        authority(), nodeCertificate(), nodeKey(), serverCertificate(), serverKey(), users());
  }
}
