# `postgres check` and `setup` failed while a listed standby's machine was off

**Found by** a tester who recorded loads under faults, by chance.

**How it showed.** Both said that the standby "may have taken over". With the machine on and no PostgreSQL there, they worked. A running cluster was not harmed.

**Cause.** The commands look at each host for 3 s, and then interrupt what is still dialling. The driver reports an interrupt with the state `99999`, and we took every state outside the classes `08` and `57` for the word of a server that refuses the login.

**Fix.** `99999` is the driver's own state, which no server sends, so it no longer counts as a refusal. It costs nothing.

**Test.** `HostWatchTest` interrupts the real driver, and failed before. The tester's case passes.
