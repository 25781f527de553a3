package tidemark.forward.link;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslCloseCompletionEvent;

/** Takes the end of TLS for a hang-up, since a peer may keep its socket open for the answer. */
public final class CloseAfterTls extends ChannelInboundHandlerAdapter {
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslCloseCompletionEvent) {
      var _ = context.close();
    }
    context.fireUserEventTriggered(event);
  }
}
