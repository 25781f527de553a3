package tidemark.transport.quic;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tidemark.transport.wire.Envelope;

/** Gathers messages into parcels. */
final class ParcelPacker {
  /** A parcel is larger only if one message is. */
  static final int FULL_BYTES = 64 << 10;

  private final Consumer<List<Envelope>> onParcel;
  private final List<Envelope> messages = new ArrayList<>();
  private int bytes;

  ParcelPacker(Consumer<List<Envelope>> onParcel) {
    this.onParcel = onParcel;
  }

  void add(Envelope message) {
    if (bytes + message.framedBytes() > FULL_BYTES) {
      finish();
    }
    messages.add(message);
    bytes += message.framedBytes();
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  void finish() {
    if (!messages.isEmpty()) {
      onParcel.accept(List.copyOf(messages));
      messages.clear();
      bytes = 0;
    }
  }
}
