# Can home go on while a listed standby refuses its login?

Such a standby stops all statements, since [it may have been promoted](bug-hidden-promotion.md). A tester of outages saw that last for 12 to 14 s of a 15 s mistake in `pg_hba.conf`. We looked for a proof that the host is still a standby, and found none that cannot lose a write. These were reasoned through, and none was built.

| Sign | Why it fails |
|---|---|
| What the host says before it refuses | A standby and a primary say the same. |
| The number of the primary's WAL senders | Another replica makes up the number. That lost writes when we had it. |
| A sender's address | Home's role may not see it, and a proxy hides it. |
| A sender's `application_name` | Anyone can see it, but unless someone has chosen names, all replicas have the same. |
| The standby's slot, learned while it let home in, keeps up with each commit | It is the best of these, but serves only standbys that have a slot, and nodes that have not restarted. And a replica that was copied from that standby has the same `primary_slot_name`, so it takes the slot at the very moment that a promotion frees it. |
| Treating a refusal like silence | Silence is already an assumption of the manual. This would widen it, and an outage is better than a lost write. |

We then tried the worst case on PostgreSQL 15, with a role that has only `REPLICATION`. A standby with a slot refused its login. We promoted that standby, and started a copy of it. The refusal was the same text before and after. So were the sender's user, name, address, start, state and position in `pg_stat_replication`, of which the last four are hidden, and the slot was active and up to date both times. Only the sender's process id can differ, and that also changes at the restart which usually brings the refusal. So no rule that uses the primary in the first case refuses it in the second.

`FormerPrimaryTest.aRealPrimaryIsUsedWhileItsStandbyTurnsUsAway` is expected to fail.
