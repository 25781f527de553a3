# In an upgrade from 0.2.0, a user could miss a write despite a token

**Found by** the developer of [upgrades with two clusters](two-clusters.md#from-the-last-release).

**How it showed.** Without the hand-made `OFFSET` file, 118 of 134 reads at the new cluster missed the write whose token they carried.

**Cause.** The old release posts no offset, so the new one chose a higher one. Every token of the old cluster then seemed long covered.

**Fix.** While another cluster is set up, a token that is over half a leap below this one's newest asks for a proof from after it came, as a position of an unknown server does.

**Cost.** During an upgrade, such a read waits one round trip. So does one with a token that is merely 2 GB of WAL old.

**What is left.** The cluster with the lower offset still refuses the other's tokens with `22023`. The old release cannot be changed, so the file stays among the steps.

**Test.** `UpgradeTest.aTokenOfAReleaseThatAgreesOnNoOffsetIsReflected`. It stands in for the old cluster with a publication and lowered tokens.

Later we ran real clusters of the older releases beside this one, 400 ms from home, with 25 writes and reads for each cell.

| Other cluster | Written there, read here | Written here, read there |
|---|---|---|
| 0.3.0, also after each of two restarts of PostgreSQL | all right | all right |
| 0.2.0 with the `OFFSET` file | all right | all right |
| 0.2.0 without it, also after a restart of PostgreSQL | all right | all `22023` |
