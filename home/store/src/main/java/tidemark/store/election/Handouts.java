package tidemark.store.election;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;

/** What a leader reads from its disk for those that are behind: old entries, or a checkpoint. */
final class Handouts {
  private static final Logger LOG = LoggerFactory.getLogger(Handouts.class);
  private static final int PIECE_BYTES = 2 << 20;
  private static final int IDLE_TICKS = 120 * Peers.TICKS_A_SECOND;

  /** One node's requests, which are served one at a time. */
  private static final class Taker {
    boolean isBusy;
    long askedTick;
    long catchesUpUntilTick;

    // These belong to the reader.
    long offerId;
    OwnCopy.@Nullable Checkpoint checkpoint;

    void dropCheckpoint() {
      try {
        if (checkpoint != null) {
          checkpoint.delete();
        }
      } catch (IOException e) {
        LOG.warn("Cannot delete a checkpoint: {}", e.toString());
      }
      checkpoint = null;
    }
  }

  private interface Reading {
    Message run(Taker taker) throws IOException;
  }

  private final Scheduler scheduler;
  private final Executor reader;
  private final Peers peers;
  private final OwnCopy copy;
  private final RandomGenerator random;
  private final Map<String, Taker> takers = new TreeMap<>();

  Handouts(
      Scheduler scheduler, Executor reader, Peers peers, OwnCopy copy, RandomGenerator random) {
    this.scheduler = scheduler;
    this.reader = reader;
    this.peers = peers;
    this.copy = copy;
    this.random = random;
  }

  void onWant(String from, Point after) {
    long id = random.nextLong();
    serve(
        from,
        taker -> {
          taker.dropCheckpoint();
          List<byte[]> entries = copy.entriesAfter(after);
          if (entries != null) {
            return new Message.Entries(after, false, entries);
          }
          LOG.info(
              "Sending {} the whole mirror, since the log does not lead on from its copy", from);
          taker.offerId = id;
          taker.checkpoint = copy.checkpoint();
          return new Message.Offer(id, taker.checkpoint.manifest());
        });
  }

  void onPull(String from, Message.Pull pull) {
    serve(
        from,
        taker -> {
          OwnCopy.Checkpoint checkpoint = taker.checkpoint;
          if (checkpoint == null || taker.offerId != pull.id()) {
            return new Message.Piece(pull, new byte[0]);
          }
          OwnCopy.Part file = checkpoint.manifest().files().get(pull.file());
          int length = Math.clamp(file.bytes() - pull.offset(), 0, PIECE_BYTES);
          return new Message.Piece(pull, checkpoint.read(file.name(), pull.offset(), length));
        });
  }

  /** Whether a node is reading the log, and might never reach its end beside bulk work. */
  boolean isAnyCatchingUp() {
    return takers.values().stream().anyMatch(taker -> peers.tick() < taker.catchesUpUntilTick);
  }

  void expire() {
    new TreeMap<>(takers)
        .forEach(
            (name, taker) -> {
              if (peers.tick() - taker.askedTick > IDLE_TICKS) {
                forget(name);
              }
            });
  }

  void forget(String name) {
    Taker taker = takers.remove(name);
    if (taker != null) {
      reader.execute(taker::dropCheckpoint);
    }
  }

  void end() {
    List.copyOf(takers.keySet()).forEach(this::forget);
  }

  private void serve(String name, Reading reading) {
    Taker taker = takers.computeIfAbsent(name, _ -> new Taker());
    taker.askedTick = peers.tick();
    if (taker.isBusy) {
      return;
    }
    taker.isBusy = true;
    reader.execute(
        () -> {
          try {
            Message answer = reading.run(taker);
            scheduler.execute(() -> answer(name, taker, answer));
          } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot read what {} lacks of the mirror: {}", name, e.toString());
            taker.dropCheckpoint();
            scheduler.execute(() -> taker.isBusy = false);
          }
        });
  }

  private void answer(String name, Taker taker, Message answer) {
    taker.isBusy = false;
    if (taker.equals(takers.get(name))) {
      if (answer instanceof Message.Entries) {
        taker.catchesUpUntilTick = peers.tick() + Peers.TICKS_A_SECOND / 2;
      }
      peers.send(name, answer);
    }
  }
}
