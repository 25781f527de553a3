# The built-in database read a text under another type than its client was told

**Found by** reading, when statements were first made to follow the schema.

**How it showed.** A cache that had not yet heard that a `date` column had become a `timestamp` described the parameter
as `date`. A driver that fits its text to that type sent only the day, and home stored midnight with no error.

**Cause.** Only binary values were held to the types that the client had been told.

**Fix.** Once a statement has been described, any value that is not null is held to them. The statement fails with
`0A000` before anything is done, and works once it is prepared again. One that was never described follows the schema
as before, since its client wrote its text for no type of ours.

The first try at this was held back, because the simulator's referee knew no cause for that error with text values. It
now allows it only where a described type differs in a state that the statement may see, and reads every value that is
not null as its described type, so a silent change of meaning fails the run.

**Cost.** One error for each described statement after a change of a parameter's type, where the text might have been right.

**Test.** `OldSchemaTest.aTextThatWasFittedToOneTypeIsNeverTakenForAnother`.
