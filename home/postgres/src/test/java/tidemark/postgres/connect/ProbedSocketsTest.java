package tidemark.postgres.connect;

import static jdk.net.ExtendedSocketOptions.TCP_KEEPCOUNT;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPIDLE;
import static jdk.net.ExtendedSocketOptions.TCP_KEEPINTERVAL;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProbedSocketsTest {
  @Test
  void aClosingSocketWaitsOnlyBrieflyForTheServersLastWord() throws IOException {
    for (ProbedSockets factory : List.of(new ProbedSockets(), new PacedSockets())) {
      try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
          Socket socket = factory.createSocket()) {
        socket.connect(silent.getLocalSocketAddress());
        socket.setSoTimeout(15_000);
        socket.shutdownOutput();
        assertEquals(100, socket.getSoTimeout());
      }
    }
  }

  @Test
  void aDeadMachineIsGivenUpAfterFourSeconds() throws IOException {
    for (ProbedSockets factory : List.of(new ProbedSockets(), new PacedSockets())) {
      try (Socket socket = factory.createSocket()) {
        int probing = socket.getOption(TCP_KEEPCOUNT) * socket.getOption(TCP_KEEPINTERVAL);
        assertEquals(4, socket.getOption(TCP_KEEPIDLE) + probing);
      }
    }
  }
}
