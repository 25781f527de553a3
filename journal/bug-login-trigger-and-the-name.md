# A login trigger did not see the application's name

**Found by** a tester of clients.

**How it showed.** A trigger chose the tenant by `application_name`, and through Tidemark it chose the wrong one.

**Cause.** That name is kept out of a login, so that clients with different names share connections. It was set only after the trigger had run.

**Fix.** A profile says whether its database has a login trigger. If so, the cache logs in again with the name. So it does after a refusal that may be a trigger's. It does not after one of class `28`, since a second wrong password could lock
a directory's account. So a trigger that demands a name has to raise another code, as it does by default.

**Cost.** In such a database each name has connections of its own, and its first login takes two tries. The trigger also runs for the try without a name.

**Tests.** `LoginStateTest.aLoginTriggerSeesTheApplicationsName` and `aLoginTriggerMayRefuseAnApplicationsName`.
