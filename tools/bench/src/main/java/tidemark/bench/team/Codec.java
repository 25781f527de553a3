package tidemark.bench.team;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tidemark.bench.model.Chapter;
import tidemark.bench.model.Commit;
import tidemark.bench.model.Model;
import tidemark.bench.model.Progress;

/** Encodes writes and models as numbers of variable length: about ten bytes for a write. */
@SuppressWarnings("EnumOrdinal") // All generators of a run are the same build.
final class Codec {
  private static final int STATE_MESSAGE_BYTES = 1 << 18;
  private static final int ROW_FOLLOWS = 0;
  private static final Commit.Kind[] KINDS = Commit.Kind.values();
  private static final Progress.Outcome[] OUTCOMES = Progress.Outcome.values();

  private Codec() {}

  static Message encode(Chapter chapter) {
    ByteBuf out = Unpooled.buffer(64 + 12 * chapter.commits().size());
    out.writeLong(chapter.completeThrough());
    out.writeLong(chapter.highestSeen());
    out.writeLong(chapter.highestConfirmed());
    long ts = 0;
    for (Commit commit : chapter.commits()) {
      put(out, (commit.ts() - ts) * KINDS.length + commit.kind().ordinal());
      ts = commit.ts();
      putAll(out, commit.words());
      if (commit.kind() == Commit.Kind.SETTLED) {
        putAll(out, commit.found());
      }
    }
    return new Message(Message.Kind.CHAPTER, ByteBufUtil.getBytes(out));
  }

  static Chapter chapter(Message message) {
    ByteBuf in = Unpooled.wrappedBuffer(message.body());
    List<Commit> commits = new ArrayList<>();
    var chapter = new Chapter(commits, in.readLong(), in.readLong(), in.readLong());
    long ts = 0;
    while (in.isReadable()) {
      long head = get(in);
      ts += head / KINDS.length;
      Commit.Kind kind = KINDS[(int) (head % KINDS.length)];
      commits.add(
          kind == Commit.Kind.SETTLED
              ? new Commit(ts, kind, getAll(in), getAll(in))
              : new Commit(ts, kind, getAll(in)));
    }
    return chapter;
  }

  static Message encode(Progress progress) {
    ByteBuf out = Unpooled.buffer();
    out.writeLong(progress.completeThrough());
    out.writeLong(progress.highestSeen());
    put(out, progress.planned().size());
    progress.planned().forEach(words -> putAll(out, words));
    for (Progress.Ending ending : progress.endings()) {
      put(out, ending.number() * OUTCOMES.length + ending.outcome().ordinal());
      put(out, progress.highestSeen() - ending.ts());
    }
    return new Message(Message.Kind.PROGRESS, ByteBufUtil.getBytes(out));
  }

  static Progress progress(Message message) {
    ByteBuf in = Unpooled.wrappedBuffer(message.body());
    var progress = new Progress(new ArrayList<>(), new ArrayList<>(), in.readLong(), in.readLong());
    for (long remaining = get(in); remaining > 0; remaining--) {
      progress.planned().add(getAll(in));
    }
    while (in.isReadable()) {
      long head = get(in);
      progress
          .endings()
          .add(
              new Progress.Ending(
                  head / OUTCOMES.length,
                  OUTCOMES[(int) (head % OUTCOMES.length)],
                  progress.highestSeen() - get(in)));
    }
    return progress;
  }

  static void encode(Model model, Consumer<Message> messages) {
    var writer = new StateWriter(messages);
    model.copyTo(writer);
    writer.flush();
  }

  static void addState(Message message, Model model) {
    ByteBuf in = Unpooled.wrappedBuffer(message.body());
    Model.Contents intake = model.intake();
    int cell = -1;
    while (in.isReadable()) {
      int step = (int) get(in);
      if (step == ROW_FOLLOWS) {
        intake.row(get(in), get(in), in.readString((int) get(in), StandardCharsets.UTF_8));
      } else {
        cell += step;
        intake.cell(cell, get(in) << Integer.SIZE | get(in));
      }
    }
  }

  private static final class StateWriter implements Model.Contents {
    private final Consumer<Message> messages;
    private final ByteBuf out = Unpooled.buffer();
    private int lastCell = -1;

    StateWriter(Consumer<Message> messages) {
      this.messages = messages;
    }

    @Override
    public void cell(int cell, long difference) {
      put(out, cell - lastCell);
      lastCell = cell;
      // Cells often pack two small numbers.
      put(out, difference >>> Integer.SIZE);
      put(out, Integer.toUnsignedLong((int) difference));
      flushIfFull();
    }

    @Override
    public void row(long owner, long id, String otherColumns) {
      put(out, ROW_FOLLOWS);
      put(out, owner);
      put(out, id);
      put(out, ByteBufUtil.utf8Bytes(otherColumns));
      out.writeCharSequence(otherColumns, StandardCharsets.UTF_8);
      flushIfFull();
    }

    private void flushIfFull() {
      if (out.readableBytes() >= STATE_MESSAGE_BYTES) {
        flush();
      }
    }

    void flush() {
      messages.accept(new Message(Message.Kind.STATE, ByteBufUtil.getBytes(out)));
      out.clear();
      lastCell = -1;
    }
  }

  private static void putAll(ByteBuf out, long[] numbers) {
    put(out, numbers.length);
    for (long number : numbers) {
      put(out, number);
    }
  }

  private static long[] getAll(ByteBuf in) {
    long[] numbers = new long[(int) get(in)];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = get(in);
    }
    return numbers;
  }

  private static void put(ByteBuf out, long number) {
    long rest = number;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      out.writeByte((int) rest | 0x80);
    }
    out.writeByte((int) rest);
  }

  private static long get(ByteBuf in) {
    long number = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.readByte();
      number |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return number;
      }
    }
  }
}
