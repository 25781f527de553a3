# A table with a value that the mirror cannot hold was said to await its copy

**Found by** a tester of clients, as a lead.

**How it showed.** One array with a lower bound of 0 keeps its table out of the sites, as the manual says of values that the mirror cannot hold. `status` named the table and the value,
but `tidemark.queries` said that "it has not been copied yet", which tells the reader to wait.

**Cause.** A site learns only that a table which could be mirrored is not served, and had one reason for all such tables.

**Fix.** The reason now also points to `status`. Only the words changed, so there is no test.
