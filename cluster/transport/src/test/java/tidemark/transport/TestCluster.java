package tidemark.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import tidemark.net.Peer;
import tidemark.transport.emulator.EmulatedLink;
import tidemark.transport.emulator.LinkConditions;
import tidemark.transport.emulator.LinkEmulator;
import tidemark.transport.tls.Credentials;

/** Starts nodes and links for a test, stops them after it, and fails it if a task threw. */
public final class TestCluster implements AfterEachCallback, AutoCloseable {
  private final List<TestNode> nodes = new ArrayList<>();
  private final LinkEmulator emulator = new LinkEmulator();

  TestNode start(String name, String site) throws IOException {
    return start(name, site, Credentials.insecure());
  }

  public TestNode start(String name, String site, Credentials credentials) throws IOException {
    return add(new TestNode(name, site, TestNode.freeAddress(), credentials));
  }

  TestNode startOnEveryAddress(String name, String site) throws IOException {
    InetSocketAddress all = new InetSocketAddress("0.0.0.0", TestNode.freeAddress().getPort());
    return add(new TestNode(name, site, all, Credentials.insecure()));
  }

  TestNode restart(TestNode stopped) throws IOException {
    Peer peer = stopped.peer;
    return add(new TestNode(peer.name(), peer.site(), stopped.address, Credentials.insecure()));
  }

  EmulatedLink link(LinkConditions conditions) {
    return emulator.addLink("far", conditions);
  }

  private TestNode add(TestNode node) {
    nodes.add(node);
    return node;
  }

  public static byte[] randomBytes(int length, long seed) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  @Override
  public void afterEach(ExtensionContext context) {
    close();
  }

  @Override
  public void close() {
    nodes.reversed().forEach(TestNode::close);
    emulator.close();
    nodes.forEach(node -> assertEquals(List.of(), List.copyOf(node.bugs)));
  }
}
