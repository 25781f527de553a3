package tidemark.frontend.routing.requests;

import org.jspecify.annotations.Nullable;
import tidemark.frontend.routing.text.Text;

/**
 * A session's portals, newest first. Each lasts until it is closed or its transaction ends. The
 * list is immutable, so a copy of the session costs nothing, and null is the empty one.
 */
public record Portals(String name, Portal portal, @Nullable Portals earlier) {

  public static @Nullable Portal find(@Nullable Portals all, String name) {
    Portals each = all;
    while (each != null && !each.name.equals(name)) {
      each = each.earlier;
    }
    return each == null ? null : each.portal;
  }

  public static Portals with(@Nullable Portals all, String name, Portal portal) {
    return new Portals(name, portal, without(all, name));
  }

  public static @Nullable Portals without(@Nullable Portals all, String name) {
    if (all == null || all.name.equals(name)) {
      return all == null ? null : all.earlier;
    }
    return new Portals(all.name, all.portal, without(all.earlier, name));
  }

  /** Those that are left once a message has been passed through. */
  public static @Nullable Portals after(
      @Nullable Portals all, WaitingMessage request, @Nullable Text text) {
    if (all == null || (text != null && (text.traits().rollsBack || text.traits().commits))) {
      return null;
    }
    boolean replaces =
        request.type == 'B' || request.type == 'Q' || (request.type == 'C' && request.isOfPortal);
    return replaces ? without(all, request.portal) : all;
  }

  public static int countNamed(@Nullable Portals all) {
    int count = 0;
    for (Portals each = all; each != null; each = each.earlier) {
      count += each.name.isEmpty() ? 0 : 1;
    }
    return count;
  }

  public static long heldBytes(@Nullable Portals all) {
    long bytes = 0;
    for (Portals each = all; each != null; each = each.earlier) {
      bytes += each.portal.heldBytes();
    }
    return bytes;
  }
}
