# A batch with a long value lost its session, depending on the lengths before it

A tester of the clients found it. A `Bind` of over 32 KB got `08006` at every retry, for 13 of 600 lengths of the message before it.

**Cause.** A long message is passed on in pieces, and its first piece was whatever had come. If a segment of the stream ended inside the portal's or the statement's name, home ran off the piece
and took the stream for malformed.

**Fix.** The first piece waits for its full 32 KB. It costs nothing.

**Test.** `SplitterTest`.
