package tidemark.frontend.clients;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import io.netty.util.concurrent.FastThreadLocal;

/** Sizes what is read from clients. Short requests all land in one buffer of their thread's. */
public final class ReceiveBuffers extends AdaptiveRecvByteBufAllocator {
  /** A buffer that had shrunk to fit short requests would cut a longer one in two. */
  private static final int MIN_BYTES = 2 << 10;

  private static final int MAX_BYTES = 64 << 10;

  /** Every other client waits while one is being read. */
  private static final int READS_PER_TURN = 2;

  private static final FastThreadLocal<ByteBuf> SPARE =
      new FastThreadLocal<>() {
        @Override
        protected void onRemoval(ByteBuf spare) {
          spare.release();
        }
      };

  public ReceiveBuffers() {
    super(MIN_BYTES, MIN_BYTES, MAX_BYTES);
    maxMessagesPerRead(READS_PER_TURN);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new Reusing((ExtendedHandle) super.newHandle());
  }

  private static ByteBuf spare(ByteBufAllocator allocator) {
    ByteBuf spare = SPARE.getIfExists();
    // A connection that has not used up its last bytes keeps that buffer.
    if (spare == null || spare.refCnt() > 1) {
      SPARE.remove();
      spare = allocator.directBuffer(MIN_BYTES, MIN_BYTES);
      SPARE.set(spare);
    }
    return spare.clear().retain();
  }

  private static final class Reusing extends DelegatingHandle implements ExtendedHandle {
    private final ExtendedHandle sizes;

    Reusing(ExtendedHandle sizes) {
      super(sizes);
      this.sizes = sizes;
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      return guess() == MIN_BYTES ? spare(allocator) : super.allocate(allocator);
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier maybeMoreData) {
      return sizes.continueReading(maybeMoreData);
    }
  }
}
