package tidemark.postgres.connect;

import org.jspecify.annotations.Nullable;
import tidemark.core.Reign;
import tidemark.core.ServerRecord;

/**
 * The {@link PrimaryRecord} of a URL's {@link PrimaryChoice}, as the text that nodes hand each
 * other.
 */
public record Failovers(PostgresUrl url) {

  /** Empty if the cluster has only one host, since the record then says it all. */
  public String text() {
    PrimaryRecord seat = url.primaryChoice().seat();
    ServerRecord record = seat == null ? null : seat.record();
    int hosts = record == null ? url.hosts().size() : record.hosts().size();
    return seat == null || hosts == 1 ? "" : seat.text();
  }

  /** Takes in a text of any age. */
  public void add(String text) {
    PrimaryRecord told = parse(text);
    if (told != null && (told.record() != null || url.listed(told.host()).isPresent())) {
      url.primaryChoice().learn(told);
    }
  }

  static @Nullable PrimaryRecord parse(String text) {
    return PrimaryRecord.parse(text, new Reign(0, 0));
  }
}
