package tidemark.e2e;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Short replies go straight to the socket until it is full, and then through a queue. */
@ExtendWith(SharedCluster.class)
class LateReaderTest {
  private static final int REQUESTS = 800;
  private static final int REPLY_BYTES = 12_000;
  private static final int DATA_ROW_HEADER_BYTES = 6;

  @Test
  void repliesThatTheSocketTakesOnlyInPartArriveWholeAndInOrder() throws Exception {
    int port = SharedCluster.get().node("eu-1").sqlPort();
    try (Socket socket = new Socket()) {
      socket.setReceiveBufferSize(4096);
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(60_000);
      socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      byte[] startup = "\0\3\0\0user\0tidemark\0\0".getBytes(StandardCharsets.UTF_8);
      out.writeInt(Integer.BYTES + startup.length);
      out.write(startup);
      for (int i = 0; i < REQUESTS; i++) {
        byte[] sql =
            "SELECT repeat('%04d', %d)\0"
                .formatted(i, REPLY_BYTES / 4)
                .getBytes(StandardCharsets.UTF_8);
        ByteBuffer query = ByteBuffer.allocate(1 + Integer.BYTES + sql.length);
        out.write(query.put((byte) 'Q').putInt(Integer.BYTES + sql.length).put(sql).array());
        LockSupport.parkNanos(1_000_000);
      }
      DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      for (int i = 0; i < REQUESTS; i++) {
        assertEquals("%04d".formatted(i).repeat(REPLY_BYTES / 4), nextValue(in));
      }
    }
  }

  private static String nextValue(DataInputStream in) throws IOException {
    while (true) {
      byte type = in.readByte();
      byte[] body = in.readNBytes(in.readInt() - Integer.BYTES);
      if (type == 'D' || type == 'E') {
        return new String(
            body,
            DATA_ROW_HEADER_BYTES,
            body.length - DATA_ROW_HEADER_BYTES,
            StandardCharsets.UTF_8);
      }
    }
  }
}
