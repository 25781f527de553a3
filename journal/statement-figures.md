# Counting statements on the hit path

## The problem

A user whose page is slow needs to know which statement left the site, and why. The status page had counts for each
shape, but ranked them by lifetime totals, cut texts at 400 characters so that an ORM's long column lists merged different
queries, and knew nothing of what was passed through. Whatever replaced it would run on every hit.

## Choices (reasoned, not timed against each other)

- **Each event loop counts alone**, in a plain map, and adds to the node's figures four times a second. Shared counters
  with a histogram for each shape would have every core write the same cache lines.
- **Most hits are not timed.** A hit otherwise never reads the clock. The first 16 calls of a shape in each period are
  timed, and then one in 32, and the rest count as the last timed one. Every call that waits is timed, so the tail is exact.
  Counting untimed hits as zero was rejected, since a query that runs on held rows can take a millisecond without waiting.
- **Weights decay** with age, over 3 s for the rate and 30 s for shares and latencies. Fixed windows would show nothing for
  a page that was loaded once, a minute ago, which is how people debug.
- **A site's nodes are asked when someone reads the view.** Exchanging figures all the time would cost a message for each
  pair of nodes.
- **The ordinary executor runs the query**, on a table that is filled for it, so any SQL works on the view.
- **No role sees any value**, which is simpler than tracking whose they are. The trap was in the reasons: they are error
  messages, and some quote a literal. A quotation is shown only if its words are in the shown text too.
