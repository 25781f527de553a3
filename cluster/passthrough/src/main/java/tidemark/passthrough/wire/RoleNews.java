package tidemark.passthrough.wire;

import java.util.HashMap;
import java.util.Map;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * The roles whose logins may fare differently than they did. A <b>mark</b> numbers home's looks at
 * PostgreSQL's roles. Each home process starts at a random one, so it knows no other's.
 *
 * @param mark of the newest look
 * @param ageNanos how long before the question came that look began; 0 if it began after
 * @param allChanged the look that last found something which bears on every role
 * @param changed the same for single roles, if it came after the mark that was asked about
 */
public record RoleNews(long mark, long ageNanos, long allChanged, Map<String, Long> changed) {
  /** Whether nothing has changed for a role between an earlier look and this one. */
  public boolean spares(String role, long since) {
    return since >= allChanged && since <= mark && changed.getOrDefault(role, since) <= since;
  }

  void writeTo(ByteWriter out) {
    out.int64(mark).varLong(ageNanos).int64(allChanged);
    out.list(changed.entrySet(), (entry, to) -> to.string(entry.getKey()).int64(entry.getValue()));
  }

  static RoleNews readFrom(ByteReader in) {
    long mark = in.int64();
    long ageNanos = in.varLong();
    long allChanged = in.int64();
    Map<String, Long> changed = new HashMap<>();
    for (int left = in.varInt(); left > 0; left--) {
      changed.put(in.string(), in.int64());
    }
    return new RoleNews(mark, ageNanos, allChanged, changed);
  }
}
