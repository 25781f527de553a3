package tidemark.session.requests;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Heap;
import tidemark.core.Keys;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.text.Text;
import tidemark.session.text.Traits;
import tidemark.session.verdicts.PlainQuery;
import tidemark.session.verdicts.Verdict;
import tidemark.session.verdicts.Verdicts;
import tidemark.session.wire.Fields;
import tidemark.sql.plan.Parsed;
import tidemark.sql.syntax.Template;

/**
 * The queries that one loop's runs have answered although their clients did not prepare them: those
 * in a Query, whatever its literals, and in a Parse of the unnamed statement. They are found by the
 * bytes of a message's body, and a collision only costs time.
 */
public final class Precedents {
  public static final int MAX_BODY_BYTES = 8 << 10;

  private static final int SLOTS = 2_048;
  private static final int ENTRY_BYTES = 768;

  /** For a text, its copy in a template, and the literals that parsing lifts out. */
  private static final int BYTES_PER_CHAR = 10;

  /** One such query, with the verdict by which it was answered. */
  public final class Entry {
    public final Text text;
    private final int hash;
    private final Verdict.Handle handle;

    /** That of a Query, and otherwise null. */
    private final @Nullable Template template;

    private final byte[] message;

    private Entry(WaitingMessage request, int hash, Verdict verdict, @Nullable Template template) {
      text = request.text();
      message = request.message.bytes();
      this.hash = hash;
      handle = verdict.handle;
      this.template = template;
    }

    /** Null unless it is still at hand, and is for a session with this view. */
    public @Nullable Verdict verdictFor(Verdicts.View view) {
      Verdict verdict = handle.verdict;
      return verdict != null && verdict.view.equals(view) ? verdict : null;
    }

    /** The statement in a Query's body, if it differs from this one only in its literals. */
    public @Nullable Parsed statementIn(Fields body) {
      byte[] bytes = body.array();
      int start = body.position();
      int end = start + body.remaining();
      List<Object> literals =
          template != null && end > start && bytes[end - 1] == 0
              ? template.literalsIn(bytes, start, end - 1)
              : null;
      if (literals == null) {
        return null;
      }
      for (Object literal : literals) {
        if (literal instanceof String string && Traits.beginsWithOwnSchema(string, 0)) {
          return null;
        }
      }
      return new Parsed(text.statements().getFirst().statement(), literals, 0);
    }

    /** Whether it is the Parse with this body. */
    public boolean isParseOf(Fields body) {
      int end = body.position() + body.remaining();
      return template == null
          && Arrays.equals(
              body.array(),
              body.position(),
              end,
              message,
              FramedMessage.HEADER_BYTES,
              message.length);
    }

    public void forget() {
      entries[slotOf(hash)] = null;
    }
  }

  private final long maxBytes = Heap.loopShareBytes(32);
  private final @Nullable Entry[] entries = new Entry[SLOTS];

  /** A text that comes only once, as with a trace's id in a comment, is not worth an entry. */
  private final int[] sightings = new int[SLOTS];

  private long addedBytes;

  /** The only entry that a message of this type with this body can fit, if there is any. */
  public @Nullable Entry candidateFor(char type, Fields body) {
    int hash = hashOf(type, body.array(), body.position(), body.position() + body.remaining());
    Entry entry = entries[slotOf(hash)];
    return entry != null && entry.hash == hash ? entry : null;
  }

  /** The text of a Query that has a precedent, with no need to read its words; otherwise null. */
  public @Nullable Text textOf(FramedMessage message, Supplier<Verdicts.View> view) {
    byte[] bytes = message.bytes();
    if (message.type() != 'Q' || bytes.length - FramedMessage.HEADER_BYTES > MAX_BODY_BYTES) {
      return null;
    }
    Fields body = new Fields(bytes, FramedMessage.HEADER_BYTES, bytes.length);
    Entry entry = candidateFor('Q', body);
    if (entry == null || entry.verdictFor(view.get()) == null) {
      return null;
    }
    Parsed statement = entry.statementIn(body);
    return statement == null ? null : entry.text.withLiterals(body.rawString(), statement);
  }

  /**
   * Takes a Query or a Parse that a run has answered at once, by a {@link PlainQuery}'s verdict.
   */
  public void learn(WaitingMessage request, Verdict verdict) {
    byte[] bytes = request.message.bytes();
    Text text = request.text();
    if (bytes.length - FramedMessage.HEADER_BYTES > MAX_BODY_BYTES || !isOnlyQuery(text)) {
      return;
    }
    int hash = hashOf(request.type, bytes, FramedMessage.HEADER_BYTES, bytes.length);
    int slot = slotOf(hash);
    Entry known = entries[slot];
    boolean isKnown = known != null && known.hash == hash && known.handle.equals(verdict.handle);
    boolean isNew = sightings[slot] != hash;
    sightings[slot] = hash;
    if (isKnown || isNew) {
      return;
    }
    Template template = request.type == 'Q' ? Template.of(FramedMessage.toText(text.sql)) : null;
    int literals = text.statements().getFirst().literals().size();
    if (request.type == 'Q' && (template == null || template.countBlanks() != literals)) {
      return;
    }
    addedBytes += ENTRY_BYTES + (long) BYTES_PER_CHAR * bytes.length;
    if (addedBytes > maxBytes) {
      Arrays.fill(entries, null);
      addedBytes = 0;
    }
    entries[slot] = new Entry(request, hash, verdict, template);
  }

  /** Whether it has one statement, and no token, escape or anything that gets a notice. */
  private static boolean isOnlyQuery(Text text) {
    Traits traits = text.traits();
    return text.statements().size() == 1
        && text.phrase(0) == null
        && traits.givenToken == 0
        && !traits.namesOurs
        && traits.longNames.isEmpty()
        && text.sql.indexOf('\\') < 0;
  }

  private static int hashOf(char type, byte[] bytes, int start, int end) {
    return type == 'Q'
        ? Template.hashOf(bytes, start, end)
        : (int) Keys.hash(bytes, start, end - start);
  }

  private static int slotOf(int hash) {
    return (int) Keys.mix(hash) & (SLOTS - 1);
  }
}
