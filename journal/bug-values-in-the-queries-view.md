# tidemark.queries showed some values to every role

**Found by** a tester of rights.

**How it showed.** Any role could read the value in another's `U&'...'`, `ALTER ROLE ... SET app.key = word` or `CREATE FUNCTION ... SET`, and the argument
of `current_setting` in `why_not_local`.

**Cause.** The lexer hands over a string with Unicode escapes as a symbol, so that the grammar refuses it, and `Redaction` printed symbols as they are. It knew that a bare word can be a
value only in a statement that starts with `SET`. A reason is searched for values only inside double quotes, and this one had none.

**Fix.** A symbol that is a string is hidden, and so is all that follows `SET name =` in `ALTER` and `CREATE`. The reason quotes the setting's name, which is then shown only if the shape has it.

**Cost.** `why_not_local` no longer names a setting that the query reads.

**Test.** `TenantsTest.otherRolesSeeNoValueOfAStatement`, which failed before the fix.
