package tidemark.bench.team;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.model.Chapter;
import tidemark.bench.model.Ledger;
import tidemark.bench.model.Model;
import tidemark.bench.model.Progress;
import tidemark.bench.report.Bulletin;

/**
 * A generator that has joined a hub. It reports straight to the hub, and gets the hub's stream from
 * its parent in the site, or from an ancestor if that fails. Without the hub its load goes on, but
 * later answers stay unchecked.
 */
public final class Member implements Team {
  private static final Duration RELAY_PATIENCE = Duration.ofSeconds(5);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);
  private static final int MAX_QUEUED_MESSAGES = 2000;

  private final Consumer<String> log;
  private final Link toHub;
  private final ServerSocket server;
  private final Seat seat;
  private final List<InetSocketAddress> sources = new ArrayList<>();
  private final Backlog backlog = new Backlog();
  private final BlockingQueue<Message> outbox = new LinkedBlockingQueue<>(MAX_QUEUED_MESSAGES);
  private final Thread sending;
  private volatile @Nullable Link source;
  private volatile boolean ended;

  /** Waits for the hub to listen. {@code run} is the options on which all generators must agree. */
  public Member(InetSocketAddress hub, String run, Map<String, Double> shares, Consumer<String> log)
      throws IOException, InterruptedException {
    this.log = log;
    toHub = connect(hub);
    server =
        Link.listen(
            new InetSocketAddress(toHub.localAddress(), 0),
            Hub.PATIENCE,
            link -> backlog.serve(link.read(), link),
            log);
    String host = toHub.localAddress().getHostAddress();
    String relay = (host.contains(":") ? "[" + host + "]" : host) + ":" + server.getLocalPort();
    try {
      toHub.write(Message.json(Message.Kind.HELLO, new Message.Hello(run, shares, relay)));
      Message reply = toHub.read();
      if (reply.kind() != Message.Kind.WELCOME) {
        throw new IOException("cannot join: " + reply.as(String.class));
      }
      Message.Welcome welcome = reply.as(Message.Welcome.class);
      seat = welcome.seat();
      welcome.relays().stream().map(Cluster::parseAddress).forEach(sources::add);
    } catch (IOException e) {
      server.close();
      toHub.close();
      throw e;
    }
    sources.add(hub);
    sending = Thread.ofPlatform().name("to-hub").daemon().start(this::send);
  }

  private static Link connect(InetSocketAddress hub) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(Hub.MAX_GATHERING_TIME);
    while (true) {
      try {
        return Link.to(hub, Hub.PATIENCE);
      } catch (IOException e) {
        if (hub.isUnresolved() || Instant.now().isAfter(deadline)) {
          throw new IOException("no hub is listening at " + hub, e);
        }
        Thread.sleep(RETRY_PAUSE);
      }
    }
  }

  @Override
  public Seat seat() {
    return seat;
  }

  @Override
  public Instant prepare(Model model) throws IOException {
    Message message = nextOfStream();
    for (; message.kind() == Message.Kind.STATE; message = nextOfStream()) {
      Codec.addState(message, model);
    }
    enqueue(Message.of(Message.Kind.READY));
    Instant start = Instant.ofEpochMilli(nextOfStream().as(Long.class));
    if (start.isBefore(Instant.now())) {
      throw new IOException("the run began before this generator was ready");
    }
    return start;
  }

  @Override
  public void exchange(Ledger ledger, Consumer<Chapter> chapters) {
    Thread.ofPlatform().name("progress").daemon().start(() -> report(ledger));
    Thread.ofPlatform().name("chapters").daemon().start(() -> follow(chapters));
  }

  private void report(Ledger ledger) {
    Progress progress;
    do {
      LockSupport.parkNanos(INTERVAL.toNanos());
      progress = ledger.takeProgress();
      enqueue(Codec.encode(progress));
    } while (!progress.isLast());
  }

  private void follow(Consumer<Chapter> chapters) {
    try {
      Chapter chapter;
      do {
        chapter = Codec.chapter(nextOfStream());
        chapters.accept(chapter);
      } while (!chapter.isLast());
    } catch (IOException e) {
      log.accept("later answers will not be checked: " + e.getMessage());
    }
    backlog.close();
  }

  /** Takes the next message from the best source that works, and offers it to followers. */
  private Message nextOfStream() throws IOException {
    while (!ended) {
      Link link = source;
      try {
        if (link == null) {
          link = Link.to(sources.getFirst(), sources.size() > 1 ? RELAY_PATIENCE : Hub.PATIENCE);
          source = link;
          link.write(Message.json(Message.Kind.FOLLOW, backlog.length()));
        }
        Message message = link.read();
        if (message.kind() != Message.Kind.HEARTBEAT) {
          backlog.add(message);
          return message;
        }
      } catch (IOException e) {
        source = null;
        if (link != null) {
          link.close();
        }
        if (sources.size() == 1) {
          throw new IOException("lost the hub's stream: " + e, e);
        }
        log.accept("lost the relay at " + sources.removeFirst() + "; asking the next");
      }
    }
    throw new IOException("this generator has left the run");
  }

  @Override
  public void publish(Bulletin bulletin) {
    enqueue(Message.json(Message.Kind.BULLETIN, bulletin));
  }

  /**
   * After an overflow the hub hears nothing more, since a gap would make it blame right answers.
   */
  private synchronized void enqueue(Message message) {
    if (!ended && !outbox.offer(message)) {
      ended = true;
    }
  }

  private void send() {
    try (toHub) {
      Message message;
      do {
        message = outbox.poll(1, TimeUnit.SECONDS);
        if (message == null) {
          message = Message.of(Message.Kind.HEARTBEAT);
        }
        toHub.write(message);
      } while (!ended && message.kind() != Message.Kind.GOODBYE);
    } catch (IOException | InterruptedException e) {
      log.accept("lost the hub: " + e);
      ended = true;
    }
  }

  @Override
  public void finish() throws InterruptedException {
    enqueue(Message.of(Message.Kind.GOODBYE));
    sending.join(Hub.PATIENCE);
  }

  @Override
  public void close() throws IOException {
    ended = true;
    backlog.close();
    Link following = source;
    try (toHub;
        following) {
      server.close();
    }
  }
}
