package tidemark.store;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.core.Crew;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.Rows;
import tidemark.log.BulkChange;
import tidemark.log.LogRecord;
import tidemark.log.Passing;
import tidemark.log.RowChange;
import tidemark.sql.Call;
import tidemark.sql.RowCursor;
import tidemark.sql.RowSource;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.plan.Definition;
import tidemark.sql.planner.Plans;
import tidemark.store.intake.CopiedRows;
import tidemark.store.intake.Delta;
import tidemark.store.intake.Draft;
import tidemark.store.intake.IndexAudit;
import tidemark.store.intake.Intake;
import tidemark.store.intake.Leadership;
import tidemark.store.intake.RowKey;
import tidemark.store.intake.Seal;
import tidemark.store.rows.Chunk;
import tidemark.store.rows.Cursor;
import tidemark.store.rows.Environment;
import tidemark.store.rows.LayeredRows;
import tidemark.store.rows.MemoryStorage;
import tidemark.store.rows.Storage;
import tidemark.store.rows.StorageKeys;
import tidemark.store.rows.StoreLimits;
import tidemark.store.rows.View;
import tidemark.store.state.Applier;
import tidemark.store.state.Layouts;
import tidemark.store.state.LogEntry;

/** A mirror's store, one step at a time, against a plain map of its rows. */
class IntakeTest {
  private static final int IDS = 900;
  private static final byte[] NONE = {};

  private Catalog defined = Catalog.EMPTY;
  private final MemoryStorage storage = new MemoryStorage();
  private final ArrayDeque<byte[]> unapplied = new ArrayDeque<>();
  private final ArrayDeque<Runnable> folding = new ArrayDeque<>();

  /** What a crash between two threads' edits would have left. */
  private final List<MemoryStorage> crashes = new ArrayList<>();

  private final Applier applier = new Applier(new Crashing(), folding::add, StoreLimits.DEFAULT);
  private final Map<Long, Object[]> rows = new HashMap<>();
  private final Map<Long, Map<Long, Object[]>> rowsByTs = new HashMap<>();
  private final Intake intake;
  private final Leadership leadership;
  private SplittableRandom random = new SplittableRandom(1);

  /** With the index that is being built. */
  private Table table;

