package tidemark.frontend.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/**
 * Gathers each request's body. Unlike Netty's aggregator it never answers by itself, which would
 * overtake the responses that are still due, and it tells how much it holds.
 */
final class RequestReader extends ChannelInboundHandlerAdapter {
  static final int MAX_BODY_BYTES = 4 << 20;

  /**
   * A request that has arrived whole.
   *
   * @param refusal if not null, the response to it, after which the connection is of no more use
   */
  record Received(HttpRequest head, byte[] body, HttpRoute.@Nullable Response refusal) {}

  /** A request whose client waits for a go-ahead before it sends the body. */
  record AwaitingContinue() {}

  private @Nullable HttpRequest head;
  private ByteWriter body = new ByteWriter();
  private boolean refused;
  private long begunRequests;

  /** How many requests have begun to arrive. */
  long begunRequests() {
    return begunRequests;
  }

  /** How much has come of a body that is not yet whole. */
  int bodyBytes() {
    return body.size();
  }

  int heldBytes() {
    return body.array().length;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (!refused) {
        read(context, (HttpObject) message);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void read(ChannelHandlerContext context, HttpObject part) {
    if (part instanceof HttpRequest request) {
      head = request;
      begunRequests++;
    }
    HttpRequest request = Objects.requireNonNull(head);
    int arriving = part instanceof HttpContent content ? content.content().readableBytes() : 0;
    if (part.decoderResult().isFailure()) {
      refuse(context, 400, SqlState.PROTOCOL_VIOLATION, "malformed or oversized HTTP request");
    } else if (Math.max(HttpUtil.getContentLength(request, 0L), body.size() + (long) arriving)
        > MAX_BODY_BYTES) {
      String problem = "the body is larger than " + (MAX_BODY_BYTES >> 20) + " MiB";
      refuse(context, 413, SqlState.PROGRAM_LIMIT_EXCEEDED, problem);
    } else if (part instanceof HttpContent content) {
      body.raw(ByteBufUtil.getBytes(content.content()));
      if (part instanceof LastHttpContent) {
        context.fireChannelRead(new Received(request, body.toBytes(), null));
        body = new ByteWriter();
      }
    } else if (HttpUtil.is100ContinueExpected(request)) {
      context.fireChannelRead(new AwaitingContinue());
    }
  }

  private void refuse(ChannelHandlerContext context, int status, String state, String problem) {
    refused = true;
    body = new ByteWriter();
    HttpRoute.Response refusal = QueryJson.error(status, new SqlException(state, problem), 0);
    context.fireChannelRead(new Received(Objects.requireNonNull(head), new byte[0], refusal));
  }
}
