package tidemark.forward;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tidemark.testkit.SimNode;

/** The far end of one of a simulated node's sockets: a client, or the application. */
final class Wire extends ChannelOutboundHandlerAdapter {
  final EmbeddedChannel channel = new EmbeddedChannel(this);
  final StringBuilder received = new StringBuilder();
  Consumer<String> onText = _ -> {};

  final SimNode node;
  private final List<ChannelPromise> untaken = new ArrayList<>();
  private boolean isStalled;

  Wire(SimNode node) {
    this.node = node;
  }

  /** Each {@code |} stands for a line's end. */
  Wire send(String text) {
    node.execute(
        () -> {
          if (channel.isOpen()) {
            channel.writeInbound(Unpooled.copiedBuffer(text.replace("|", "\r\n"), ISO_8859_1));
          }
        });
    return this;
  }

  void hangUp() {
    node.execute(
        () -> {
          var _ = channel.close();
        });
  }

  /** Sends TLS's {@code close_notify}, and leaves the socket open for the answer. */
  void endTls() {
    node.execute(() -> channel.pipeline().fireUserEventTriggered(SslCloseCompletionEvent.SUCCESS));
  }

  String text() {
    return received.toString().replace("\r\n", "|");
  }

  void setStalled(boolean stalls) {
    isStalled = stalls;
    while (!isStalled && !untaken.isEmpty()) {
      untaken.removeFirst().trySuccess();
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    String text = ((ByteBuf) message).toString(ISO_8859_1);
    ReferenceCountUtil.release(message);
    received.append(text);
    untaken.add(promise);
    onText.accept(text);
    node.execute(() -> setStalled(isStalled));
  }
}
