# After the steps for a leaked key, the next `user add` deleted every user

**Found by** a tester of the operator's tools.

**How it showed.** The manual said to run `init` in a new folder and copy `users` into its node folders. The next `user add` locked out every application and the operator.

**Cause.** `user` and `init --renew` write the folder's own `users` over each node's copy, and the steps left that one as `init` had made it.

**Fix.** The steps now name that file too. Both commands also refuse to overwrite a copy that has a user whom the original lacks, and name both files, since only the operator knows which is right.

**Cost.** None.

**Test.** `SecretsCommandsTest.aUserWhoIsOnlyInANodesCopyIsNotLost`, which failed before the fix.
