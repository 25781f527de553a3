package tidemark.check.run;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import tools.jackson.databind.json.JsonMapper;

/** Speaks to nodes over HTTP. */
final class Monitor implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(12);

  private final Login login;
  private final HttpClient http;

  Monitor(Login login) throws IOException {
    this.login = login;
    HttpClient.Builder builder =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT);
    if (login.authority() != null) {
      builder.sslContext(trusting(login.authority()));
    }
    http = builder.build();
  }

  boolean isReady(Endpoint node) throws InterruptedException {
    return get(node, "/readyz").isPresent();
  }

  /** The value of a series without labels, or 0 if the node does not give it just now. */
  long metric(Endpoint node, String series) throws InterruptedException {
    return get(node, "/metrics")
        .orElse("")
        .lines()
        .filter(line -> line.startsWith(series + " "))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(series.length() + 1)))
        .findFirst()
        .orElse(0);
  }

  /** Runs a statement that has no double quotes or backslashes. */
  void query(Endpoint node, String sql) throws IOException, InterruptedException, SQLException {
    HttpRequest request =
        request(node, "/v1/query")
            .timeout(QUERY_TIMEOUT)
            .POST(HttpRequest.BodyPublishers.ofString("{\"sql\": \"%s\"}".formatted(sql)))
            .build();
    HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new SQLException(
          response.body(), JsonMapper.shared().readTree(response.body()).path("code").asString());
    }
  }

  private Optional<String> get(Endpoint node, String path) throws InterruptedException {
    try {
      HttpResponse<String> response =
          http.send(
              request(node, path).timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
      return response.statusCode() == 200 ? Optional.of(response.body()) : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private HttpRequest.Builder request(Endpoint node, String path) {
    String scheme = login.authority() == null ? "http" : "https";
    byte[] credentials = (login.user() + ":" + login.password()).getBytes(StandardCharsets.UTF_8);
    return HttpRequest.newBuilder(
            URI.create("%s://%s:%d%s".formatted(scheme, node.host(), node.httpPort(), path)))
        .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
  }

  private static SSLContext trusting(Path authority) throws IOException {
    try {
      return Authorities.trusting(authority);
    } catch (GeneralSecurityException e) {
      throw new IOException(authority + " is not a certificate: " + e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
