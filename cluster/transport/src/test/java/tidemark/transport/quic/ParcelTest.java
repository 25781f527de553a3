package tidemark.transport.quic;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.transport.TestCluster.randomBytes;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.transport.wire.Envelope;

class ParcelTest {
  private final List<Envelope> delivered = new ArrayList<>();
  private final ParcelReceiver receiver = new ParcelReceiver(delivered::add);

  private static byte[] parcel(long id, byte[] body) {
    return new Parcel(id, List.of(Envelope.of(Service.FEED, Lane.LIVE, body))).encode();
  }

  @Test
  void anyShardsThatAreAsManyAsTheDataShardsGiveTheParcelBackOnce() {
    Random random = new Random(1);
    for (int id = 1; id <= 400; id++) {
      int limit = id % 20 == 0 ? Shard.MAX_PARCEL_BYTES - 16 : 9000;
      byte[] body = randomBytes(random.nextInt(limit), id);
      byte[] parcel = parcel(id, body);
      int needed = Shard.dataShards(parcel.length);
      int spares = random.nextInt(Math.min(60, ReedSolomon.MAX_SHARDS - needed + 1));
      List<Shard> shards = new ArrayList<>(Shard.cut(id, parcel, spares));
      Collections.shuffle(shards, random);
      delivered.clear();
      for (int i = 0; i < shards.size(); i++) {
        receiver.onDatagram(shards.get(i).encode());
        receiver.onDatagram(shards.get(i).encode());
        assertEquals(i + 1 < needed ? 0 : 1, delivered.size());
      }
      receiver.onWholeParcel(parcel);
      assertEquals(1, delivered.size());
      assertArrayEquals(body, delivered.getFirst().body());
    }
  }

  @Test
  void aNewParcelIsNeverTakenForARepeatOfAnOldOne() {
    long[] ids = {1, 65_537, 2, 65_536, 200_000, 131_073, 196_609, Long.MAX_VALUE, 3};
    for (long id : ids) {
      receiver.onWholeParcel(parcel(id, new byte[0]));
    }
    assertEquals(ids.length, delivered.size());
  }

  @Test
  void theOldestUnfinishedParcelIsGivenUpWhenTooManyPileUp() {
    List<List<Shard>> parcels = new ArrayList<>();
    for (int id = 0; id < 2000; id++) {
      parcels.add(Shard.cut(id, parcel(id, new byte[2000]), 0));
      receiver.onDatagram(parcels.getLast().getFirst().encode());
    }
    receiver.onDatagram(parcels.getFirst().getLast().encode());
    assertEquals(0, delivered.size());
    receiver.onDatagram(parcels.getLast().getLast().encode());
    assertEquals(1, delivered.size());
  }

  @Test
  void sparesFollowTheLossAndCostLessForLargerParcels() {
    assertEquals(0, Redundancy.spares(Lane.PERIODIC, 1, 0.02));
    assertEquals(1, Redundancy.spares(Lane.PERIODIC, 1, 0.05));
    assertEquals(1, Redundancy.spares(Lane.LIVE, 1, 0));
    assertEquals(2, Redundancy.spares(Lane.LIVE, 1, 0.01));
    assertEquals(4, Redundancy.spares(Lane.LIVE, 1, 0.05));
    assertEquals(1, Redundancy.spares(Lane.REQUEST, 1, 0.01));
    assertEquals(3, Redundancy.spares(Lane.LIVE, 3, 0.01));
    assertEquals(10, Redundancy.spares(Lane.LIVE, 157, 0.01));
    assertEquals(
        ReedSolomon.MAX_SHARDS - Shard.MAX_DATA_SHARDS,
        Redundancy.spares(Lane.LIVE, Shard.MAX_DATA_SHARDS, 1));
  }
}
