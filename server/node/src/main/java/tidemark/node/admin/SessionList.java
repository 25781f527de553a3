package tidemark.node.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A site's SQL sessions.
 *
 * @param silent the caches whose sessions are missing, and the home nodes whose processes are
 */
public record SessionList(List<Row> sessions, List<String> silent) {
  /**
   * One session.
   *
   * @param id its node's name and its number there, as in {@code eu-1/1073741825}
   * @param postgresPid null unless it holds one of the pool's connections just now
   */
  public record Row(
      String id,
      String client,
      String user,
      String database,
      String application,
      String state,
      long ageSeconds,
      @Nullable Integer postgresPid) {}

  public static SessionList fromJson(byte[] json) {
    return AdminJson.read(json, SessionList.class);
  }
}
