package tidemark.bench.load;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import tidemark.bench.model.Checker;
import tidemark.bench.model.Commit;
import tidemark.bench.model.Progress;
import tidemark.bench.workload.Workload;

/**
 * Streams this generator's writes to the run's other generators, and theirs to the checker. If a
 * peer is lost, answers later than its last news stay unchecked.
 */
final class Peers implements AutoCloseable {
  private static final int MAGIC = 0x746d6231;
  private static final int MAX_QUEUED_MESSAGES = 50_000;
  private static final long PAUSE_MILLIS_PER_PEER = 10;
  private static final long MAX_PAUSE_MILLIS = 400;
  private static final Progress FINISHED = new Progress(List.of(), Long.MAX_VALUE, 0);

  private final Workload workload;
  private final Checker checker;
  private final List<InetSocketAddress> addresses;
  private final int self;
  private final Consumer<String> log;
  private final ServerSocket server = new ServerSocket();
  private final List<BlockingQueue<Progress>> outboxes = new CopyOnWriteArrayList<>();
  private final List<Thread> senders = new ArrayList<>();

  Peers(
      List<InetSocketAddress> addresses,
      int self,
      Workload workload,
      Checker checker,
      Consumer<String> log)
      throws IOException {
    this.addresses = addresses;
    this.self = self;
    this.workload = workload;
    this.checker = checker;
    this.log = log;
    if (addresses.size() > 1) {
      server.setReuseAddress(true);
      server.bind(addresses.get(self), addresses.size());
      Thread.startVirtualThread(this::accept);
    }
  }

  void connect(Instant deadline) throws IOException, InterruptedException {
    for (int peer = 0; peer < addresses.size(); peer++) {
      if (peer != self) {
        Socket socket = connect(addresses.get(peer), deadline);
        var outbox = new LinkedBlockingQueue<Progress>(MAX_QUEUED_MESSAGES);
        outboxes.add(outbox);
        senders.add(Thread.startVirtualThread(() -> send(socket, outbox)));
      }
    }
  }

  private static Socket connect(InetSocketAddress address, Instant deadline)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return new Socket(address.getAddress(), address.getPort());
      } catch (IOException e) {
        if (Instant.now().isAfter(deadline)) {
          throw new IOException(
              "the generator at " + address + " was not listening by the start time", e);
        }
        Thread.sleep(100);
      }
    }
  }

  /**
   * A peer whose queue overflows hears nothing more, since a gap would make it blame right answers.
   */
  void publish(Progress progress) {
    outboxes.removeAll(outboxes.stream().filter(outbox -> !outbox.offer(progress)).toList());
  }

  /** Tells the others that no more writes will come. */
  void finish() {
    publish(FINISHED);
    outboxes.clear();
  }

  private void send(Socket socket, BlockingQueue<Progress> outbox) {
    try (socket;
        var out =
            new DataOutputStream(
                new BufferedOutputStream(
                    new DeflaterOutputStream(socket.getOutputStream(), true), 1 << 16))) {
      out.writeInt(MAGIC);
      out.writeInt(self);
      Progress progress;
      do {
        progress = outbox.take();
        encode(progress, out);
        if (outbox.isEmpty()) {
          out.flush();
          // With many generators, a packet to each at every step would crowd the network under
          // test.
          Thread.sleep(Math.min(MAX_PAUSE_MILLIS, PAUSE_MILLIS_PER_PEER * (addresses.size() - 2)));
        }
      } while (progress.completeThrough() != Long.MAX_VALUE);
    } catch (IOException | InterruptedException e) {
      outboxes.remove(outbox);
      log.accept("lost the generator at " + socket.getRemoteSocketAddress() + ": " + e);
    }
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = server.accept();
        Thread.startVirtualThread(() -> receive(socket));
      }
    } catch (IOException e) {
      if (!server.isClosed()) {
        log.accept("cannot accept other generators: " + e);
      }
    }
  }

  private void receive(Socket socket) {
    try (socket;
        var in =
            new DataInputStream(
                new BufferedInputStream(
                    new InflaterInputStream(socket.getInputStream()) {
                      // The default claims that more is there, and the buffer would block for it.
                      @Override
                      public int available() {
                        return 0;
                      }
                    }))) {
      int peer = in.readInt() == MAGIC ? in.readInt() : -1;
      if (peer < 0 || peer >= addresses.size() || peer == self) {
        throw new IOException("not another generator of this run");
      }
      Progress progress;
      do {
        progress = decode(in);
        checker.onProgress(peer, progress);
      } while (progress.completeThrough() != Long.MAX_VALUE);
    } catch (IOException e) {
      log.accept("lost the writes of " + socket.getRemoteSocketAddress() + ": " + e);
    }
  }

  private static void encode(Progress progress, DataOutputStream out) throws IOException {
    out.writeInt(progress.commits().size());
    for (Commit commit : progress.commits()) {
      out.writeLong(commit.commitTs());
      out.writeBoolean(commit.outcomeUnknown());
      out.writeByte(commit.write().words().length);
      for (long word : commit.write().words()) {
        out.writeLong(word);
      }
    }
    out.writeLong(progress.completeThrough());
    out.writeLong(progress.highestSeen());
  }

  private Progress decode(DataInputStream in) throws IOException {
    List<Commit> commits = new ArrayList<>();
    for (int remaining = in.readInt(); remaining > 0; remaining--) {
      long commitTs = in.readLong();
      boolean outcomeUnknown = in.readBoolean();
      long[] words = new long[in.readUnsignedByte()];
      for (int i = 0; i < words.length; i++) {
        words[i] = in.readLong();
      }
      commits.add(new Commit(commitTs, outcomeUnknown, workload.write(words)));
    }
    return new Progress(commits, in.readLong(), in.readLong());
  }

  @Override
  public void close() throws IOException {
    try (server) {
      for (Thread sender : senders) {
        sender.join(Duration.ofSeconds(10));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
