package tidemark.cli;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Closes a socket whose reader has stopped reading. A socket's own timeout covers only reads. */
final class ImpatientOutput extends FilterOutputStream {
  private final Duration patience;

  ImpatientOutput(OutputStream socket, Duration patience) {
    super(socket);
    this.patience = patience;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    var _ =
        written.orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS).exceptionally(_ -> giveUp());
    try {
      out.write(bytes, offset, length);
    } finally {
      written.complete(true);
    }
  }

  private boolean giveUp() {
    try {
      out.close();
    } catch (IOException _) {
      // The write fails either way.
    }
    return false;
  }
}
