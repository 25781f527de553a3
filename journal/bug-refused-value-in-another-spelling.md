# A refused value passed when it was sent again in a spelling that sites cannot read

**Found by** our own list of known issues.

**How it showed.** A stale `inet` was shown as `10.0.0.1` and saved as `'10.0.0.1/32'`. That got `40001`. The client read the row and sent the same save again, as an ORM does that keeps its first copy, and it undid the commit.

**Cause.** After a refusal, every value that the site could not read counted as the retry's new one. [We had argued](bug-first-copy-in-another-spelling.md#what-stays-open) that the two look the same. They do not, since the site has seen the refused write.

**Fix.** A stale copy remembers what the refused writes gave to its changed columns, and takes those spellings for the stale value. So they fail once more after a second read, as a readable stale value does. Any other value passes.

**Cost.** A retry that means the same unreadable value, such as `now() + interval '1 hour'` in a column that had changed, fails twice and not once. So does one whose parameters are over 256 KB, or that sets a list of columns in parentheses. Sent again with no read, such a value fails for a minute, where it failed for 10 s.

**Open.** A client that respells the value between its two tries still passes. The site cannot tell that from a retry with a new value, unless it parses every type as PostgreSQL does.

**Tests.** `LostUpdatesTest.butNotWithTheOneThatWasRefused`. `norWithAnotherSpellingOfThat` shows what is open.
