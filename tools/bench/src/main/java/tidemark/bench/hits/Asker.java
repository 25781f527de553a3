package tidemark.bench.hits;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/** One connection, which sends its next pipeline as soon as the last has been answered. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures arrive at exceptionCaught.
final class Asker extends ByteToMessageDecoder {
  /**
   * What all connections share.
   *
   * @param requests each key's, encoded ahead so that the client costs little
   * @param failure completes with the first
   */
  record Run(
      Dialect dialect,
      List<byte[]> requests,
      int pipeline,
      LongAdder answered,
      CompletableFuture<Throwable> failure) {}

  private final Run run;
  private int awaited;

  Asker(Run run) {
    this.run = run;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    ByteBuf out = context.alloc().ioBuffer();
    run.dialect.open(out);
    ask(context, out);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    for (Dialect.Heard heard = run.dialect.hear(in);
        heard != Dialect.Heard.NOTHING_YET;
        heard = run.dialect.hear(in)) {
      if (heard == Dialect.Heard.VALUE && --awaited == 0) {
        run.answered.add(run.pipeline);
        ask(context, context.alloc().ioBuffer(run.pipeline * run.requests.getLast().length + 8));
      }
    }
  }

  private void ask(ChannelHandlerContext context, ByteBuf out) {
    for (; awaited < run.pipeline; awaited++) {
      out.writeBytes(run.requests.get(ThreadLocalRandom.current().nextInt(run.requests.size())));
    }
    run.dialect.endPipeline(out);
    context.writeAndFlush(out, context.voidPromise());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    run.failure.complete(new IllegalStateException("the server closed a connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    run.failure.complete(cause.getCause() == null ? cause : cause.getCause());
    context.close();
  }
}
