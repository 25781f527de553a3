# Faults, status and deployment

The choices here are reasoned, not measured. The mistakes at the end were observed.

## How a fault reaches a node

`fault` must cut a node off or withhold a partition, and no real deployment may offer that.

- An HTTP route behind a flag leaves the means to stall a site one wrong setting away. A restarted
  replica would also serve the withheld partition until `dev` had told it again.
- **Chosen:** `dev` writes each node's whole set of faults to its standard input, and waits for a line
  back. The node applies the first set before it opens its node port. A paused node finds the change
  in the pipe when it resumes.

Links between sites are cut in the emulator, which lives in the `dev` process. If `dev` is killed,
a paused node cannot notice that its pipe has closed, so nodes run under `setpriv --pdeathsig KILL`.
That signal follows the parent's *thread*, which is why one lasting thread starts them all.

## How one page shows every site

- The browser, or a node, could scrape every node's HTTP port. That needs a route and a password for
  each of 750 nodes from wherever the operator sits.
- **Chosen:** each node sends a report to the leading replica once a second, over the connection that
  it has anyway, and any node asks the leader for all of them. The leader keeps them as bytes; the
  node that serves the page decodes them, off its event loop. Only four nodes of a site add their
  busiest queries.

The price: home cannot see inside a site that is cut off, and shows it as silent. Prometheus, which
scrapes the nodes themselves, is the tool for alerts and for history.

## What went wrong

- **Values on the page.** We assumed that a statement's shape has no literals, since simple queries
  have theirs lifted out. Prepared statements keep them, and the browser test found a test password on
  the page. Every string, number and comment now goes before a report leaves its node.
- **Three replicas with TLS never elected a leader,** while every test passed: those with TLS had one
  replica, and those with three had no TLS. Raft's gRPC checks host names, and node certificates had
  none. Following the deployment guide found it. The test of a secure cluster now has three replicas.
- **A restored database started empty.** The restore command succeeded and the node became ready. It
  took a test that reads a row afterwards to show it.
- **Quick builds hid the checks.** After a build without Error Prone, Maven found nothing stale, and
  a checked build checked nothing. Quick builds now have a folder of their own.
