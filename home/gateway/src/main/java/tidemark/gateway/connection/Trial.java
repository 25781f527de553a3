package tidemark.gateway.connection;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import tidemark.transport.loop.SocketTypes;

/** The variants of a measurement, which are named in a file so that one process can try all. */
public final class Trial {
  public static volatile boolean skipsXid;
  public static volatile boolean pacesLooks;
  public static volatile boolean discardsApart;
  public static volatile boolean movesSockets;
  static final EventLoopGroup SOCKETS = SocketTypes.newLoops("pool-io", 2);

  static {
    var _ =
        Executors.newSingleThreadScheduledExecutor()
            .scheduleAtFixedRate(Trial::read, 0, 200, TimeUnit.MILLISECONDS);
  }

  private Trial() {}

  private static void read() {
    try {
      String words = Files.readString(Path.of(System.getenv().getOrDefault("TRIAL", "trial")));
      skipsXid = words.contains("noxid");
      discardsApart = words.contains("apart");
      pacesLooks = words.contains("pace");
      movesSockets = words.contains("io");
    } catch (IOException _) {
      // No variant has been named yet.
    }
  }
}
