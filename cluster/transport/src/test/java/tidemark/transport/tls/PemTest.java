package tidemark.transport.tls;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PemTest {
  @TempDir private Path dir;

  @ParameterizedTest
  @CsvSource({
    "genrsa -traditional -out key 2048, RSA PRIVATE KEY, RSA",
    "ecparam -genkey -name prime256v1 -out key, EC PRIVATE KEY, EC",
    "genpkey -algorithm RSA -out key, PRIVATE KEY, RSA"
  })
  void readsKeysAsOpenSslWritesThem(String make, String heading, String algorithm)
      throws Exception {
    openSsl(make);
    openSsl("req -x509 -key key -subj /CN=node -out certificate");
    String key = Files.readString(dir.resolve("key"));
    assertTrue(key.contains("BEGIN " + heading), key);
    Pem pem = new Pem(Files.readString(dir.resolve("certificate")), key);
    assertEquals(algorithm, pem.key().getAlgorithm());
  }

  private void openSsl(String arguments) throws Exception {
    ProcessBuilder program = new ProcessBuilder(("openssl " + arguments).split(" ", -1));
    assertEquals(0, program.directory(dir.toFile()).start().waitFor());
  }
}
