package tidemark.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.cache.rehearsal.RehearsalBackend;
import tidemark.core.Metrics;
import tidemark.core.Rows;
import tidemark.frontend.DressRehearsal;
import tidemark.frontend.Frontend;
import tidemark.frontend.security.Security;
import tidemark.session.uplink.RehearsalUplink;
import tidemark.session.uplink.SharedTokens;
import tidemark.sql.Call;
import tidemark.sql.Shape;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.tls.CertificateAuthority;
import tidemark.transport.tls.Pem;

@Timeout(120)
class DressRehearsalTest {
  @AutoClose private final EventLoopScheduler loop = new EventLoopScheduler("sql");

  @AutoClose private Security security;

  @BeforeEach
  void secure(@TempDir Path dir) throws IOException {
    Pem server = CertificateAuthority.create("ours").issueServer(List.of("eu.example.com"));
    security = new Security(server.key(), server.chain(), Files.createFile(dir.resolve("users")));
  }

  private DressRehearsal rehearse(String role, boolean isSecure) throws IOException {
    Frontend frontend =
        new Frontend(
            loop.eventLoop(),
            loop.serverChannelClass(),
            new RehearsalBackend(role),
            null,
            Metrics.NONE,
            isSecure ? security : null);
    SharedTokens writes = RehearsalUplink.tokens(loop);
    return frontend.newRehearsal(loop, writes, Duration.ofSeconds(100));
  }

  private static Call call(String sql, long argument) {
    return new Call(new Shape(sql, List.of()), Rows.encode(new Object[] {argument}), "UTC", 0);
  }

  @ParameterizedTest
  @CsvSource({", true", "player, false", "player, true"})
  void everyReadIsAnsweredThoughOneStatementCannotBePlanned(String role, boolean isSecure)
      throws IOException {
    List<String> queries = RehearsalBackend.QUERIES;
    List<Call> calls =
        IntStream.range(0, 200)
            .mapToObj(i -> call(queries.get(i % queries.size()), RehearsalBackend.argumentOf(i)))
            .toList();
    try (DressRehearsal rehearsal = rehearse(role, isSecure)) {
      rehearsal.play(List.of(call("SELECT * FROM gone WHERE id = $1", 1)));
      rehearsal.play(calls);
      rehearsal.play(calls);
      assertEquals(2L * calls.size(), rehearsal.answered());
    }
  }

  @Test
  void theRehearsalsPortHangsUpOnAnyoneElse() throws IOException {
    try (DressRehearsal rehearsal = rehearse("player", true);
        Socket stranger = new Socket()) {
      stranger.connect(rehearsal.address());
      assertEquals(-1, stranger.getInputStream().read());
    }
  }
}
