# Rival relays appeared while a new leader caught up

**Found by** the engineers who [killed the leader at full size](surviving-full-size.md#full-size-again). We reproduced one cause with simulated nodes, and cannot show that it was the only one there.

**How it showed.** Some seconds after the leader's death, large sites had several relays. Each costs the leader a whole stream.

**Cause.** A member that gets no proofs asks home itself. One answer made it take the duty 0.2 s later, unless its relay had brought a proof by then. But a mirror that lags by about as long as a question may wait
answers only those that came in a brief moment. That can be a member's question, and none of the relay's probes.

**Fix.** A member takes the duty only once home has answered it twice in a row. After a first answer it asks every 0.2 s, wherever it stands in the view, and it forgets that answer if no second comes.

We let home answer a site of 30 caches for 10 to 30 ms after each of 1,000 silences of 0.2 to 0.9 s. Members took the duty 75 times when one answer was enough, and now never.

**Cost.** When only its relay is cut off from home, a site can take about a round trip longer to replace it.

**Wrong guesses.** We first blamed answers that come after the relay has forgotten its probe, at 5 s, but home gives a question up after 2 s. Our first test started all nodes in one instant, so that
they asked together, and it passed.

**Tests.** `MembershipTest.aNewLeaderThatAnswersOnlyNowAndThenRaisesNoRivals` failed before. `theOnlyNodeThatHearsHomeGetsTheDuty` holds the other direction.
