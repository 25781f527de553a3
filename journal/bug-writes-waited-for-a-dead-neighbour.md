# Every write waited 2 s for a neighbour that was gone

**Found by** a tester of [the fix for a cache that its site does not know](bug-write-through-an-unknown-cache.md), which caused it.

**How it showed.** Home could not follow PostgreSQL, and one of a site's two caches stopped. Every write through the other then took 2.07 s, where it had taken 0.05 s.

**Cause.** A cache with no proofs holds a reply until all its acquaintances have answered, and only a proof let it forget one. It could not tell a dead neighbour from one that is cut off and still gets proofs.

**Fix.** Only home can tell it that, so home keeps a `Roll`.

- A relay that has had no proof for 0.5 s, or a cache that has no relay, asks every home node five times a second to put it there. Each passes the request to the others, so a later leader has it too.
- For 3 s, every proof for that site names the cache. Its readers then need its lease or a later proof, as in a split site.
- The leader answers even when it can prove nothing, and a relay passes that on to its members. The answer gives standing as a proof does.
- A neighbour that has said farewell is forgotten at once, which needs no leader.

This also mends a wrong answer. A cache that reached a gateway but not the mirror's leader was never introduced, and its site read past its writes. Now that gateway's node introduces it. With three home nodes, and a firewall between a new cache and both the leader and its neighbour, the neighbour read past writes before this fix, and past none of 60 after it.

| Other way | Against it |
|---|---|
| Heed farewells only | A cache that is killed says none. |
| Take a refused connection for death | A machine that loses power refuses nothing, and a firewall refuses for the living. |
| Forget a neighbour after one wait of 2 s | One that is cut off would read past every later write. |

Only the first was built, as part of the fix.

**Cost.** Two new messages between nodes, sent only while proofs are missing. A cache that dies while it is on the roll makes its site's reads wait for proofs for 5 s, and not 2 s. The tester's writes now take 0.05 s, whether the neighbour is stopped or killed.

**What is left, and why.** Take a cache whose home node has no leader and reaches PostgreSQL. Either the other home nodes are dead, or they are cut off from it, lead, and give proofs to caches that are cut off too. The cache and its home node get the same messages in both cases. So it either holds every write for 2 s in both, or lets a read pass a write in the second. It holds them if it has a silent acquaintance, and otherwise does not, or a site with one cache could not outlast two home nodes. Only PostgreSQL is common to both sides, and a roll that is kept there was not built. `SharedTokensTest.soDoesOneThatNoLeaderHearsOf` and `norForOneThatDiedWhileHomeHasNoLeader` are expected to fail.

**Tests.** `RollTest`, and in `SharedTokensTest` `aWriteWaitsForNoNeighbourThatLeftWhileHomeGaveNoProofs`, which was an expected failure, and `norForOneThatDiedIfHomeHasThisOneOnItsRoll`.
