package tidemark.session.local;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.origin.LogSight;
import tidemark.passthrough.standby.Finding;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.base.Routing;
import tidemark.session.kept.Footprints;
import tidemark.session.kept.KeptAnswers;
import tidemark.session.kept.KeptAnswers.Part;
import tidemark.session.passage.Recorder;
import tidemark.session.requests.Asked;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.state.State;
import tidemark.sql.footprint.Footprint;

/** Puts one of the standby's answers among the {@link KeptAnswers}, as the primary's would be. */
record StandbyKeeping(
    Routing routing, Finding finding, Asked asked, Footprint footprint, LogSight sight) {
  static final FramedMessage PARSED = FramedMessage.of('1', _ -> {});

  /** Once the client has been told all that the answer says of its statement. */
  static void maybeKeep(Routing routing, Finding finding, Asked asked) {
    Finding.Replies replies = finding.replies();
    LogSight sight = routing.backend.sight(0, State.Staleness.DEFAULT.limitNanos());
    if (sight == null
        || sight.redefinedTs() > finding.sinceTs()
        || replies.isSuspended()
        || replies.hasNotices()
        || replies.bytes() > routing.kept.maxAnswerBytes
        || !Footprints.allowsTypes(asked.text(), sight.catalog())
        || (asked.bind() != null && Footprints.mayReadClock(asked.bind()))) {
      return;
    }
    Footprint footprint =
        routing.footprints.on(asked.text(), asked.settings(), sight.catalog()).footprint();
    if (footprint != null) {
      new StandbyKeeping(routing, finding, asked, footprint, sight).keepParts();
    }
  }

  /** Some messages, and then the runs of a result. */
  static byte[] joined(List<byte[]> result, @Nullable FramedMessage... before) {
    ByteWriter all = new ByteWriter();
    for (FramedMessage message : before) {
      all.raw(Objects.requireNonNull(message).bytes());
    }
    result.forEach(all::raw);
    return all.toBytes();
  }

  private void keepParts() {
    Finding.Replies replies = finding.replies();
    RoutedStatement statement = asked.statement();
    WaitingMessage bind = asked.bind();
    if (statement == null) {
      keep(Part.QUERY, null, null, joined(replies.result(), replies.columns()));
      return;
    }
    keep(Part.PARSE, new RoutedStatement(0, "", asked.text()), null, PARSED.bytes());
    if (bind == null) {
      byte[] description = joined(List.of(), replies.parameters(), replies.columns());
      keep(Part.STATEMENT_DESCRIPTION, statement, null, description);
    } else {
      keep(Part.PORTAL_DESCRIPTION, statement, bind, joined(List.of(), replies.columns()));
      keep(Part.EXECUTE, statement, bind, joined(replies.result()));
    }
  }

  private void keep(
      Part part,
      @Nullable RoutedStatement statement,
      @Nullable WaitingMessage bind,
      byte[] messages) {
    routing.kept.put(
        KeptAnswers.Question.of(part, asked.settings(), footprint, statement, bind),
        new KeptAnswers.Answer(
            messages,
            part.hasRows() ? finding.replies().rows() : 0,
            Recorder.dependenciesOf(part, footprint, statement, bind),
            finding.history(),
            finding.sinceTs(),
            finding.tokenTs()),
        sight);
  }
}
