package tidemark.node;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import tidemark.postgres.connect.Failovers;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.mirror.Mirror;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RemoteUpstream;
import tidemark.store.intake.SlotSight;

/** A mirror, and where this node was told to find its PostgreSQL. */
record LocatedMirror(Mirror mirror, PostgresUrl url) implements RemoteUpstream {
  @Override
  public Follower follow(Intake intake) {
    return mirror.follow(intake);
  }

  @Override
  public void lookAtSlot(Consumer<SlotSight> then) {
    mirror.slot().look(then);
  }

  @Override
  public void guardSlot() {
    mirror.slot().dropIfOvergrown();
  }

  @Override
  public void rehearse() {
    mirror.rehearse();
  }

  @Override
  public void endRehearsals() {
    mirror.endRehearsals();
  }

  @Override
  public String database() {
    return url.database();
  }

  @Override
  public List<String> hosts() {
    return url.hosts().stream().map(PostgresUrl.Host::toString).toList();
  }

  @Override
  public String server() {
    return url.primaryChoice().connections.reachedServer();
  }

  @Override
  public boolean isCutOff() {
    return server().isEmpty() && !url.primaryChoice().isInDoubt();
  }

  @Override
  public String failovers() {
    return new Failovers(url).text();
  }

  @Override
  public void learn(String failovers) {
    new Failovers(url).add(failovers);
  }

  @Override
  public boolean awaitsWitness() {
    return url.primaryChoice().witness.isAwaited();
  }

  @Override
  public void onWitnessed() {
    url.primaryChoice().witness.onFound();
  }

  @Override
  public String refusal() {
    return Objects.requireNonNullElse(url.primaryChoice().estrangement(), "");
  }
}
