# The built-in database reads a text under another type than its client was told

**Found by** reading, when statements were first made to follow the schema.

**How it showed.** A cache that had not yet heard that a `date` column had become a `timestamp` described the parameter
as `date`. A driver that fits its text to that type sent only the day, and home stored midnight with no error.

**Cause.** Only binary values are held to the types that the client had been told.

**Still open.** We held every value of a described statement to its types, in `ClientStatement`, so that it failed with
`0A000` before anything was done. That mends the case above. But the simulator's clients describe their statements and
send text, and its model knows no cause for that error then. The change waits until the model does, which must allow the
error only where a described parameter's type has changed.

**Test.** `OldSchemaTest.norIsATextThatItMayHaveFittedToThatType`, as an expected failure.
