# SIGHUP killed a node that was starting

**Found by** a tester who followed the manual's runbooks.

**How it showed.** A reload 0.3 s after the start killed three nodes of three.

**Cause.** Only the running JVM had a handler. Even that first put the default action back for a moment.

**Fix.** The launcher ignores the signal, and the node goes from there to its handler by way of a harmless function. An ignored signal is lost, so a node that has started reads its settings once more, and reloads if they differ.

**Cost.** None. A signal in the few milliseconds before the shell runs its first line still kills it.

**Test.** `ReloadTest` signals its node as the launcher runs.
