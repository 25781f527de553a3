package tidemark.store.election;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A spell of following one leader. A node that is behind asks for what it lacks, at its own pace,
 * until the leader has the rest in memory. From then on it is in step, and is sent every entry.
 */
final class Pursuit implements Role {
  private static final int RETRY_TICKS = Peers.TICKS_A_SECOND;

  /** One that is in step asks again before the leader would leave it behind. */
  private static final int QUICK_RETRY_TICKS = 2;

  /** So many may be on their way when the leader changes. */
  private static final int FEW_ENTRIES = 16;

  /** A disk that has stalled for longer holds up no copying. */
  private static final int STALLED_TICKS = 5 * Peers.TICKS_A_SECOND;

  /** A checkpoint on its way, and the piece that is wanted next; null while one is being stored. */
  private record Download(Message.Offer offer, Message.@Nullable Pull next) {}

  private final String leader;
  private final Peers peers;
  private final OwnLog log;
  private final Runnable reopen;

  private @Nullable Download download;
  private boolean isInStep;

  /** The node is behind until it has stored this entry. */
  private long currentFromIndex = -1;

  private long asksAtTick;

  Pursuit(String leader, Peers peers, OwnLog log, Runnable reopen) {
    this.leader = leader;
    this.peers = peers;
    this.log = log;
    this.reopen = reopen;
  }

  String leader() {
    return leader;
  }

  boolean isInStep() {
    return isInStep;
  }

  /** Whether it has been found to lack entries, and has yet to store them. */
  boolean isBehind() {
    return log.storedIndex() < currentFromIndex;
  }

  /** Asks for what is lacking, unless it has just done so. */
  void maybeAsk() {
    if (log.state() != OwnLog.State.OPEN) {
      isInStep = false;
    }
    if (log.state() != OwnLog.State.REPLACING) {
      download = null;
    }
    if (download != null && download.next != null) {
      ask(download.next);
    } else if (log.state() == OwnLog.State.OPEN && !isInStep && !log.isBacklogged()) {
      ask(new Message.Want(log.head()));
    }
  }

  void onMessage(Message message) {
    boolean isOpen = log.state() == OwnLog.State.OPEN;
    switch (message) {
      case Message.Standing standing when isInStep -> {
        isInStep = standing.stage() != Stage.LEADING || standing.followers().contains(peers.self());
        currentFromIndex = isInStep ? currentFromIndex : Long.MAX_VALUE;
        sendReceipt();
      }
      case Message.Entries entries when isOpen && !log.isFull() -> onEntries(entries);
      case Message.Offer offer when isOpen && !isInStep -> {
        currentFromIndex = Long.MAX_VALUE;
        log.beginReplacing();
        pull(offer, 0, 0);
      }
      case Message.Piece piece when download != null && piece.pull().equals(download.next) ->
          onPiece(Objects.requireNonNull(download).offer, piece);
      default -> {}
    }
  }

  private void onEntries(Message.Entries message) {
    Point point = message.after();
    long lastIndex = point.index() + message.entries().size();
    for (byte[] entry : message.entries()) {
      if (point.equals(log.head())) {
        log.add(entry);
        point = log.head();
        log.releaseThrough(point.index(), message.isLive() && point.index() == lastIndex);
      } else {
        point = point.after(entry);
      }
    }
    if (point.equals(log.head())) {
      if (!message.isLive()) {
        currentFromIndex = Long.MAX_VALUE;
      } else if (currentFromIndex == Long.MAX_VALUE || message.entries().size() > FEW_ENTRIES) {
        currentFromIndex = lastIndex;
      }
      isInStep = message.isLive();
      asksAtTick = 0;
      sendReceipt();
      maybeAsk();
    } else if (point.index() > log.head().index()) {
      ask(new Message.Want(log.head()));
    }
  }

  private void sendReceipt() {
    boolean isBacklogged = log.isBacklogged() && log.lagTicks() < STALLED_TICKS;
    peers.send(leader, new Message.Receipt(log.head(), isBacklogged));
  }

  private void onPiece(Message.Offer offer, Message.Piece piece) {
    if (piece.bytes().length == 0) {
      reopen.run();
      return;
    }
    int file = piece.pull().file();
    OwnCopy.Part part = offer.manifest().files().get(file);
    long end = piece.pull().offset() + piece.bytes().length;
    boolean isWhole = end >= part.bytes();
    download = new Download(offer, null);
    log.receive(
        part.name(),
        piece.bytes(),
        () -> pull(offer, isWhole ? file + 1 : file, isWhole ? 0 : end));
  }

  private void pull(Message.Offer offer, int file, long offset) {
    if (file == offer.manifest().files().size()) {
      log.install(offer.manifest().point(), reopen);
    } else {
      download = new Download(offer, new Message.Pull(offer.id(), file, offset));
    }
    asksAtTick = 0;
    maybeAsk();
  }

  private void ask(Message request) {
    if (peers.tick() >= asksAtTick) {
      asksAtTick = peers.tick() + (isInStep ? QUICK_RETRY_TICKS : RETRY_TICKS);
      peers.send(leader, request);
    }
  }

  @Override
  public void end() {
    if (log.state() == OwnLog.State.REPLACING) {
      reopen.run();
    }
  }
}
