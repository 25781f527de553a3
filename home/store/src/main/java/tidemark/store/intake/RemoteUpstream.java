package tidemark.store.intake;

import java.util.List;

/**
 * An upstream that each replica is told where to find, so that they must compare what they were
 * told.
 */
public interface RemoteUpstream extends Upstream {
  /** The name of the database on its server. */
  String database();

  /** Where its servers are, as this replica was told. */
  List<String> hosts();

  /** Asks which run of which server those lead to. It blocks, and is empty if none answers. */
  String server();
}
