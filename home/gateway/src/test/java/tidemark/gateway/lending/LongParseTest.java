package tidemark.gateway.lending;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.Splitter;
import tidemark.pgclient.effects.Effect;
import tidemark.pgclient.effects.Statements;

/** One thread serves all of a home node's sessions, and others take its stall for a failure. */
class LongParseTest {
  @Test
  void aTextThatIsTooLongToReadIsNotDecodedEither() {
    String sql = FramedMessage.fromText("SELECT '€" + "x".repeat(32 << 20) + "'");
    byte[] parse = FramedMessage.parse("", sql, List.of()).bytes();
    FramedMessage note = new Note.Prepare(1, parse, Note.Prepare.Use.ASKED, 0).message();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();

    assertFalse(FirstMessages.of(note, new Splitter("", 0)).spells("plpgsql."));
    assertTrue(new Statements().read(sql, true, true).code().has(Effect.RUNS_UNREAD_CODE));

    long bytes = threads.getCurrentThreadAllocatedBytes() - before;
    assertTrue(bytes < 2L * sql.length(), bytes + " bytes were allocated");
  }
}
