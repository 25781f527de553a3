# Setting a home node's clock forward stopped its running statements

**Found by** a tester of the operator's tools. It came with [the permits](permits.md), and was in no release.

**How it showed.** The wall clock was set 6 s forward. A running write got `08007`, and a running read `72000`.

**Cause.** Home counts a leap of the wall clock as a pause of its machine. Every permit then seemed to have lapsed at the next tick, and a new one takes a round trip.

**Fix.** For stopping what runs, leaps count only 4 s after the last of them. For starting, they still count at once.

**Cost.** If a machine really was paused, and its site is out of reach as it wakes, a running statement is stopped up to 4 s later.

**Test.** `TunnelTest.homeForsakesNoStreamBecauseItsClockIsSetForward` failed before.
