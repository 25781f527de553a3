package tidemark.frontend.postgres;

import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.session.Script;
import tidemark.frontend.session.StatementContext;
import tidemark.frontend.wire.Inbox;

/**
 * Plays the queued messages on a fork of the namespace, to learn which statements they will run. It
 * calls what their turns will call, so it fails exactly where they will.
 */
final class LookAhead implements Script.Cursor {
  private final Inbox<Message> inbox;
  private final Namespace original;
  private @Nullable Namespace fork;
  private int nextMessage;
  private Message.@Nullable SimpleQuery query;
  private int nextStatement;

  /** Starts after the statement that is running, be it of {@code query} or an Execute. */
  LookAhead(Inbox<Message> inbox, Namespace namespace, Message.@Nullable SimpleQuery query) {
    this.inbox = inbox;
    this.original = namespace;
    this.query = query;
    this.nextStatement = query == null ? 0 : query.position + 1;
  }

  @Override
  public Script.Next next(StatementContext scope) {
    while (query == null) {
      Message message = inbox.peek(nextMessage++);
      if (message == null) {
        return Script.Gap.UNKNOWN;
      }
      if (message.type == 'S') {
        return endGroup(scope);
      }
      if (message.type == 'E') {
        return foresee(namespace().portal(message.portal));
      }
      if (!play(message, scope)) {
        return Script.Gap.UNKNOWN;
      }
    }
    if (nextStatement < query.statementCount()) {
      return foresee(query.portal(nextStatement++, scope));
    }
    query = null;
    return endGroup(scope);
  }

  @Override
  public void keepFailure(SqlException error) {
    if (query != null && nextStatement > 0) {
      query.failAt(nextStatement - 1, error);
    } else if (inbox.peek(nextMessage - 1) instanceof Message.Parse parse) {
      parse.failure = error;
    } else if (inbox.peek(nextMessage - 1) instanceof Message.Bind bind) {
      bind.failure = error;
    }
  }

  private Script.Next endGroup(StatementContext scope) {
    if (!scope.isExplicit() && inbox.peek(nextMessage) != null) {
      namespace().closePortals();
    }
    return Script.Gap.END_OF_GROUP;
  }

  private boolean play(Message message, StatementContext scope) {
    switch (message) {
      case Message.Bind bind -> {
        return namespace().bind(bind, scope);
      }
      case Message.Parse parse -> {
        return namespace().parse(parse, scope);
      }
      case Message.SimpleQuery next -> {
        namespace().closeUnnamed();
        query = next;
        nextStatement = 0;
      }
      case Message _ when message.type == 'D' && message.isOfPortal ->
          namespace().portal(message.portal);
      case Message _ when message.type == 'D' ->
          namespace().statement(message.statement).foreseeDescribe();
      case Message _ when message.type == 'C' -> namespace().close(message);
      default -> {
        return message.type == 'H';
      }
    }
    return true;
  }

  /** A portal that has run, or will have by then, is not run again by another Execute. */
  private Script.Next foresee(@Nullable Portal portal) {
    if (portal == null || portal.started || equals(portal.foreseenBy)) {
      return Script.Gap.UNKNOWN;
    }
    portal.foreseenBy = this;
    namespace().apply(portal.execution.statement());
    return portal.execution;
  }

  private Namespace namespace() {
    if (fork == null) {
      fork = original.fork();
    }
    return fork;
  }
}
