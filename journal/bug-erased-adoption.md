# After an adoption and a removal, a promoted standby was ignored

**Found by** a tester who read how [adoptions](adopting-a-primary.md) are kept, and then tried it on real processes.

**How it showed.** A primary had once been adopted. Later home was stopped, `postgres remove` and `setup` were run, and the standby was promoted. Home then went on using the old primary, which still ran:
a site gave 0 for 1, and `status` said that nothing was wrong. With no adoption the same steps led to the standby.

**Cause.** The removal takes the adoption's number away with the publication, on the standbys too, but `TIMELINES` keeps it. Home carried it over for the host in use alone, which so outranked its own standby.

| option | why not |
|---|---|
| Have `setup` write a new number | Setting up a copy would then adopt it. |
| Forget the number when the host in use has lost it | A primary that the adoption had set aside would come back. Nor does it help while that host is down. |
| **Carry it over to a newcomer too** | Chosen. Timelines then decide, as if there had been no adoption. |

A newcomer has no seat at all, and has never been seen on its timeline. It gets the number only while no server has shown that to this process, so an adoption that still stands is not shared.

**What is left.** If the successor first answers after home has written the number back on the old primary, it has to be adopted, like any standby that has not replayed an adoption.

**Tests.** `FormerPrimaryTest.isLeftThoughItWasAdoptedBeforeTidemarkWasRemovedAndSetUpAgain` failed before. `PrimaryChoiceTest` has each of the three conditions.

## Two smaller faults of the same change

- Where an event trigger or a missing right refused the seat, each home node tried again every second, and PostgreSQL logged an error each time. It now waits a minute.
- A replica of the built-in database measured [its clock's leap](bug-resumed-from-a-snapshot.md) from its start. Set back 60 s and then forward 20 s, a real replica noticed nothing, so a resume would have been missed too.
  It now measures from the least lead that it has seen. `faketime` cannot show this, since the nodes look `clock_gettime` up in the C library itself.
