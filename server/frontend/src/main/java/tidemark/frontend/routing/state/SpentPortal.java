package tidemark.frontend.routing.state;

import org.jspecify.annotations.Nullable;
import tidemark.frontend.routing.text.Reasons;
import tidemark.frontend.routing.text.Text;
import tidemark.frontend.wire.RowFormat;

/**
 * The portals that the site has run to their end, newest first. Each lasts until it is closed or
 * its transaction ends, and gives no more rows.
 *
 * @param format null if its rows were a kept answer
 * @param tag of what it ran, if that has rows. Anything else cannot be run again.
 */
public record SpentPortal(
    String name, @Nullable RowFormat format, @Nullable String tag, @Nullable SpentPortal earlier) {
  private static final int MAX_OPEN = 256;

  public static @Nullable SpentPortal find(@Nullable SpentPortal all, String name) {
    SpentPortal each = all;
    while (each != null && !each.name.equals(name)) {
      each = each.earlier;
    }
    return each;
  }

  public static @Nullable SpentPortal without(@Nullable SpentPortal all, String name) {
    if (all == null || all.name.equals(name)) {
      return all == null ? null : all.earlier;
    }
    return new SpentPortal(all.name, all.format, all.tag, without(all.earlier, name));
  }

  /** Those that are left once a message has been passed through. */
  public static @Nullable SpentPortal after(
      @Nullable SpentPortal all, WaitingMessage request, @Nullable Text text) {
    if (all == null || (text != null && (text.traits().rollsBack || text.traits().commits))) {
      return null;
    }
    boolean replaces =
        request.type == 'B' || request.type == 'Q' || (request.type == 'C' && request.isOfPortal);
    return replaces ? without(all, request.portal) : all;
  }

  public static void requireRoom(@Nullable SpentPortal all) {
    int count = 0;
    for (SpentPortal each = all; each != null; each = each.earlier) {
      count++;
    }
    if (count >= MAX_OPEN) {
      throw Reasons.because("its transaction has many portals");
    }
  }
}
