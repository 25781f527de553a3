package tidemark.frontend.http;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A page or an action on the HTTP port.
 *
 * @param open whether it needs no password. Of the others, any but {@code GET} needs a user who may
 *     write.
 */
public record HttpRoute(String method, String path, boolean open, Handler handler) {
  /** Answers a route's requests. */
  public interface Handler {
    /**
     * Called on the event loop. It responds once, from any thread, or throws {@code SqlException}.
     */
    void handle(Request request, Consumer<Response> respond);
  }

  /** A request, with the first value of each parameter in its URL. */
  public record Request(Map<String, String> query, byte[] body) {}

  /** A whole response. */
  public record Response(int status, String contentType, byte[] body) {
    public static Response text(int status, String line) {
      return new Response(
          status, "text/plain; charset=utf-8", (line + "\n").getBytes(StandardCharsets.UTF_8));
    }
  }
}
