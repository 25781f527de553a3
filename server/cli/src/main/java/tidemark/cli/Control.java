package tidemark.cli;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets one command ask a running one on the same machine to do something. The server listens on
 * loopback, and answers only those who can read the secret that it leaves in its folder.
 */
public final class Control implements AutoCloseable {
  private static final String FILE = "control";
  private static final long FULL_BYTES = 1 << 20;
  private static final int MAX_CALLERS = 64;
  private static final int REQUEST_TIMEOUT_MILLIS = 5_000;

  /** How long either side waits for the other to go on. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /** Does what is asked, and says what it did. */
  public interface Handler {
    Answer handle(List<String> request) throws Exception;
  }

  /** A line of text, and any bytes that follow it. It is closed once sent, or given up. */
  public interface Answer extends Closeable {
    static Answer of(String text) {
      return () -> text;
    }

    String text();

    default void writeBody(OutputStream out) throws IOException {}

    @Override
    default void close() throws IOException {}
  }

  /** Takes the bytes that follow an answer's text. */
  interface BodyReader {
    void read(InputStream body) throws IOException;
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
    control.announce();
    Thread.ofPlatform().name("control").daemon().start(control::accept);
    return control;
  }

  /** A node on a full disk still passes statements through, so that must not end it. */
  private void announce() throws IOException {
    try {
      PrivateFiles.write(file, server.getLocalPort() + "\n" + secret + "\n");
    } catch (IOException e) {
      if (file.resolveSibling(".").toFile().getUsableSpace() > FULL_BYTES) {
        throw e;
      }
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(this::announceAgain);
    }
  }

  private void announceAgain() {
    try {
      if (!server.isClosed()) {
        announce();
      }
    } catch (IOException e) {
      log.warn("Cannot write {}: {}", file, e.toString());
    }
  }

  /**
   * Sends a request to whatever serves the folder, and waits for its answer.
   *
   * @param server what should be running there, for the message if it is not
   */
  public static String call(Path dir, String server, List<String> request) throws IOException {
    return call(dir, server, request, _ -> {});
  }

  static String call(Path dir, String server, List<String> request, BodyReader reader)
      throws IOException {
    if (Files.notExists(dir.resolve(FILE))) {
      throw new UserError("no %s is running in %s", server, dir);
    }
    try (Socket socket = new Socket()) {
      List<String> portAndSecret = Files.readAllLines(dir.resolve(FILE));
      int port = Integer.parseInt(portAndSecret.getFirst());
      socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      socket.setSoTimeout((int) PATIENCE.toMillis());
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      out.writeUTF(portAndSecret.getLast());
      out.writeUTF(String.join("\0", request));
      DataInputStream in = new DataInputStream(socket.getInputStream());
      boolean succeeded = in.readBoolean();
      String answer = in.readUTF();
      if (!succeeded) {
        throw new UserError("%s", answer);
      }
      reader.read(in);
      return answer;
    } catch (ConnectException _) {
      throw new UserError("no %s is running in %s", server, dir);
    } catch (EOFException | SocketException _) {
      throw new UserError("the %s in %s stopped before it had answered", server, dir);
    } catch (SocketTimeoutException _) {
      throw new UserError("the %s in %s does not answer", server, dir);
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
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      Answer answer;
      try {
        if (!isTrusted) {
          throw new UserError("the control file is another process's");
        }
        answer = handler.handle(request);
      } catch (Exception e) {
        out.writeBoolean(false);
        out.writeUTF(describe(e, request));
        return;
      }
      try (answer) {
        out.writeBoolean(true);
        out.writeUTF(answer.text());
        answer.writeBody(new ImpatientOutput(socket.getOutputStream(), PATIENCE));
      }
    } catch (IOException e) {
      log.debug("A control connection broke", e);
    } finally {
      callers.release();
    }
  }

  private String describe(Exception error, List<String> request) {
    if (error instanceof UserError || error instanceof IOException) {
      return String.valueOf(error.getMessage());
    }
    log.warn("Could not carry out {}", request, error);
    return error.toString();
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
