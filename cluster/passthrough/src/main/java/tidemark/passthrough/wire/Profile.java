package tidemark.passthrough.wire;

import java.util.BitSet;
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
 * @param spreading by {@link #bitOf}, the relations a write to which may change other tables
 */
public record Profile(
    boolean isMirrored,
    Map<String, String> reported,
    Map<String, String> settings,
    BitSet spreading) {
  /** Among the settings: the words, with blanks between, that extensions' settings start with. */
  public static final String TAKEN_PREFIXES = "tidemark.taken_prefixes";

  public static int bitOf(String relation) {
    return relation.hashCode() & 4_095;
  }

  /** Whether a relation of this name may have triggers, rules, cascades or tables behind it. */
  public boolean maySpread(String relation) {
    return spreading.get(bitOf(relation));
  }

  void writeTo(ByteWriter out) {
    Note.writeMap(reported, out.bool(isMirrored));
    Note.writeMap(settings, out);
    out.bytes(spreading.toByteArray());
  }

  static Profile readFrom(ByteReader in) {
    return new Profile(in.bool(), Note.readMap(in), Note.readMap(in), BitSet.valueOf(in.bytes()));
  }
}
