import module java.base;

import tidemark.api.Database;
import tidemark.api.Write;
import tidemark.api.WriteOutcome;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Rows;
import tidemark.core.Scheduler;
import tidemark.sql.Call;
import tidemark.sql.Shape;
import tidemark.store.DiskDatabase;
import tidemark.store.StoreSettings;

/** Does on v0.1.0's classes what its commands cannot: {@code snapshot|outcome FOLDER REPLICAS}. */
final class InProcess implements Scheduler {
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();

  void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[1]);
    var members =
        IntStream.rangeClosed(1, Integer.parseInt(arguments[2]))
            .mapToObj(n -> new StoreSettings.Member("db-" + n, "127.0.0.1:129" + n + "1"))
            .toList();
    List<DiskDatabase> replicas = new ArrayList<>();
    for (var member : members) {
      Path directory = folder.resolve(member.name());
      var settings = new StoreSettings(directory, member.name(), members, null, 16 << 20);
      replicas.add(DiskDatabase.open(settings, this, Metrics.NONE));
    }
    // Time for an election, and for enough entries that a snapshot cuts the log.
    Thread.sleep(7_000);
    if (arguments[0].equals("snapshot")) {
      Method snapshot = DiskDatabase.class.getDeclaredMethod("snapshot");
      snapshot.setAccessible(true);
      for (DiskDatabase replica : replicas) {
        snapshot.invoke(replica);
      }
      Thread.sleep(500);
    } else {
      recordOutcome(replicas.getFirst().database(), folder.resolve("issued"));
    }
    Runtime.getRuntime().halt(0);
  }

  private void recordOutcome(Database database, Path note) throws IOException {
    long issuedTs = this.<Long>ask(database::prove);
    Shape shape = new Shape("INSERT INTO guests (email) VALUES ('once@x') RETURNING email", List.of());
    var step = new Write.Step(new Call(shape, Rows.encode(new Object[0]), "UTC", 0), List.of());
    var write = new Write(new UUID(1, 2), 0, 0, List.of(), List.of(step), Write.Ending.COMMIT);
    WriteOutcome outcome = ask(reply -> database.write(write, issuedTs, reply));
    Files.writeString(note, issuedTs + "\n" + outcome.label() + "\n");
  }

  private <T> T ask(Consumer<Reply<T>> request) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    execute(() -> request.accept(Reply.of(answer::complete, answer::completeExceptionally)));
    return answer.join();
  }

  @Override
  public long nowNanos() {
    return System.nanoTime();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    thread.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task);
  }
}
