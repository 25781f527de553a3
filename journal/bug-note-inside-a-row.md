# A client hung if PostgreSQL died in the middle of a long row

A tester of the mirror found it. The last bytes of the client's unfinished value were home's own word that the connection was lost.

**Cause.** Home passes a row of over 32 KB on in pieces, and put its note straight after one. The site took it for more of the row. A tester of the clients showed that an objection landed there too, with no fault, and garbled the value.

**Fix.** Each piece travels in a note of its own, so any other note can follow it. The site then closes the client's connection, as PostgreSQL does.

**Cost.** One more copy of each long row, and about 12 bytes for each piece.

**Test.** `OutcomesTest.aClientIsCutOffIfPostgresDiesInTheMiddleOfARow`.
