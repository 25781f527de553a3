package tidemark.node.admin;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.frontend.postgres.OpenSessions;
import tidemark.net.Network;
import tidemark.net.Peer;

/**
 * Asks a site's caches about their sessions, and the home nodes which of PostgreSQL's processes
 * those hold. Nothing is sent or kept until an administrator asks.
 */
public final class SessionExchange {
  private static final Logger LOG = LoggerFactory.getLogger(SessionExchange.class);
  private static final long PATIENCE_NANOS = 3 * Scheduler.SECONDS;

  /** A home node's pool. */
  public interface Processes {
    /** Gives, on any thread, the server process that each of a site's streams holds, or 0. */
    void find(String site, Consumer<Map<UUID, Integer>> then);
  }

  enum Question {
    SESSIONS,
    PROCESSES,
    END
  }

  record Held(UUID stream, int pid) {}

  record Answer(List<OpenSessions.Facts> sessions, List<Held> processes, boolean hasEnded) {}

  /** By the nodes' names. */
  record Answers(Map<String, Answer> given, Set<String> silent) {}

  private record Round(Answers answers, Consumer<Answers> then) {}

  private final Scheduler scheduler;
  private final Network network;
  private final OpenSessions own;
  private final Processes processes;
  private final Map<Long, Round> rounds = new HashMap<>();
  private long lastRound;

  /** Call it on the scheduler's thread. */
  public SessionExchange(
      Scheduler scheduler, Network network, OpenSessions own, Processes processes) {
    this.scheduler = scheduler;
    this.network = network;
    this.own = own;
    this.processes = processes;
    lastRound = scheduler.nowNanos();
    network.listen(Network.Service.SESSIONS, this::onMessage);
  }

  Peer self() {
    return network.self();
  }

  /** The nodes may include this one. The session counts only for {@link Question#END}. */
  void ask(List<Peer> nodes, Question question, int session, Consumer<Answers> then) {
    long id = ++lastRound;
    Set<String> awaited = new TreeSet<>(nodes.stream().map(Peer::name).toList());
    rounds.put(id, new Round(new Answers(new TreeMap<>(), awaited), then));
    scheduler.schedule(PATIENCE_NANOS, () -> finish(id));
    byte[] message =
        new ByteWriter()
            .int64(id)
            .bool(false)
            .bytes(AdminJson.write(question))
            .int64(session)
            .toBytes();
    nodes.forEach(node -> send(node, message));
  }

  private void onMessage(Peer from, byte[] message) {
    ByteReader in = new ByteReader(message);
    long id = in.int64();
    boolean isAnswer = in.bool();
    if (!isAnswer) {
      answer(
          from,
          AdminJson.read(in.bytes(), Question.class),
          (int) in.int64(),
          answer ->
              send(
                  from,
                  new ByteWriter().int64(id).bool(true).bytes(AdminJson.write(answer)).toBytes()));
      return;
    }
    Answer answer = AdminJson.read(in.bytes(), Answer.class);
    Round round = rounds.get(id);
    if (round != null && round.answers.silent.remove(from.name())) {
      round.answers.given.put(from.name(), answer);
      if (round.answers.silent.isEmpty()) {
        finish(id);
      }
    }
  }

  private void answer(Peer asker, Question question, int session, Consumer<Answer> reply) {
    CompletableFuture<Answer> answer =
        switch (question) {
          case SESSIONS -> own.list().thenApply(all -> new Answer(all, List.of(), false));
          case PROCESSES -> processesOf(asker.site());
          case END -> {
            LOG.info("An administrator at {} asks to end the session {}", asker.name(), session);
            yield own.end(session)
                .thenApply(hasEnded -> new Answer(List.of(), List.of(), hasEnded));
          }
        };
    var _ = answer.thenAcceptAsync(reply, scheduler);
  }

  private CompletableFuture<Answer> processesOf(String site) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    processes.find(
        site,
        pids -> {
          List<Held> held =
              pids.entrySet().stream()
                  .filter(each -> each.getValue() != 0)
                  .map(each -> new Held(each.getKey(), each.getValue()))
                  .toList();
          answer.complete(new Answer(List.of(), held, false));
        });
    return answer;
  }

  private void send(Peer to, byte[] message) {
    network.send(to, Network.Service.SESSIONS, Network.Lane.AWAITED, message);
  }

  private void finish(long id) {
    Round round = rounds.remove(id);
    if (round != null) {
      round.then.accept(round.answers);
    }
  }
}
