package tidemark.sql.catalog;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * The PostgreSQL database that a catalog mirrors.
 *
 * @param walOffset what is added to a WAL position to make it a timestamp. It rises when the server
 *     goes back in time, so that timestamps do not.
 */
public record Origin(String database, long walOffset, Definitions definitions) {
  /** To be raised when a release writes definitions differently. The first had none. */
  private static final long FORM = 4;

  /** The same, followed by what is taken out. */
  private static final long FORM_WITH_TAKEN_OUT = 5;

  /** That of release 0.2.0. */
  private static final long FORM_WITHOUT_REACTIONS = 3;

  /** Offsets rise by whole leaps, and by at least one with each new server. */
  public static final long LEAP = 1L << 32;

  private static final Pattern POSITION = Pattern.compile("(\\p{XDigit}{1,8})/(\\p{XDigit}{1,8})");

  /** Far beyond any server's WAL, and low enough for an offset to be added. */
  private static final long MAX_HIGH_HALF = 1L << 29;

  /** A WAL position as PostgreSQL prints it, such as {@code 16/B374D848}; -1 if it is none. */
  public static long parsePosition(String text) {
    Matcher halves = POSITION.matcher(text);
    long high = halves.matches() ? Long.parseLong(halves.group(1), 16) : MAX_HIGH_HALF;
    return high < MAX_HIGH_HALF ? high << 32 | Long.parseLong(halves.group(2), 16) : -1;
  }

  public static String formatPosition(long position) {
    return "%X/%X".formatted(position >>> 32, position & 0xFFFF_FFFFL);
  }

  /**
   * The token for all that committed before the WAL had reached a position. It lies just beyond,
   * since a seal at that very position may have been made while a schema change was invisible.
   */
  public long token(long position) {
    return position + walOffset + 1;
  }

  public void writeTo(ByteWriter out) {
    long form = definitions.takenOut().equals(TakenOut.NOTHING) ? FORM : FORM_WITH_TAKEN_OUT;
    DefinitionsCodec.write(definitions, out.string(database).varLong(walOffset).varLong(form));
  }

  /** Definitions in any other form are skipped, and the mirror reads them again. */
  public static Origin readFrom(ByteReader in) {
    String database = in.string();
    long walOffset = in.varLong();
    long form = in.varLong();
    if (form != FORM && form != FORM_WITH_TAKEN_OUT && form != FORM_WITHOUT_REACTIONS) {
      in.skip(in.remaining());
      return new Origin(database, walOffset, Definitions.NONE);
    }
    return new Origin(
        database,
        walOffset,
        DefinitionsCodec.read(
            in,
            /* hasReactions= */ form != FORM_WITHOUT_REACTIONS,
            /* hasTakenOut= */ form == FORM_WITH_TAKEN_OUT));
  }
}
