package tidemark.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tidemark.check.run.Authorities;
import tidemark.cli.dev.ClusterFile;
import tidemark.node.admin.Orders;
import tidemark.node.admin.SessionList;
import tidemark.node.status.Overview;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * What {@code status} and the administrators' commands ask of one node's HTTP port.
 *
 * @param user for https, whose password is in {@code PGPASSWORD}
 * @param authority the cluster's certificate, or null to trust the system's
 */
record StatusClient(URI node, String user, @Nullable Path authority) {
  private static final int TIMEOUT_MILLIS = 4_000;
  private static final int ACTION_TIMEOUT_MILLIS = 30_000;

  static StatusClient ofDev(ClusterFile.Entry node) {
    return new StatusClient(URI.create("http://127.0.0.1:" + node.httpPort()), "", null);
  }

  Overview cluster() throws IOException {
    return fetch(node.resolve("/v1/cluster"));
  }

  Overview own() throws IOException {
    return fetch(node.resolve("/v1/node"));
  }

  /** Gives the node's answer. */
  String forget(String name) throws IOException {
    return post("/v1/forget?node=" + URLEncoder.encode(name, StandardCharsets.UTF_8), "");
  }

  Orders takenOut() throws IOException {
    return Orders.fromJson(ask("/v1/taken-out", null).getBytes(StandardCharsets.UTF_8));
  }

  SessionList sessions() throws IOException {
    return SessionList.fromJson(post("/v1/sessions/list", "").getBytes(StandardCharsets.UTF_8));
  }

  /** Gives the node's answer, or throws its refusal. */
  String post(String path, String body) throws IOException {
    return ask(path, body);
  }

  private String ask(String path, @Nullable String body) throws IOException {
    HttpURLConnection http = open(node.resolve(path));
    http.setReadTimeout(ACTION_TIMEOUT_MILLIS);
    try {
      if (body != null) {
        http.setRequestMethod("POST");
        http.setRequestProperty("Content-Type", "text/plain; charset=utf-8");
        http.setDoOutput(true);
        try (OutputStream out = http.getOutputStream()) {
          out.write(body.getBytes(StandardCharsets.UTF_8));
        }
      }
      return switch (http.getResponseCode()) {
        case HttpURLConnection.HTTP_OK -> text(http.getInputStream());
        case HttpURLConnection.HTTP_UNAUTHORIZED ->
            throw new UserError("PGPASSWORD is not the password of %s", user);
        default -> throw new UserError("%s", refusal(http));
      };
    } catch (IOException e) {
      throw new IOException("cannot reach " + node + ": " + e.getMessage(), e);
    }
  }

  private static String refusal(HttpURLConnection http) throws IOException {
    InputStream body = http.getErrorStream();
    if (body == null) {
      return "HTTP " + http.getResponseCode();
    }
    String text = text(body);
    return String.valueOf(http.getContentType()).startsWith("application/json")
        ? JsonMapper.shared().readTree(text).path("message").asString(text)
        : text;
  }

  private static String text(InputStream body) throws IOException {
    try (body) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8).strip();
    }
  }

  private Overview fetch(URI uri) throws IOException {
    try (InputStream body = open(uri).getInputStream()) {
      return Overview.fromJson(body.readAllBytes());
    } catch (IOException | JacksonException e) {
      throw new IOException("cannot get " + uri + ": " + e.getMessage(), e);
    }
  }

  private HttpURLConnection open(URI uri) throws IOException {
    HttpURLConnection http = (HttpURLConnection) uri.toURL().openConnection();
    http.setConnectTimeout(TIMEOUT_MILLIS);
    http.setReadTimeout(TIMEOUT_MILLIS);
    if (http instanceof HttpsURLConnection https) {
      String login = user + ":" + System.getenv().getOrDefault("PGPASSWORD", "");
      https.setRequestProperty(
          "Authorization",
          "Basic " + Base64.getEncoder().encodeToString(login.getBytes(StandardCharsets.UTF_8)));
      if (authority != null) {
        https.setSSLSocketFactory(trusting(authority));
      }
    }
    return http;
  }

  private static SSLSocketFactory trusting(Path authority) throws IOException {
    try {
      return Authorities.trusting(authority).getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new UserError("%s is not a certificate: %s", authority, e.getMessage());
    }
  }
}
