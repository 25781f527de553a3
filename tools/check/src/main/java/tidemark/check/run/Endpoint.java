package tidemark.check.run;

import tidemark.check.history.Event.Node;

/** Where clients reach a node. */
public record Endpoint(Node node, String host, int sqlPort, int httpPort) {
  String name() {
    return node.name();
  }
}
