package tidemark.session.passage;

import java.util.Objects;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.base.RoutedSession;
import tidemark.session.text.LiteralSettings;
import tidemark.session.wire.Output;

/** Keeps a {@link Passage}'s records of each reply, and passes on those that are the client's. */
final class Inbound {

  private final Passage passage;
  private final RoutedSession client;
  private final Awaited<Outbound.Sent> awaited;
  private final Outbound outbound;
  private final Recorder recorder;
  private final Settlement settlement;
  private GroupProgress answering = new GroupProgress();

  Inbound(
      Passage passage,
      RoutedSession client,
      Awaited<Outbound.Sent> awaited,
      Outbound outbound,
      Recorder recorder,
      Settlement settlement) {
    this.passage = passage;
    this.client = client;
    this.awaited = awaited;
    this.outbound = outbound;
    this.recorder = recorder;
    this.settlement = settlement;
  }

  GroupProgress answering() {
    return answering;
  }

  void onGroupEnd() {
    answering = new GroupProgress();
  }

  void forward(FramedMessage reply) {
    answering.onForwarded(reply);
    passage.replies.add(reply);
  }

  void take(FramedMessage reply, Output out) {
    outbound.onReply();
    if (client.admission.isProvisional()) {
      // Home has run something, so its own look has found the login good.
      client.admission.confirm();
    }
    settlement.cover(reply, out);
    if (reply.type() == 'E' && reply.isFatal()) {
      passage.onFatal(reply, out);
    } else if (reply.type() != 'E' || !wouldSkipQuery()) {
      match(reply, out);
    } else if (awaited.hasLaterGroup() || passage.isInGroup()) {
      passage.onFailure(true, out);
    } else {
      match(reply, out);
      passage.endSkipping();
    }
  }

  /** Whether only messages of ours stand before a Query, for which the client sends no Sync. */
  private boolean wouldSkipQuery() {
    Awaited.Request<Outbound.Sent> theirs = awaited.first(request -> !request.remark().isOurs());
    return theirs != null
        && theirs.endsGroup()
        && theirs.type() != 'S'
        && !theirs.equals(awaited.first());
  }

  private void match(FramedMessage reply, Output out) {
    Awaited.Request<Outbound.Sent> request = awaited.onReply(reply.type());
    outbound.outlook.reopenGroupIf(awaited.skips());
    Outbound.Sent sent = request == null ? null : request.remark();
    if (request != null) {
      if (absorbs(request, reply, out)) {
        return;
      }
      follow(request, reply, out);
    }
    if (outbound.snapshot.isSurelyOne()) {
      outbound.snapshot.own.onReply(reply, client.state.token);
    }
    recorder.onReply(reply);
    passage.saves.onReply(reply);
    passage.descriptions.onReply(reply);
    reply = passage.signals.amend(reply);
    if (reply == null) {
      return;
    }
    switch (reply.type()) {
      case 'Z' -> {
        passage.onReady(reply.status(), out);
        return;
      }
      case 'S' -> {
        client.reporter.pass(reply, client.initial.settings, out);
        return;
      }
      case 'A' -> {
        client.reporter.notify(reply, client.state, out);
        return;
      }
      case 'E' -> {
        settlement.onError();
        passage.saves.onError(reply, sent == null ? null : sent.text());
        answering.fail();
        client.reporter.reportLabels(client.state, out);
        forward(ForcedFailure.translate(reply));
        return;
      }
      default -> {}
    }
    forward(
        sent != null && reply.type() == 'T'
            ? outbound.movedCursors.restore(reply, sent.subject())
            : reply);
    if (sent != null && !sent.changes().isEmpty() && changesStatements(reply)) {
      passage.replies.keep();
    }
    if (sent != null
        && reply.type() == 'C'
        && (sent.mayCommit() || outbound.outlook.mayRunAlone())
        && !settlement.isHarmless()) {
      passage.replies.markCommit();
    }
  }

  /** Takes a reply to what the client knows nothing of, and says whether it was one. */
  private boolean absorbs(Awaited.Request<Outbound.Sent> request, FramedMessage reply, Output out) {
    Outbound.Sent sent = request.remark();
    if (sent.skipsRows() && "Ds".indexOf(reply.type()) >= 0) {
      return true;
    }
    if (sent.isOurs() && sent.described() != null && reply.type() == 'D') {
      sent.described().literals = LiteralSettings.shownIn(reply);
      return true;
    }
    if (sent.isOurs() && request.type() == 'D' && "tTn".indexOf(reply.type()) >= 0) {
      Objects.requireNonNull(sent.described()).remember(reply);
      if (reply.type() != 't') {
        passage.descriptions.onReply(reply);
      }
      return true;
    }
    if ((sent.isOurs() || answering.isInUpdate()) && reply.type() == 'D') {
      if (OwnSettings.isTooLow(reply, client.state.token)) {
        // What follows would show a token that does not cover the session's writes.
        passage.onFailure(true, out);
      }
      return true;
    }
    return isUnseen(sent, reply);
  }

  private void follow(Awaited.Request<Outbound.Sent> request, FramedMessage reply, Output out) {
    Outbound.Sent sent = request.remark();
    if (sent.described() != null) {
      sent.described().remember(reply);
    }
    if (sent.text() != null) {
      outbound.movedCursors.onReply(sent.subject(), reply);
      settlement.onReply(sent.text(), reply, out);
      outbound.snapshot.onReply(sent.text(), reply);
      if (request.type() == 'Q'
          ? reply.type() == 'Z' && !answering.hasFailed()
          : reply.type() == 'C') {
        settlement.ownChanges.onRun(sent.text());
      }
    }
    if (sent.onReply() != null) {
      sent.onReply().accept(reply);
    }
    if (!request.remark().changes().isEmpty()) {
      boolean isDone = changesStatements(reply);
      if (isDone || reply.type() == 'Z') {
        passage.settleChanges(request, isDone);
      }
    }
  }

  private static boolean changesStatements(FramedMessage reply) {
    String tag = reply.type() == 'C' ? FramedMessage.string(reply.body()) : "";
    return "13".indexOf(reply.type()) >= 0
        || tag.startsWith("DEALLOCATE")
        || tag.equals("DISCARD ALL");
  }

  /** Whether it answers an update of {@link OwnSettings}, which has not failed. */
  private boolean isUnseen(Outbound.Sent sent, FramedMessage reply) {
    boolean mayUpdate = sent.text() != null && sent.text().traits().showsOurs;
    if (mayUpdate && OwnSettings.beginsUpdate(reply)) {
      answering.beginUpdate();
      return true;
    }
    boolean isUnseen =
        (sent.isOurs() || answering.isInUpdate()) && "123C".indexOf(reply.type()) >= 0;
    if (reply.type() == 'C') {
      answering.onCompleted();
    }
    return isUnseen;
  }
}
