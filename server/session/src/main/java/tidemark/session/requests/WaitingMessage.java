package tidemark.session.requests;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.text.Text;
import tidemark.session.verdicts.Verdict;
import tidemark.session.wire.Fields;
import tidemark.session.wire.Request;

/** A client's message that waits for its turn, with whatever has been fetched for it meanwhile. */
public class WaitingMessage extends Request {
  /** Unlike other messages, a Parse is held whole at home. */
  private static final int MAX_PARSE_BYTES = 64 << 20;

  private static final @Nullable Fetch<?>[] NO_FETCHES = {};

  /** A Bind's values as they were last read, since a run that waits is made many times. */
  public @Nullable Decoded decoded;

  public record Decoded(Verdict verdict, byte[] arguments, int end) {}

  /** When it arrived, if it runs a statement. */
  public long cameNanos;

  private @Nullable Text text;
  private @Nullable Fetch<?>[] fetches = NO_FETCHES;

  /**
   * Throws 08P01 if the message is malformed.
   *
   * @param texts null if its text is unlikely to come again
   */
  public WaitingMessage(FramedMessage message, @Nullable Texts texts) {
    super(message, StandardCharsets.ISO_8859_1);
    if (type == 'P' && message.bytes().length > MAX_PARSE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a prepared statement has 64 MiB of text at most");
    }
    if (type == 'P' || type == 'Q') {
      Fields fields = rest();
      String sql = fields.rawString();
      List<Integer> types = type == 'P' ? fields.oids() : null;
      text = texts == null ? new Text(sql, types) : texts.of(sql, types);
      fields.end();
    }
  }

  /** For a Query whose text is known already. */
  public static WaitingMessage ofQuery(FramedMessage query, Text text) {
    return new WaitingMessage(text, query);
  }

  private WaitingMessage(Text text, FramedMessage query) {
    super(query, StandardCharsets.ISO_8859_1);
    this.text = text;
  }

  /** Of a group that is yet to be run. It leaves out the statements that the group replaces. */
  public static List<Text> textsOf(
      List<WaitingMessage> group, Function<WaitingMessage, @Nullable Text> textOf) {
    List<Text> texts = new ArrayList<>();
    List<String> parsed = new ArrayList<>();
    for (WaitingMessage request : group) {
      if (request.type != 'B' || !parsed.contains(request.statement)) {
        Text text = textOf.apply(request);
        if (text != null) {
          texts.add(text);
        }
      }
      if (request.type == 'P' && !parsed.contains(request.statement)) {
        parsed.add(request.statement);
      }
    }
    return texts;
  }

  public Text text() {
    return Objects.requireNonNull(text);
  }

  public @Nullable Fetch<?> fetch(int index) {
    return index < fetches.length ? fetches[index] : null;
  }

  /** Whether it is a Parse, a Describe or a Close, which by itself runs nothing. */
  public boolean onlyPrepares() {
    return "PDC".indexOf(type) >= 0;
  }

  public void keep(int index, Fetch<?> fetch) {
    if (index >= fetches.length) {
      fetches = Arrays.copyOf(fetches, 2 * index + 1);
    }
    Fetch<?> replaced = fetches[index];
    if (replaced != null) {
      replaced.release();
    }
    fetches[index] = fetch;
  }

  /** Has the next run ask again for what it was refused. */
  public void forgetFailures() {
    for (int i = 0; i < fetches.length; i++) {
      Fetch<?> fetch = fetches[i];
      if (fetch != null && fetch.error() != null) {
        fetches[i] = null;
      }
    }
  }

  @Override
  protected void onRemoved() {
    for (Fetch<?> fetch : fetches) {
      if (fetch != null) {
        fetch.release();
        if (fetch.peek() == null) {
          fetch.abandon();
        }
      }
    }
    fetches = NO_FETCHES;
  }
}
