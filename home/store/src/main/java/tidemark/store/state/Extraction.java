package tidemark.store.state;

import java.util.ArrayList;
import java.util.List;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.origin.Extract;
import tidemark.origin.Extract.Content;
import tidemark.origin.Extract.Order;
import tidemark.origin.Slice;
import tidemark.store.rows.Cursor;
import tidemark.store.rows.LayeredRows;
import tidemark.store.rows.StorageKeys;
import tidemark.store.rows.View;

/** Copies ranges of a view for a cache to hold. It runs on a worker. */
public final class Extraction {
  /** A round trip's worth of pieces on a fast link. */
  private static final int MAX_CUTS = 64;

  /** Where only keys are sent, one row in so many is read, to know what the rows would take. */
  private static final int ROWS_PER_WEIGHING = 64;

  /** Fewer samples would make pieces of very uneven size. */
  private static final int LEAST_SAMPLES_PER_PIECE = 3;

  private final View view;
  private final Extract.Batch batch;
  private final ByteWriter entries = new ByteWriter();

  private Extraction(View view, Extract.Batch batch) {
    this.view = view;
    this.batch = batch;
  }

  public static List<Extract> of(View view, Extract.Batch batch) {
    Extraction extraction = new Extraction(view, batch);
    List<Extract> extracts = new ArrayList<>();
    try (LayeredRows rows = new LayeredRows(view.layers())) {
      for (Order order : batch.orders()) {
        if (view.plans().catalog().index(order.range().indexId()) != null) {
          try (Cursor cursor = rows.entries(order.range(), false)) {
            extracts.add(extraction.copy(order, cursor));
          }
        }
      }
    }
    return extracts;
  }

  private Extract copy(Order order, Cursor cursor) {
    KeyRange range = order.range();
    entries.clear();
    long omittedBytes = 0;
    int weighedBytes = 0;
    for (int count = 0; cursor.next(); count++) {
      byte[] key = cursor.key();
      if (count > 0 && entries.size() + omittedBytes >= batch.maxBytes()) {
        KeyRange rest = new KeyRange(range.indexId(), StorageKeys.indexKey(key), range.high());
        return upTo(rest.low(), order, batch.wantsRest() ? cuts(rest, count, cursor) : List.of());
      }
      int length = key.length - StorageKeys.PREFIX;
      entries.varLong(length).raw(key, StorageKeys.PREFIX, length);
      if (order.content() == Content.ROWS) {
        entries.bytes(cursor.value());
      } else {
        entries.varLong(0);
        weighedBytes = count % ROWS_PER_WEIGHING == 0 ? cursor.value().length : weighedBytes;
        omittedBytes += weighedBytes;
      }
    }
    return upTo(range.high(), order, List.of());
  }

  private Extract upTo(byte[] high, Order order, List<byte[]> restCuts) {
    KeyRange copied = new KeyRange(order.range().indexId(), order.range().low(), high);
    return new Extract(
        new Slice(copied, view.closedTs(), entries.toBytes()), order.content(), restCuts);
  }

  /** Beyond the next pieces come long ones, which will be cut when they are asked for. */
  private List<byte[]> cuts(KeyRange rest, int fittedRows, Cursor cursor) {
    List<byte[]> cuts = new ArrayList<>(nearCuts(rest, fittedRows, cursor));
    if (cuts.size() == MAX_CUTS) {
      KeyRange far = new KeyRange(rest.indexId(), cuts.getLast(), rest.high());
      int samples = Math.ceilDiv(fittedRows * MAX_CUTS / 2, Layouts.ROWS_PER_SAMPLE);
      cuts.addAll(Layouts.cuts(view, far, samples, MAX_CUTS / 2));
    }
    return cuts;
  }

  /** Pieces get somewhat fewer rows than have just fitted. The cursor is at the first of them. */
  private List<byte[]> nearCuts(KeyRange rest, int fittedRows, Cursor cursor) {
    int samples = fittedRows * 3 / 4 / Layouts.ROWS_PER_SAMPLE;
    if (samples >= LEAST_SAMPLES_PER_PIECE) {
      return Layouts.cuts(view, rest, samples, MAX_CUTS);
    }
    int rowsEach = fittedRows - fittedRows / 8;
    List<byte[]> cuts = new ArrayList<>();
    for (int passed = 1; cuts.size() < MAX_CUTS && cursor.next(); passed++) {
      if (passed % rowsEach == 0) {
        cuts.add(StorageKeys.indexKey(cursor.key()));
      }
    }
    return cuts;
  }
}
