# The Spring recipe lost a body that was written after its request's thread had left

**Found by** a tester of the clients, with a `StreamingResponseBody`.

**How it showed.** An export answered 200 with nothing, or with its first line only.

**Cause.** The recipe holds a response in memory until the request ends, so that the token's cookie can still be set. It
decided whether to hold when the stream was asked for. Spring may take the stream before it starts the asynchronous task, so
all that the task wrote went into a buffer that had already been sent, under a `Content-Length` for what it held then.

**Fix.** The stream and the writer now decide at each write. Once the response is no longer held, what was held goes first,
and no length is set for a body that is not whole. The writer keeps nothing back, since the container flushes only its own.
It also names its charset in `Content-Type` again.

**Cost.** A writer that was taken before the response became asynchronous sends each write by itself.

**Test.** `SpringRecipeTest.aBodyThatIsWrittenLaterArrivesWhole`. Its writer's case failed before. The stream's case passed
at first, since the Spring that the tests use takes the stream late, so it now takes the stream early by hand.

**That fix cut other bodies short,** as a tester of the fixes found. An included handler wrote past the buffer, and the length was then set for the
rest alone. A forward gained a charset. An include is now held too, and a response that has once been let go stays so. The test is the case
`included`; only the finder's script was seen to fail.
