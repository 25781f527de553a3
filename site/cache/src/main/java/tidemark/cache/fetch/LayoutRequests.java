package tidemark.cache.fetch;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import tidemark.core.Allowance;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.log.LogPoint;
import tidemark.origin.Layout;
import tidemark.results.LogView;

/** Asks for layouts, a bounded number at a time, and again now and then if an index has changed. */
final class LayoutRequests {
  private static final long MIN_AGE_NANOS = 5 * Scheduler.SECONDS;
  private static final long AGE_PER_BLOCK_NANOS = 10 * Scheduler.MILLIS;
  private static final int RENEWALS_PER_SECOND = 50;

  /** They share home's queue with the fetches of all sites. */
  private static final int MAX_UNDER_WAY = 384;

  private final Scheduler scheduler;
  private final SiteLayouts layouts;
  private final LogView log;
  private final BiConsumer<IndexPlan, Layout> onLayout;
  private final SequencedSet<IndexPlan> first = new LinkedHashSet<>();
  private final SequencedSet<IndexPlan> renewals = new LinkedHashSet<>();
  private final Allowance renewalAllowance = new Allowance();
  private int underWay;
  private boolean isSending;

  LayoutRequests(CacheParts parts, LogView log, BiConsumer<IndexPlan, Layout> onLayout) {
    this.scheduler = parts.scheduler();
    this.layouts = new SiteLayouts(parts);
    this.log = log;
    this.onLayout = onLayout;
  }

  /** Queues a request if one is due. Those of indexes that are being read come first. */
  void consider(IndexPlan plan, LogPoint now, long nowNanos) {
    if (nowNanos < plan.layoutDueNanos) {
      return;
    }
    if (plan.blocks == null && plan.uses > 0) {
      first.addFirst(plan);
    } else if (plan.blocks == null) {
      first.add(plan);
    } else if (now.isUntouchedSince(List.of(plan.held.id()), plan.layoutTs)) {
      plan.layoutDueNanos = nowNanos + MIN_AGE_NANOS;
    } else {
      plan.layoutDueNanos = Long.MAX_VALUE;
      renewals.add(plan);
    }
  }

  void send() {
    // A reply may come at once.
    if (isSending) {
      return;
    }
    isSending = true;
    while (underWay < MAX_UNDER_WAY && !first.isEmpty()) {
      ask(first.removeFirst());
    }
    while (underWay < MAX_UNDER_WAY
        && !renewals.isEmpty()
        && renewalAllowance.tryTake(RENEWALS_PER_SECOND, scheduler.nowNanos())) {
      ask(renewals.removeFirst());
    }
    isSending = false;
  }

  /** Takes a layout from any source. */
  void adopt(IndexPlan plan, Layout layout) {
    plan.layoutDueNanos =
        scheduler.nowNanos() + MIN_AGE_NANOS + AGE_PER_BLOCK_NANOS * (layout.splits().size() + 1);
    first.remove(plan);
    onLayout.accept(plan, layout);
  }

  private void ask(IndexPlan plan) {
    underWay++;
    plan.layoutDueNanos = Long.MAX_VALUE;
    long askedTs = log.provenTs();
    layouts.get(
        plan.held.id(),
        Reply.of(
            layout -> {
              underWay--;
              // Home and the site share a layout for a while, so it may lack the latest changes.
              plan.layoutTs = plan.layoutAskedTs;
              plan.layoutAskedTs = askedTs;
              adopt(plan, layout);
              send();
            },
            _ -> {
              underWay--;
              plan.layoutDueNanos = scheduler.nowNanos() + Scheduler.SECONDS;
            }));
  }
}
