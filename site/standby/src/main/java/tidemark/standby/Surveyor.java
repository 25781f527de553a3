package tidemark.standby;

import static tidemark.standby.Refusals.because;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.passthrough.wire.Note;
import tidemark.pgclient.effects.Portability;
import tidemark.pgclient.effects.PortabilityReader;
import tidemark.postgres.catalog.Dictionaries;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;

/** Reads the standby's catalog, and holds its {@link ServerTraits} against the primary's. */
final class Surveyor implements Surveys.Surveyor<PortableQueries> {
  private static final long HOME_NANOS = 4 * Scheduler.SECONDS;

  private final Scheduler scheduler;
  private final Network network;
  private final Executor networkThread;
  private final List<Peer> homeNodes;
  private final PostgresUrl url;
  private final Executor worker;
  private final ServerTraits traits;

  /** It moves on to the next home node whenever one has not answered. */
  private int turn;

  private @Nullable Round current;

  Surveyor(
      Scheduler scheduler,
      Network network,
      Executor networkThread,
      List<Peer> homeNodes,
      PostgresUrl url) {
    this.scheduler = scheduler;
    this.network = network;
    this.networkThread = networkThread;
    this.homeNodes = homeNodes;
    this.url = url;
    worker = url.machine().newThreads("standby-survey", 1);
    traits = new ServerTraits(scheduler::nowNanos);
    Network.Receiver answers = (_, message) -> onAnswer(new ByteReader(message));
    networkThread.execute(() -> network.listen(Network.Service.SERVER_TRAITS, answers));
  }

  @Override
  public void survey(Gate.Era era, Reply<PortableQueries> reply) {
    Round round = new Round(era, reply);
    current = round;
    List<Peer> known = List.copyOf(homeNodes);
    Peer home = known.get(Math.floorMod(turn, known.size()));
    networkThread.execute(
        () ->
            network.send(
                home,
                Network.Service.SERVER_TRAITS,
                Network.Lane.REQUEST,
                new ByteWriter().int64(round.number).toBytes()));
    scheduler.schedule(HOME_NANOS, () -> round.onPrimary(Map.of()));
    worker.execute(round::readStandby);
  }

  /** On the network's thread. */
  private void onAnswer(ByteReader in) {
    long number = in.int64();
    Map<String, String> primary = Note.readMap(in);
    scheduler.execute(
        () -> {
          if (current != null && current.number == number) {
            current.onPrimary(primary);
          }
        });
  }

  private record Reading(Map<String, String> traits, Fitness fitness, Portability portability) {}

  private final class Round {
    final long number = scheduler.nowNanos();
    private final Gate.Era era;
    private final Reply<PortableQueries> reply;
    private @Nullable Map<String, String> primary;
    private @Nullable Reading standby;

    Round(Gate.Era era, Reply<PortableQueries> reply) {
      this.era = era;
      this.reply = reply;
    }

    /** On the worker. */
    void readStandby() {
      try (Link link = Link.openUnguarded(url, url.hosts().getFirst())) {
        Map<String, String> own = traits.read(link);
        own.put(ServerTraits.TIMELINE, Long.toString(era.server().timeline()));
        Reading read =
            new Reading(
                own, Fitness.of(link), PortabilityReader.read(link, Dictionaries.areIn(own)));
        link.hangUp();
        scheduler.execute(() -> onStandby(read));
      } catch (SQLException e) {
        scheduler.execute(() -> fail(because("its catalog cannot be read: " + Link.describe(e))));
      }
    }

    private void onStandby(Reading read) {
      standby = read;
      maybeEnd();
    }

    void onPrimary(Map<String, String> found) {
      if (primary != null) {
        return;
      }
      primary = found;
      if (era.primary().serverStart().equals(found.get(ServerTraits.START))) {
        maybeEnd();
      } else {
        turn++;
        fail(because("home has not said what the primary is like"));
      }
    }

    private void maybeEnd() {
      if (primary == null || standby == null || !equals(current)) {
        return;
      }
      try {
        StandbyConnection.requireServer(era, standby.traits.get(ServerTraits.START));
        ServerTraits.requireEqual(standby.traits, primary);
        standby.fitness.require(primary);
        standby.portability.requireOfUse();
      } catch (SqlException difference) {
        fail(because(difference.getMessage()));
        return;
      }
      current = null;
      reply.succeed(new PortableQueries(standby.portability));
    }

    private void fail(SqlException reason) {
      if (equals(current)) {
        current = null;
        reply.fail(reason);
      }
    }
  }
}
