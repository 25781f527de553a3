# `/v1/query` changed the numbers that it was given

**Found by** a tester of the HTTP interface, as a lead without a script.

**How it showed.** The parameter `0.0000001` was stored in a text column as `1E-7`, `1e2` as `1E+2`, and `-0.0` as `0.0`. So it was inside arrays and objects.

**Cause.** The request was read into Java's `BigDecimal` and printed again. That keeps a number's value and scale, but not its spelling, and it has no negative zero.

**Fix.** A number is never converted. Its characters go to the database, which alone knows the parameter's type. Printing without exponents would have mended only the first example, and would have let `1e999999` grow to a megabyte.

**Test.** `HttpValuesTest.aNumberKeepsItsSpelling`. All six cases failed before.
