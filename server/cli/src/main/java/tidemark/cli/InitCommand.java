package tidemark.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tidemark.frontend.security.UsersFile;
import tidemark.node.Secrets;
import tidemark.transport.tls.CertificateAuthority;
import tidemark.transport.tls.NodeRole;
import tidemark.transport.tls.Pem;

/** Makes a cluster's certificates and first user, or the secrets of nodes that join later. */
@Command(
    description = {
      "Make a new cluster's certificates and first password.",
      "Each node gets a folder, DIR/nodes/NAME, to copy to its machine and pass to --secrets. Clients"
          + " need DIR/ca.crt. Keep the rest of DIR private and away from the nodes. Run it again with"
          + " the same DIR to add nodes.",
      "",
      "  tidemark init --dir secrets db-1=10.0.0.1 eu-1=10.1.0.1,eu.example.com",
      ""
    })
final class InitCommand implements Callable<Integer> {
  private static final String FIRST_USER = "tidemark";
  private static final Pattern USUAL_REPLICA = Pattern.compile("db(-.*|\\d*)");

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "Where the secrets go.")
  private Path dir = Path.of("");

  @Option(
      names = "--replicas",
      paramLabel = "NAME",
      split = ",",
      description =
          "The nodes that are home nodes; the rest are caches. Default: those named like db-1 or db1, and renewed home nodes.")
  private @Nullable List<String> replicas;

  @Option(
      names = "--sites",
      paramLabel = "NAME",
      split = ",",
      description =
          "The names that stand for a site. All of its caches can then share that folder, and name themselves.")
  private List<String> sites = List.of();

  @Option(
      names = "--renew",
      description =
          "Replace the certificates of nodes that have some, and extend DIR/ca.crt. Running nodes notice the new files.")
  private boolean renew;

  @Parameters(
      arity = "1..*",
      paramLabel = "NAME=HOST[,HOST...]",
      description = "A node, and the names and addresses by which clients reach it.")
  private List<String> nodes = List.of();

  @Override
  public Integer call() throws IOException {
    Map<String, List<String>> hostsByNode = hostsByNode();
    Secrets cluster = new Secrets(dir);
    Path authorityKey = dir.resolve("ca.key");
    if (!Files.exists(cluster.authority())) {
      if (renew) {
        throw new UserError("there is nothing to renew: %s does not exist", cluster.authority());
      }
      found(cluster, authorityKey);
    }
    UserCopies.requireNothingMore(
        cluster.users(),
        hostsByNode.keySet().stream()
            .map(name -> new Secrets(nodeDir(dir, name)).users())
            .toList());
    CertificateAuthority authority = CertificateAuthority.load(cluster.authority(), authorityKey);
    if (renew) {
      authority = authority.renewed();
      PrivateFiles.update(cluster.authority(), authority.own().certificate());
    }
    for (Map.Entry<String, List<String>> node : hostsByNode.entrySet()) {
      String name = node.getKey();
      Pem asServer = authority.issueServer(node.getValue());
      Secrets secrets = new Secrets(PrivateFiles.createDirectories(nodeDir(dir, name)));
      NodeRole role = roleOf(name, secrets);
      Files.writeString(secrets.authority(), Files.readString(cluster.authority()));
      PrivateFiles.update(secrets.users(), Files.readString(cluster.users()));
      write(authority.issueNode(name, role), secrets.nodeCertificate(), secrets.nodeKey());
      write(asServer, secrets.serverCertificate(), secrets.serverKey());
      System.out.printf("%s: %s (%s)%n", name, secrets.dir(), role);
    }
    return 0;
  }

  static Path nodeDir(Path dir, String name) {
    return dir.resolve("nodes").resolve(name);
  }

  private Map<String, List<String>> hostsByNode() {
    Map<String, List<String>> hostsByNode = new LinkedHashMap<>();
    for (String text : nodes) {
      Matcher node = Pattern.compile("([^=]+)=([\\w.:*-]+(?:,[\\w.:*-]+)*)").matcher(text);
      if (!node.matches()) {
        throw new UserError("a node is given as NAME=HOST[,HOST...], which '%s' is not", text);
      }
      String name = NodeNames.check(node.group(1));
      if (!renew && Files.exists(nodeDir(dir, name))) {
        throw new UserError("%s has its secrets already; --renew replaces its certificates", name);
      }
      if (hostsByNode.put(name, List.of(node.group(2).split(",", -1))) != null) {
        throw new UserError("%s is named twice", name);
      }
    }
    if (replicas != null && !hostsByNode.keySet().containsAll(replicas)) {
      throw new UserError("--replicas names a node that is not given as NAME=HOST");
    }
    if (!hostsByNode.keySet().containsAll(sites)) {
      throw new UserError("--sites names a site that is not given as NAME=HOST");
    }
    if (replicas != null && sites.stream().anyMatch(replicas::contains)) {
      throw new UserError("a name cannot be in both --sites and --replicas");
    }
    return hostsByNode;
  }

  private NodeRole roleOf(String name, Secrets secrets) throws IOException {
    if (sites.contains(name) || has(NodeRole.SITE, secrets)) {
      return NodeRole.SITE;
    }
    boolean isReplica =
        replicas != null
            ? replicas.contains(name)
            : USUAL_REPLICA.matcher(name).matches() || has(NodeRole.REPLICA, secrets);
    return isReplica ? NodeRole.REPLICA : NodeRole.CACHE;
  }

  private static boolean has(NodeRole role, Secrets secrets) throws IOException {
    return Files.exists(secrets.nodeCertificate())
        && CertificateAuthority.isFor(role, Files.readString(secrets.nodeCertificate()));
  }

  private void found(Secrets cluster, Path authorityKey) throws IOException {
    PrivateFiles.createDirectories(dir);
    String password = UserCommand.randomPassword();
    PrivateFiles.update(cluster.users(), new UsersFile().put(FIRST_USER, password, true).text());
    write(CertificateAuthority.create("Tidemark").own(), cluster.authority(), authorityKey);
    System.out.printf(
        "user: %s%npassword: %s%n(it is stored only as a hash: note it now)%n",
        FIRST_USER, password);
  }

  private static void write(Pem pem, Path certificate, Path key) throws IOException {
    PrivateFiles.update(key, pem.privateKey());
    Files.writeString(certificate, pem.certificate());
  }
}
