package tidemark.postgres.accord;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What one gateway takes of the {@link Budget}.
 *
 * @param taken the connections that it has, or may open without a further word
 * @param tied those of them that will not be free soon, as they are pinned or have been lent for
 *     long
 * @param wanted how many it could use beside the tied ones
 * @param besides those that are pinned or wait for locks, which have room of their own
 * @param isTurnedAway whether PostgreSQL has just refused it one for want of room
 * @param kept how many it needs for no idle session to lose its own, and with it {@code currval()}
 */
public record Holding(
    int taken, int tied, int wanted, int besides, boolean isTurnedAway, int kept) {

  static final Holding NONE = new Holding(0, 0, 0, 0, false, 0);

  /** PostgreSQL may cut off the end, so what matters least comes last. */
  private static final Pattern TEXT =
      Pattern.compile("(\\d{1,6})-(\\d{1,6})/(\\d{1,6})\\+(\\d{1,6})(!?)~?(\\d{0,6})");

  static Holding parse(String text) {
    Matcher parts = TEXT.matcher(text);
    return parts.matches()
        ? new Holding(
            Integer.parseInt(parts.group(1)),
            Integer.parseInt(parts.group(2)),
            Integer.parseInt(parts.group(3)),
            Integer.parseInt(parts.group(4)),
            !parts.group(5).isEmpty(),
            Integer.parseInt("0" + parts.group(6)))
        : NONE;
  }

  String text() {
    return taken
        + "-"
        + tied
        + "/"
        + wanted
        + "+"
        + besides
        + (isTurnedAway ? "!" : "")
        + "~"
        + kept;
  }
}
