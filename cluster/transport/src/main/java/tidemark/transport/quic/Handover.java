package tidemark.transport.quic;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import tidemark.transport.wire.Envelope;

/** Passes messages from one event loop to another, a turn's worth at a time. */
final class Handover {
  private static final long MAX_BYTES = 128 << 20;

  private final Executor producer;
  private final Executor consumer;
  private final Consumer<List<Envelope>> onBatch;
  private final AtomicLong bytesInTransit = new AtomicLong();
  private List<Envelope> batch = new ArrayList<>();
  private long batchBytes;

  Handover(Executor producer, Executor consumer, Consumer<List<Envelope>> onBatch) {
    this.producer = producer;
    this.consumer = consumer;
    this.onBatch = onBatch;
  }

  /** Called on the producer. False if the message was dropped because the consumer is behind. */
  boolean add(Envelope message) {
    if (bytesInTransit.get() + batchBytes > MAX_BYTES) {
      return false;
    }
    if (batch.isEmpty()) {
      producer.execute(this::pass);
    }
    batch.add(message);
    batchBytes += message.framedBytes();
    return true;
  }

  private void pass() {
    List<Envelope> messages = batch;
    long bytes = batchBytes;
    batch = new ArrayList<>();
    batchBytes = 0;
    bytesInTransit.addAndGet(bytes);
    consumer.execute(
        () -> {
          bytesInTransit.addAndGet(-bytes);
          onBatch.accept(messages);
        });
  }
}
