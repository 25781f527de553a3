package tidemark.transport.quic;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.function.Consumer;
import tidemark.core.ByteReader;
import tidemark.transport.wire.Envelope;

/** Puts parcels together from their shards, and delivers each once. Bad input throws 08P01. */
public final class ParcelReceiver {
  /** A repeat that comes more than this many parcels late is delivered again. */
  private static final int REMEMBERED_PARCELS = 1 << 16;

  /** Beyond this, the oldest unfinished parcel is given up. */
  private static final int MAX_UNFINISHED_BYTES = 2 << 20;

  private final Consumer<Envelope> deliver;
  private final BitSet delivered = new BitSet(REMEMBERED_PARCELS);
  private final LinkedHashMap<Long, Assembly> unfinished = new LinkedHashMap<>();
  private long highestId;
  private int unfinishedBytes;

  public ParcelReceiver(Consumer<Envelope> deliver) {
    this.deliver = deliver;
  }

  public void onDatagram(byte[] datagram) {
    if (Arrays.equals(datagram, Shard.PING)) {
      return;
    }
    Shard shard = Shard.decode(datagram);
    if (wasDelivered(shard.parcelId())) {
      return;
    }
    if (Shard.dataShards(shard.parcelBytes()) == 1) {
      onWholeParcel(shard.payload());
      return;
    }
    Assembly assembly = unfinished.get(shard.parcelId());
    if (assembly == null) {
      while (unfinishedBytes > MAX_UNFINISHED_BYTES) {
        forget(unfinished.firstEntry().getKey());
      }
      assembly = new Assembly(shard.parcelBytes());
      unfinished.put(shard.parcelId(), assembly);
      unfinishedBytes += shard.parcelBytes();
    }
    byte[] whole = assembly.add(shard);
    if (whole != null) {
      forget(shard.parcelId());
      onWholeParcel(whole);
    }
  }

  public void onWholeParcel(byte[] encoded) {
    Parcel parcel = Parcel.decode(encoded);
    if (parcel.id() < 0) {
      throw ByteReader.malformed();
    }
    if (!wasDelivered(parcel.id())) {
      remember(parcel.id());
      forget(parcel.id());
      parcel.messages().forEach(deliver);
    }
  }

  private void forget(long id) {
    Assembly assembly = unfinished.remove(id);
    if (assembly != null) {
      unfinishedBytes -= assembly.parcelBytes();
    }
  }

  private boolean wasDelivered(long id) {
    return id <= highestId && id > highestId - REMEMBERED_PARCELS && delivered.get(slot(id));
  }

  private void remember(long id) {
    for (long ahead = Math.min(id - highestId, REMEMBERED_PARCELS); ahead > 0; ahead--) {
      delivered.clear(slot(highestId + ahead));
    }
    highestId = Math.max(highestId, id);
    if (id > highestId - REMEMBERED_PARCELS) {
      delivered.set(slot(id));
    }
  }

  private static int slot(long id) {
    return Math.floorMod(id, REMEMBERED_PARCELS);
  }
}
