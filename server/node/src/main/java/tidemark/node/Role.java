package tidemark.node;

import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.cache.read.Practice;
import tidemark.net.Network;
import tidemark.net.SiteRelay;
import tidemark.node.admin.OrderExchange;
import tidemark.node.admin.SessionExchange;
import tidemark.node.status.Observed;
import tidemark.origin.Backend;
import tidemark.postgres.admin.PlannedStop;
import tidemark.session.uplink.Uplink;
import tidemark.sql.catalog.Catalog;
import tidemark.standby.SiteStandby;

/** What differs between a cache and a database replica. */
interface Role extends Observed {
  Backend backend();

  /** How many event loops serve SQL connections, beside the scheduler's thread. */
  int sqlLoops();

  /** On any thread. */
  default Uplink.Mode mode() {
    Catalog catalog = backend().catalogAt(0);
    if (catalog == null) {
      return Uplink.Mode.UNKNOWN;
    }
    return catalog.origin() == null ? Uplink.Mode.BUILT_IN : Uplink.Mode.POSTGRES;
  }

  @Override
  default boolean isReady() {
    return backend().isReady();
  }

  @Override
  default boolean isCold() {
    return backend().isCold();
  }

  @Override
  default @Nullable String obstacle() {
    return backend().obstacle();
  }

  /** What an operator has told this node of a stop of PostgreSQL; null if it cannot be told. */
  default @Nullable PlannedStop plannedStop() {
    return null;
  }

  default OrderExchange.Store orderStore() {
    return OrderExchange.Store.NONE;
  }

  /** See {@link SessionExchange.Processes}. On any thread. */
  default void findProcesses(String site, Consumer<Map<UUID, Integer>> then) {
    then.accept(Map.of());
  }

  /** Other nodes can now reach it. */
  default void onReachable() {}

  default SiteRelay siteRelay() {
    return SiteRelay.NONE;
  }

  default void fallBackOn(Uplink uplink) {}

  /** The network is that of the thread which takes home's replies. */
  default void takeEarlyChangesFrom(Network side) {}

  default void reportOn(SiteStandby standby) {}

  default void practiseOn(Practice.Stage stage) {}

  /** On the scheduler thread. */
  default void suffer(NodeFaults faults) {}

  /** Off the scheduler thread, once the clients have gone. */
  default void close() {}
}
