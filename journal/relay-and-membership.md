# One relay a site, and no election

## The problem

The log must cross to a site once, whether it has 3 caches or 150. Caches must agree roughly on who
is alive, to share out data. When the node that does the crossing dies, nobody may lose the 2 s proof.
At 250 ms a proof is already 410 ms old in normal running, and a new relay needs a round trip, so
there is about a second in which to notice and act.

## Options

All reasoned, not measured; only the last was built.

| Option | Against |
|---|---|
| A SWIM library | Its own threads, sockets and clock, so the simulator could not run it. It gives a list but no relay, and probes would be a second all-to-one exchange anyway. |
| Raft or a lease inside the site | A minority could not serve, though it can reach home. Agreement buys nothing: whoever holds a proof may serve. |
| Home keeps the member list | Every change costs a round trip, and a cut-off site cannot notice a dead node. |
| **The relay keeps it, from the heartbeats that it needs anyway** | Chosen. Two relays cost a second stream and nothing else, so suspicion can be quick. |

## Decisions inside it

**Successors are staggered by the logarithm of their place.** The obvious rule, to try the next in
the view and after 500 ms the one after, fails when a machine with eight senior processes loses
power: 4 s. A fixed step per place has the same trouble for a member far down the list that is split
off alone. With 100 ms per doubling, the test that powers off the relay and its next seven keeps
every proof, and place 149 waits 800 ms. A few may claim at once; they settle it in one local
exchange.

**Only a reply makes a relay give way.** If a better claim that merely arrived were enough, a relay
behind a one-way cut would yield to a node that cannot hear it, time out, claim again, and repeat.

**Silence is counted in the node's own ticks.** After a pause, timers run before sockets are read,
so by the clock everyone else looks dead. A pause is one tick. In the test that stops a whole site
five times for 1 s, no view changes.

**That was not enough.** A real cluster confined to two busy cores, with five caches in a site,
passed the duty round more than half a dozen times in its first ten seconds. Nodes stalled one at a time, so each in
turn really was silent, and its successor was no better. Now a node that comes back after a short
silence raises the wait from 500 to 900 ms for 30 s. With every node stalling at random for up to
800 ms, over two simulated minutes, one node saw 41 relays and 151 views before and 3 and 3 after.
Stalls of several seconds still move the duty, as they should.

**Members fetch gaps from the relay, not from their parent,** and learn of gaps from the relay's
status, which does not travel down the tree. A dead inner node then needs no handling of its own. It
cost its subtree under 200 ms in the test. The status carries the *relay's* position and not home's:
otherwise one lost frame on the long link would have 149 members ask the relay for what it lacks too.

**Joins go to home.** Joining at the relay's position would save a round trip at start-up, but the
relay would have to decode every frame a second time to track the catalog.

**A member that is further behind than its relay remembers asks home,** rather than dropping a warm
cache. The exception is a stretch that the relay itself gave up on: then the members rejoin too, or
150 of them would each try the catch-up that the link was too small for once.

## Evidence

Recovery times are in [the figures of 0f23840](figures-0f23840.md#recovery-of-the-log). In simulation, 150 nodes that start in the same instant each
choose a relay exactly once. 2,000 seeds of random kills, pauses, one-way cuts, failovers and restores
(`RandomFaultsTest` with `-Dseeds=2000`) all ended with one relay and one view.

## Known weakness

A node that can reach its relay but not home counts as a healthy member: it gets the log and proofs,
and cannot forward. A relay's cost grows with its site, at 20 small messages a second per member.