  IntakeTest() throws InterruptedException {
    applier.apply(0, new LogEntry.Opening(1, new UUID(1, 1), 0, true, false));
    Environment environment =
        new Environment(
            null, Runnable::run, null, null, null, null, null, () -> 1, () -> 1, random);
    intake =
        new Intake(
            1,
            applier.view(),
            environment,
            StoreLimits.DEFAULT,
            unapplied::add,
            (_, _) -> {},
            storage);
    leadership = intake.lead(new IdleUpstream());
    define("CREATE TABLE t (id bigint PRIMARY KEY, kind bigint, n bigint, body text)");
    define("CREATE INDEX by_kind ON t (kind)");
    // The primary key is not at the end of this one's keys.
    publish(define("CREATE INDEX by_id_and_n ON t (id, n)"));
    applyAll();
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyIndexHasTheTablesRowsThroughSealsDraftsBuildsAndCrashes(long seed) throws Exception {
    random = new SplittableRandom(seed);
    for (int step = 0; step < 30; step++) {
      switch (random.nextInt(8)) {
        case 0 -> buildIndex();
        case 1 -> sealDraft();
        case 2 -> sealBulk();
        default -> sealSome();
      }
    }
    applyAll();
    IndexAudit audit = new IndexAudit(table);
    while (!audit.isOver()) {
      intake.advance(audit);
    }
    assertEquals(0, audit.wrongEntries());
  }

  @Test
  void aStartFinishesTheRowsThatACrashLeftHalfStored() throws Exception {
    seal(inserting(IDS, ""));
    applyOne();
    assertTrue(crashes.size() > 1);
    checkCrashes();
  }

  @Test
  void fromItsSecondUpdateARowIsWrittenOnlyWhereItsKeyMoves() throws Exception {
    seal(inserting(1, "narrow"));
    assertEquals(3, writesOf(1L, 1L, 1L, "first"));
    assertEquals(1, writesOf(1L, 1L, 1L, "while the first is on its way"));
    applyAll();
    assertEquals(1, writesOf(1L, 1L, 1L, "once it is stored"));
    assertEquals(3, writesOf(1L, 2L, 1L, "of another kind"));
    applyAll();
  }

  @Test
  void aRowThatIsTakenBackFromADraftLosesItsMark() throws Exception {
    seal(inserting(1, "narrow"));
    writesOf(1L, 1L, 1L, "marked");
    try (Draft draft = intake.draft(table)) {
      draft.add(inserting(1, "marked"));
      Delta delta = new Delta(table);
      delta.lay(draft);
      put(delta, 1, new Object[] {1L, 1L, 1L, "after the draft"});
      seal(delta);
    }
    applyAll();
  }

  @Test
  void anOutlineTellsSitesOfEveryIndexThoughNoEntryHasChanged() throws Exception {
    seal(inserting(10, "narrow"));
    seal(inserting(10, "marked"));
    Delta bulk = inserting(10, "in bulk");
    LongStream.range(0, 1_000).forEach(_ -> bulk.countBulkRow());
    seal(bulk);
    BulkChange outline = (BulkChange) lastBatch().frame().records().getFirst();
    assertEquals(3, outline.ranges().stream().map(KeyRange::indexId).distinct().count());
    applyAll();
  }

  @Test
  void changesThatShareASealWithADraftAreListedAndWidenNoRange() throws Exception {
    seal(inserting(IDS, "narrow"));
    try (Draft draft = intake.draft(table)) {
      draft.add(inserting(10, "in bulk"));
      Delta delta = new Delta(table);
      delta.lay(draft);
      put(delta, 5, new Object[] {5L, 5L, 5L, "after the draft"});
      put(delta, 800, new Object[] {800L, 800L, 800L, "far away"});
      seal(delta);
    }
    List<LogRecord> records =
        lastBatch().frame().records().stream()
            .filter(record -> !(record instanceof Passing))
            .toList();
    BulkChange outline = (BulkChange) records.getFirst();
    assertEquals(
        List.of(),
        outline.ranges().stream()
            .filter(range -> range.overlaps(KeyRange.prefix(range.indexId(), Keys.of(800L))))
            .toList());
    assertEquals(
        List.of("after the draft", "far away"),
        records.stream()
            .skip(1)
            .map(record -> Rows.decode(((RowChange) record).newRow())[3])
            .toList());
    applyAll();
  }

  @Test
  void aWideRowIsStoredOnce() throws Exception {
    seal(inserting(1, "x".repeat(1_000)));
    assertTrue(lastWrites().bytes().length < 1_100);
    applyAll();
    assertEquals(1, writesOf(1L, 1L, 1L, "y".repeat(1_000)));
  }

  @Test
  void aLargeIndexOfReferencesIsAsLargeForASiteAsItsRows() throws Exception {
    String body = "x".repeat(300);
    Delta copied = new Delta(table);
    for (long id = 0; id < 120_000; id++) {
      copied.put(new RowKey(Keys.of(id)), Rows.encode(new Object[] {id, id, id, body}));
    }
    intake.copy(new CopiedRows(copied));
    Applier plain = new Applier(storage, folding::add, StoreLimits.DEFAULT);
    plain.apply(plain.index() + 1, LogEntry.decode(unapplied.remove()));
    assertEquals(
        120_000 * 320, (double) Layouts.of(plain.view(), table.indexes().get(1).id()).bytes(), 8e6);
  }

  private int writesOf(Object... row) throws InterruptedException {
    Delta delta = new Delta(table);
    put(delta, (long) row[0], row);
    seal(delta);
    return lastWrites().size();
  }

  private Chunk lastWrites() {
    return new Chunk(lastBatch().writes());
  }

  private LogEntry.Batch lastBatch() {
    return (LogEntry.Batch) LogEntry.decode(unapplied.getLast());
  }

  private Delta inserting(int count, String body) {
    Delta delta = new Delta(table);
    LongStream.rangeClosed(1, count).forEach(id -> put(delta, id, new Object[] {id, id, id, body}));
    return delta;
  }

  private void sealSome() throws InterruptedException {
    seal(changes(random.nextInt(3) == 0 ? 600 : 40));
    while (unapplied.size() > random.nextInt(4)) {
      applyOne();
    }
  }

  private void sealBulk() throws InterruptedException {
    Delta delta = changes(500);
    LongStream.range(0, 1_000).forEach(_ -> delta.countBulkRow());
    seal(delta);
    applyAll();
  }

  /** Another seal overtakes it. */
  private void sealDraft() throws InterruptedException {
    Map<Long, Object[]> before = Map.copyOf(rows);
    Delta drafted = changes(random.nextBoolean() ? 400 : 5);
    rows.clear();
    rows.putAll(before);
    try (Draft draft = intake.draft(table)) {
      draft.add(drafted);
      sealSome();
      Delta delta = changes(40);
      delta.lay(draft);
      drafted.forEach(
          (key, row) ->
              rows.compute(
                  (Long) Keys.decode(key.bytes()).getFirst(),
                  (_, _) -> row == null ? null : Rows.decode(row)));
      seal(delta);
    }
    applyAll();
  }

  private void buildIndex() throws InterruptedException {
    applyAll();
    publish(define("DROP INDEX IF EXISTS built"));
    applyAll();
    Catalog catalog = define("CREATE INDEX built ON t (kind)");
    sealSome();
    intake.extendIndex(table, table.indexes().getLast(), null);
    sealSome();
    publish(catalog);
    applyAll();
  }

  private static final class NoRows implements RowCursor {
    @Override
    public boolean next() {
      return false;
    }

    @Override
    public byte[] array() {
      return NONE;
    }

    @Override
    public int offset() {
      return 0;
    }

    @Override
    public int length() {
      return 0;
    }
  }

  private Catalog define(String sql) {
    Call call = new Call(new Shape(sql, List.of()), NONE, "UTC", 0);
    Definition plan = (Definition) new Plans(defined).plan(call.shape());
    RowSource noRows = (_, _) -> new NoRows();
    defined = plan.apply(call, defined, noRows).withVersion(defined.version() + 1);
    table = defined.requireTable("t");
    return defined;
  }

  private void publish(Catalog catalog) throws InterruptedException {
    seal(List.of(), new Seal.Schema(catalog, new byte[1]));
  }

  /** A few ids are far busier than the rest, and most updates move no key. */
  private Delta changes(int count) {
    Delta delta = new Delta(table);
    for (int i = 0; i < count; i++) {
      long id = random.nextLong(random.nextInt(4) == 0 ? 20 : IDS);
      Object[] old = rows.get(id);
      Object[] row = old == null ? new Object[] {id, 0L, 0L, ""} : old.clone();
      switch (random.nextInt(12)) {
        case 0 -> row = null;
        case 1 -> row[1] = random.nextLong(5);
        case 2 -> row[2] = random.nextLong(500);
        case 3 -> row[3] = "wide".repeat(random.nextInt(10) == 0 ? 1_200 : 80) + random.nextInt(9);
        case 4 -> {}
        default -> row[3] = "narrow " + random.nextInt(1_000);
      }
      put(delta, id, row);
    }
    return delta;
  }

  private void put(Delta delta, long id, Object[] row) {
    delta.put(new RowKey(Keys.of(id)), row == null ? null : Rows.encode(row));
    rows.compute(id, (_, _) -> row);
  }

  private void seal(Delta delta) throws InterruptedException {
    seal(List.of(delta), null);
  }

  private void seal(List<Delta> deltas, Seal.Schema schema) throws InterruptedException {
    long ts = intake.closedTs() + 10;
    rowsByTs.put(ts, Map.copyOf(rows));
    intake.seal(
        new Seal(
            ts,
            1,
            0,
            deltas,
            schema,
            table.indexes().stream().map(Index::id).collect(Collectors.toSet()),
            List.of(),
            NONE),
        _ -> {});
  }

  private void applyAll() {
    while (!unapplied.isEmpty()) {
      applyOne();
    }
  }

  private void applyOne() {
    checkCrashes();
    while (!folding.isEmpty() && random.nextBoolean()) {
      folding.remove().run();
    }
    assertTrue(applier.apply(applier.index() + 1, LogEntry.decode(unapplied.remove())));
    View view = applier.view();
    check(view);
    leadership.onApplied(view);
    view.release();
  }

  private void checkCrashes() {
    for (MemoryStorage left : crashes) {
      check(new Applier(left, _ -> {}, StoreLimits.DEFAULT).view());
    }
    crashes.clear();
  }

  private void check(View view) {
    Table stored = view.plans().catalog().requireTable("t");
    for (Index index : stored.indexes()) {
      TreeMap<byte[], byte[]> expected = new TreeMap<>(StorageKeys.ORDER);
      for (Object[] row : rowsByTs.get(view.closedTs()).values()) {
        expected.put(StorageKeys.of(index.id(), stored.key(index, row)), Rows.encode(row));
      }
      try (LayeredRows layered = new LayeredRows(view.layers());
          Cursor entries = layered.entries(KeyRange.all(index.id()), false)) {
        while (entries.next()) {
          assertArrayEquals(expected.remove(entries.key()), entries.value(), index.name());
        }
      }
      assertEquals(0, expected.size(), index.name());
    }
  }

  /** Its crew takes the parts of some work last to first, and may crash before each. */
  private final class Crashing implements Storage {
    @Override
    public Crew crew() {
      return (count, task) -> {
        for (int part = count - 1; part >= 0; part--) {
          crashes.add(storage.copy());
          task.accept(part);
        }
      };
    }

    @Override
    public Edits edit() {
      return storage.edit();
    }

    @Override
    public Snapshot snapshot() {
      return storage.snapshot();
    }

    @Override
    public void trim(Space space, byte[] belowKey) {}
  }
}
