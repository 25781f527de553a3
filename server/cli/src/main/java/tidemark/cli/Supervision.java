package tidemark.cli;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.Node;
import tidemark.node.NodeFaults;

/**
 * A node's side of its tie to {@code dev}, over standard input and output, so that no port of any
 * node takes faults. Each line in is the node's whole set of faults, and is answered once applied.
 */
public final class Supervision {
  /** Starts a line out, which ends with the number of lines applied so far. */
  public static final String APPLIED = "faults applied: ";

  private static final Logger LOG = LoggerFactory.getLogger(Supervision.class);

  private final BufferedReader lines =
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
  private final Node node;
  private int applied;

  private Supervision(Node node) {
    this.node = node;
  }

  /** Applies the faults that are in force now, and later ones as they come. */
  static void begin(Node node) {
    Supervision supervision = new Supervision(node);
    supervision.applyNext();
    Thread.ofPlatform().name("supervision").daemon().start(supervision::follow);
  }

  private void follow() {
    while (applyNext()) {
      LOG.info("The faults that dev injects have changed");
    }
  }

  private boolean applyNext() {
    try {
      String line = lines.readLine();
      if (line == null) {
        return false;
      }
      node.suffer(NodeFaults.decode(line));
      System.out.println(APPLIED + ++applied);
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
