package tidemark.cli;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tidemark.postgres.mirror.Verification;
import tidemark.postgres.mirror.Verification.Finding;

/** Asks the leading home node to compare its mirror with PostgreSQL now. */
@Command(
    name = "verify",
    description = {
      "Compare every mirrored row with PostgreSQL's now, and repair what differs, in the sites too.",
      "Run it on the leading home node's machine. It reads each table once, on four connections.",
      "Exits with 0 only if every table in the mirror was compared, and none differed."
    })
final class VerifyCommand implements Callable<Integer> {
  static final String REQUEST = "verify";

  /** A large table takes longer than the caller waits for a word. */
  private static final Duration SIGN_OF_LIFE = Duration.ofSeconds(1);

  /** A table's comes before its line. */
  private enum Mark {
    WAIT,
    GOOD,
    BAD,
    END
  }

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "The running home node's. In a dev cluster it is nodes/db-1 in its folder.")
  private Path dataDir = Path.of("");

  private boolean isSound = true;

  @Override
  public Integer call() throws IOException {
    Control.call(dataDir, "home node", List.of(REQUEST), this::print);
    System.out.println(
        isSound ? "The mirror equals PostgreSQL." : "Not every table was found equal.");
    return isSound ? 0 : 1;
  }

  private void print(InputStream body) throws IOException {
    DataInputStream in = new DataInputStream(body);
    for (Mark mark; (mark = Mark.valueOf(in.readUTF())) != Mark.END; ) {
      if (mark != Mark.WAIT) {
        StatusLines.line(in.readUTF());
        isSound &= mark == Mark.GOOD;
      }
    }
  }

  /** The home node's side. */
  static Control.Answer answer(Verification verification) {
    return new Control.Answer() {
      @Override
      public String text() {
        return "";
      }

      @Override
      public void writeBody(OutputStream body) throws IOException {
        DataOutputStream out = new DataOutputStream(body);
        try {
          while (verification.hasMore()) {
            Finding found = verification.poll(SIGN_OF_LIFE);
            if (found == null) {
              out.writeUTF(Mark.WAIT.name());
            } else {
              boolean isGood = found.obstacle() == null && found.wrongRows() == 0;
              out.writeUTF((isGood ? Mark.GOOD : Mark.BAD).name());
              out.writeUTF(found.table() + ": " + describe(found));
            }
          }
        } catch (InterruptedException _) {
          throw new InterruptedIOException();
        }
        out.writeUTF(Mark.END.name());
      }
    };
  }

  private static String describe(Finding found) {
    if (found.obstacle() != null) {
      return "not compared, as " + found.obstacle();
    }
    return found.wrongRows() == 0
        ? String.format(Locale.ROOT, "equal, %,d rows", found.rows())
        : String.format(Locale.ROOT, "%,d rows differed, and were repaired", found.wrongRows());
  }
}
