package tidemark.cli;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets one command ask a running one on the same machine to do something. The server listens on
 * loopback, and answers only those who can read the secret that it leaves in its folder.
 */
public final class Control implements AutoCloseable {
  private static final String FILE = "control";
  private static final int MAX_CALLERS = 64;
  private static final int REQUEST_TIMEOUT_MILLIS = 5_000;

  /** Does what is asked, and says what it did. */
  public interface Handler {
    String handle(List<String> request) throws Exception;
  }

  // Not static, so that a caller does not wait for logging to start.
  private final Logger log = LoggerFactory.getLogger(Control.class);
  private final ServerSocket server;
  private final Path file;
  private final String secret = UUID.randomUUID().toString();
  private final Semaphore callers = new Semaphore(MAX_CALLERS);
  private final Handler handler;

  private Control(ServerSocket server, Path file, Handler handler) {
    this.server = server;
    this.file = file;
    this.handler = handler;
  }

  /** Starts to answer. Port 0 means any. */
  public static Control serve(Path dir, int port, Handler handler) throws IOException {
    ServerSocket server = new ServerSocket(port, MAX_CALLERS, InetAddress.getLoopbackAddress());
    Control control = new Control(server, dir.resolve(FILE), handler);
    PrivateFiles.write(control.file, server.getLocalPort() + "\n" + control.secret + "\n");
    Thread.ofPlatform().name("control").daemon().start(control::accept);
    return control;
  }

  /**
   * Sends a request to whatever serves the folder, and waits for its answer.
   *
   * @param server what should be running there, for the message if it is not
   */
  public static String call(Path dir, String server, List<String> request) throws IOException {
    try (Socket socket = new Socket()) {
      List<String> portAndSecret = Files.readAllLines(dir.resolve(FILE));
      int port = Integer.parseInt(portAndSecret.getFirst());
      socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      out.writeUTF(portAndSecret.getLast());
      out.writeUTF(String.join("\0", request));
      DataInputStream in = new DataInputStream(socket.getInputStream());
      boolean succeeded = in.readBoolean();
      String answer = in.readUTF();
      if (!succeeded) {
        throw new UserError("%s", answer);
      }
      return answer;
    } catch (NoSuchFileException | ConnectException _) {
      throw new UserError("no %s is running in %s", server, dir);
    } catch (EOFException _) {
      throw new UserError("the %s in %s stopped before it answered", server, dir);
    }
  }

  private void accept() {
    while (!server.isClosed()) {
      callers.acquireUninterruptibly();
      try {
        Socket socket = server.accept();
        Thread.ofVirtual().start(() -> answer(socket));
      } catch (IOException e) {
        callers.release();
        log.debug("Could not accept a control connection", e);
      }
    }
  }

  private void answer(Socket socket) {
    try (socket) {
      socket.setSoTimeout(REQUEST_TIMEOUT_MILLIS);
      DataInputStream in = new DataInputStream(socket.getInputStream());
      boolean isTrusted = MessageDigest.isEqual(bytes(secret), bytes(in.readUTF()));
      List<String> request = List.of(in.readUTF().split("\0", -1));
      String answer;
      boolean succeeded = false;
      try {
        answer = isTrusted ? handler.handle(request) : "the control file is another process's";
        succeeded = isTrusted;
      } catch (UserError | IOException e) {
        answer = String.valueOf(e.getMessage());
      } catch (Exception e) {
        log.warn("Could not carry out {}", request, e);
        answer = e.toString();
      }
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      out.writeBoolean(succeeded);
      out.writeUTF(answer);
    } catch (IOException e) {
      log.debug("A control connection broke", e);
    } finally {
      callers.release();
    }
  }

  private static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public void close() throws IOException {
    server.close();
    Files.deleteIfExists(file);
  }
}
