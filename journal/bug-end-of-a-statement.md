# A Query that showed the token ended its session

To let texts that differ only in their literals share one `Traits`, the ends of statements came to be counted back from the end of the text.
The list of ends was a public field, and one of its readers still took them as offsets. So a Query that was passed through and asked for
`tidemark.token` got an internal error, or was shown a token that did not cover its own read. This was never released.

The change's author ran the tests of repeated reads and of saves, but not those of tokens. The whole suite found it, in 22 tests. The list is now
private, and `endOfStatement` is the only way to an end.
