package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/**
 * Users who each keep writing a row of {@code item} through one cluster, and reading it back with
 * their token through any. They retry nothing.
 */
final class RoamingUsers implements AutoCloseable {
  private static final int USERS = 4;

  private record Trip(int user, Fronted writtenAt, Fronted readAt) {}

  /** Where they may go now, and the trips whose read a site has answered since. */
  private record Stage(List<Fronted> clusters, Set<Trip> local) {}

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<?>> users = new ArrayList<>();
  private volatile Stage stage;
  private volatile boolean isStopped;

  RoamingUsers(Fronted first) {
    stage = new Stage(List.of(first), ConcurrentHashMap.newKeySet());
    for (int i = 1; i <= USERS; i++) {
      int user = i;
      users.add(threads.submit(() -> roam(user)));
    }
  }

  /** Returns once each user has gone from each of these to each, and has left all others. */
  void roamAmong(Fronted... clusters) throws Exception {
    stage = new Stage(List.of(clusters), ConcurrentHashMap.newKeySet());
    Eventually.expect(
        "every kind of trip",
        () ->
            stage.local.size() == USERS * clusters.length * clusters.length
                || users.stream().anyMatch(Future::isDone));
    if (users.stream().anyMatch(Future::isDone)) {
      finish();
    }
  }

  /** Stops them, and throws the first failure that any has met. */
  void finish() throws Exception {
    isStopped = true;
    for (Future<?> user : users) {
      user.get();
    }
  }

  private boolean roam(int user) throws SQLException {
    // Only an addition is sure to pass just after a read that another cache's write has followed.
    Map<Fronted, Session> writers = new HashMap<>();
    Map<Fronted, Session> readers = new HashMap<>();
    try {
      for (int turn = 1; !isStopped; turn++) {
        Stage now = stage;
        int count = now.clusters.size();
        Trip trip =
            new Trip(user, now.clusters.get(turn % count), now.clusters.get(turn / count % count));
        long token =
            sessionAt(trip.writtenAt, writers)
                .write("UPDATE item SET v = v + 1 WHERE id = " + user);
        Session reader = sessionAt(trip.readAt, readers).withToken(token);
        assertEquals(String.valueOf(turn), reader.read("SELECT v FROM item WHERE id = ?", user));
        if (!reader.source().equals("postgres")) {
          now.local.add(trip);
        }
      }
      return true;
    } finally {
      for (Map<Fronted, Session> sessions : List.of(writers, readers)) {
        for (Session session : sessions.values()) {
          session.close();
        }
      }
    }
  }

  private static Session sessionAt(Fronted cluster, Map<Fronted, Session> open)
      throws SQLException {
    Session session = open.get(cluster);
    if (session == null) {
      session = cluster.far();
      open.put(cluster, session);
    }
    return session;
  }

  @Override
  public void close() {
    isStopped = true;
    threads.close();
  }
}
