package tidemark.passthrough.wire;

import java.util.Map;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * How PostgreSQL starts the sessions of a login.
 *
 * @param isMirrored whether it is of the database that Tidemark follows
 * @param reported what its ParameterStatus messages say
 * @param settings by lower-case name, as {@code SHOW} gives them: the commonly read ones, and all
 *     that are not at their built-in defaults
 */
public record Profile(
    boolean isMirrored, Map<String, String> reported, Map<String, String> settings) {
  /** Among the settings: the words, with blanks between, that extensions' settings start with. */
  public static final String TAKEN_PREFIXES = "tidemark.taken_prefixes";

  void writeTo(ByteWriter out) {
    Note.writeMap(reported, out.bool(isMirrored));
    Note.writeMap(settings, out);
  }

  static Profile readFrom(ByteReader in) {
    return new Profile(in.bool(), Note.readMap(in), Note.readMap(in));
  }
}
