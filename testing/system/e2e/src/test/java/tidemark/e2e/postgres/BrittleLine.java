package tidemark.e2e.postgres;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * A way to a local port on which a request with a certain word breaks its connection. The server
 * hears nothing of that, and gets the request later, as if its machine had been frozen.
 */
final class BrittleLine implements AutoCloseable {
  private record Held(Socket server, byte[] request) {}

  /** Nothing passes, not even a close, though all is acknowledged. */
  private static final class Hang {
    final boolean isOfAll;
    final Set<Socket> clients = ConcurrentHashMap.newKeySet();
    final CompletableFuture<Long> senderPid = new CompletableFuture<>();
    final CompletableFuture<Boolean> end = new CompletableFuture<>();

    Hang(boolean isOfAll) {
      this.isOfAll = isOfAll;
    }
  }

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final BlockingQueue<Held> held = new LinkedBlockingQueue<>();
  private final Set<Socket> clients = ConcurrentHashMap.newKeySet();
  private final int target;
  private final String word;
  private volatile List<Long> suspects = List.of();
  private volatile long barredPid;
  private volatile @Nullable Hang hang;

  BrittleLine(int target, String word) throws IOException {
    this.target = target;
    this.word = word;
    Thread.ofPlatform().daemon().start(this::accept);
  }

  int port() {
    return listener.getLocalPort();
  }

  /** Whichever of these processes next sends such a request loses its whole way to the server. */
  void cutOffNextOf(List<Long> pids) {
    suspects = pids;
  }

  /** The next such request passes instead. The line then hangs for its sender, or for all. */
  void hangAfterNextOf(List<Long> pids, boolean isOfAll) {
    suspects = pids;
    hang = new Hang(isOfAll);
  }

  /** That process, once there is one. */
  long cutOffPid() {
    return barredPid;
  }

  void heal() {
    Hang ending = hang;
    hang = null;
    suspects = List.of();
    barredPid = 0;
    if (ending != null) {
      ending.end.complete(true);
    }
  }

  private void begin(Hang due, Socket sender) throws IOException {
    for (long pid : suspects) {
      Set<Integer> ports = portsOf(pid);
      if (ports.contains(sender.getPort())) {
        clients.stream().filter(it -> ports.contains(it.getPort())).forEach(due.clients::add);
        due.senderPid.complete(pid);
      }
    }
  }

  private void awaitEndOfHang(Socket client, boolean isNew) throws IOException {
    Hang present = hang;
    if (present != null
        && present.senderPid.isDone()
        && (present.isOfAll
            || present.clients.contains(client)
            || (isNew && portsOf(present.senderPid.join()).contains(client.getPort())))) {
      present.end.join();
    }
  }

  private void maybeCutOffOwnerOf(Socket sender) throws IOException {
    for (long pid : suspects) {
      if (portsOf(pid).contains(sender.getPort())) {
        barredPid = pid;
        Set<Integer> ports = portsOf(pid);
        for (Socket client : clients) {
          if (ports.contains(client.getPort())) {
            client.close();
          }
        }
      }
    }
  }

  /** Those of its connections to this line. */
  private Set<Integer> portsOf(long pid) throws IOException {
    Set<String> links = new HashSet<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of("/proc/" + pid, "fd"))) {
      for (Path file : files) {
        try {
          links.add(Files.readSymbolicLink(file).toString());
        } catch (IOException _) {
          // It has just been closed.
        }
      }
    }
    Set<Integer> ports = new HashSet<>();
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      for (String row : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
        String[] fields = row.strip().split("\\s+", -1);
        if (fields[2].endsWith(":%04X".formatted(port()))
            && links.contains("socket:[" + fields[9] + "]")) {
          ports.add(Integer.parseInt(fields[1].split(":", -1)[1], 16));
        }
      }
    }
    return ports;
  }

  /** Returns once the server has dealt with the oldest such request, and closed its connection. */
  void deliver() throws InterruptedException {
    Held late = held.take();
    try (Socket server = late.server) {
      server.getOutputStream().write(late.request);
      server.shutdownOutput();
      var _ = server.getInputStream().readAllBytes();
    } catch (IOException _) {
      // Its process has been ended.
    }
  }

  private void accept() {
    try {
      while (true) {
        Socket client = listener.accept();
        clients.add(client);
        Socket server = new Socket(InetAddress.getLoopbackAddress(), target);
        Thread.ofPlatform().daemon().start(() -> carry(client, server));
        Thread.ofPlatform().daemon().start(() -> carry(server, client));
      }
    } catch (IOException _) {
      // It has been closed.
    }
  }

  private void carry(Socket from, Socket to) {
    byte[] bytes = new byte[1 << 16];
    boolean isToServer = to.getPort() == target;
    Socket client = isToServer ? from : to;
    try (from) {
      to.setTcpNoDelay(true);
      long barred = barredPid;
      if (barred != 0 && clients.contains(from) && portsOf(barred).contains(from.getPort())) {
        from.close();
      }
      awaitEndOfHang(client, /* isNew= */ true);
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        awaitEndOfHang(client, /* isNew= */ false);
        if (isToServer && new String(bytes, 0, count, StandardCharsets.ISO_8859_1).contains(word)) {
          Hang due = hang;
          if (due == null) {
            held.add(new Held(to, Arrays.copyOf(bytes, count)));
            maybeCutOffOwnerOf(from);
            return;
          }
          begin(due, from);
        }
        to.getOutputStream().write(bytes, 0, count);
      }
    } catch (IOException _) {
      // One side has gone.
    } finally {
      clients.remove(from);
    }
    try (to) {
      awaitEndOfHang(client, /* isNew= */ false);
    } catch (IOException _) {
      // So has the other.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
