package tidemark.session.passage;

import java.util.List;
import tidemark.origin.LogSight;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.Note;
import tidemark.session.base.RoutedSession;
import tidemark.session.base.Routing;
import tidemark.session.requests.Portals;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.state.State;
import tidemark.session.state.SuspendedPortal;
import tidemark.session.text.Text;
import tidemark.session.text.Traits;

/** Keeps a {@link Passage}'s records of each request, as {@link Outbound} writes it. */
final class Dispatch {

  private final Passage passage;
  private final RoutedSession client;
  private final Outbound outbound;
  private final Recorder recorder;
  private final Settlement settlement;

  /** What the pipe was opened for. A read that fell back ceases to count so at any write. */
  private Note.Need need = Note.Need.WRITE;

  Dispatch(
      Passage passage,
      RoutedSession client,
      Outbound outbound,
      Recorder recorder,
      Settlement settlement) {
    this.passage = passage;
    this.client = client;
    this.outbound = outbound;
    this.recorder = recorder;
    this.settlement = settlement;
  }

  boolean hasFallenBack() {
    return need == Note.Need.FALLBACK;
  }

  void onWritten() {
    need = Note.Need.WRITE;
  }

  void write(List<WaitingMessage> requests, PassReason why, State state) {
    for (WaitingMessage request : requests) {
      if (!passage.isInGroup() && !request.isOfCopy() && request.type != 'H') {
        outbound.beginGroup(requests, state);
        SuspendedPortal.among(state.portals).forEach(this::handOver);
      }
      outbound.handOverPortal(request, state);
      if (settlement.presumptions.hasAny() && outbound.mayCommitEarlier(request)) {
        outbound.note(new Note.Prove());
      }
      if (request.type == 'Q' || request.type == 'B' || request.type == 'F') {

        if (hasFallenBack() && !CatchUp.mayDelay(outbound.textOf(request))) {
          onWritten();
        }
        settlement.writes.add(request, client.namespace);
        passage.transaction.onRun(request.portal, outbound.textOf(request), state.settings);
        Note presume =
            settlement.presumptions.onRun(
                outbound.textOf(request), request.type == 'Q', passage.hasTemporaries());
        if (presume != null) {
          outbound.note(presume);
        }
      }
      if (Awaited.endsGroup(request.type) && passage.transaction.wantsNews()) {
        outbound.note(new Note.AskSoFar());
      }
      recorder.send(request, () -> outbound.send(request, why, state));
      passage.replies.onSent(request.type);
      if (Awaited.endsGroup(request.type)) {
        outbound.outlook.endGroup();
        client.namespace.endGroup();
      }
    }
  }

  private void handOver(String name, SuspendedPortal portal) {
    outbound.handOver(name, portal);
    passage.transaction.onBound(name);
    client.state.portals = Portals.without(client.state.portals, name);
  }

  void takeOwnChanges(List<WaitingMessage> requests, State state) {
    Routing routing = client.routing;
    outbound.ownSettings.noteStaleness(state);
    settlement.ownChanges.onSend(requests, outbound::textOf);
    LogSight sight = routing.backend.sight(0, State.Staleness.DEFAULT.limitNanos());
    outbound.snapshot.onSend(
        Math.max(state.token, sight == null ? 0 : sight.closedTs()), routing.nowNanos() | 1);
  }

  /** A token that was never issued fails reads, but no write, and nothing that takes it back. */
  boolean onlyReads(List<WaitingMessage> requests) {
    List<Traits> all = traitsOf(requests);
    return all.stream().anyMatch(traits -> traits.reads)
        && all.stream().allMatch(traits -> traits.hasNoWrite);
  }

  List<Traits> traitsOf(List<WaitingMessage> requests) {
    return WaitingMessage.textsOf(requests, outbound::textOf).stream().map(Text::traits).toList();
  }

  /** Gives what a pipe is opened for that begins with these. */
  Note.Need onNewPipe(List<WaitingMessage> requests, boolean isFallback) {
    need = needOf(requests, isFallback);
    return need;
  }

  /**
   * A transaction that has fallen back has done nothing but read so far. A token is handed over
   * ahead of a write, and so has the same place in the queue.
   */
  private Note.Need needOf(List<WaitingMessage> requests, boolean isFallback) {
    List<Traits> all = traitsOf(requests);
    if (isFallback && all.stream().noneMatch(traits -> traits.writes)) {
      return Note.Need.FALLBACK;
    }
    if (all.stream().allMatch(traits -> traits.namesOurs && traits.isPlainHandOver)
        && !all.isEmpty()) {
      return Note.Need.WRITE;
    }
    return client.state.status == 'I' && all.stream().allMatch(traits -> traits.onlyReads)
        ? Note.Need.READ
        : Note.Need.WRITE;
  }
}
