# A standby was used whatever its own settings were

**Found by** a tester who held the code against PostgreSQL's promises. A tester of the operator's tools showed the lost write.

**How it showed.** Without `hot_standby_feedback`, a transaction saw later commits after a `VACUUM FULL`. And a standby made by the manual's recipe had the same default name as the synchronous one, so it confirmed a write that a failover then lost.

**Cause.** Nothing read those settings, and the recipe gave no `application_name`.

**Fix.** The recipe names the standby. At each survey `Fitness` asks for feedback, for no setting that passes over damaged pages, and that the standby is not synchronous under a default name. Otherwise it takes no reads, and `status` says why. Feedback comes late and can lapse, so the snapshot's proof does not rest on it: a `VACUUM FULL` ends the era anyway. Tidemark cannot stop PostgreSQL from counting a standby that its operator has listed.

**Cost.** A standby without feedback is no longer used. An ordinary role cannot read `primary_conninfo`, so a standby is found on the primary by its slot. One without a slot is refused if any sender without a slot is synchronous under the name that it would have by default.

**Test.** `StandbyTest.aStandbyWithAnUnsafeSettingIsNotUsed` and `QuestionsTest.aStandbyThatIsSynchronousUnderItsDefaultNameIsUnfit`.
