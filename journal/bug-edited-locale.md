# A site ordered text otherwise than a server whose locale had been edited

**Found by** reading, when sites were first made to [order text](collations.md).

**How it showed.** We compiled `en_US` for the server alone, once with two Hebrew letters swapped, and once with `qx`
sorted after `z`. The library's version was the same, and both times the site gave two rows in the other order.

**Cause.** The sample had every character only up to Cyrillic, and only some pairs of letters.

**Fix.** It has every character of the basic plane apart from ideographs and Korean syllables, and every pair of an ASCII
letter with a small one. Both queries are now passed through, and with an unedited locale the site still answers.

**Still open.** A locale can have a rule for any string, so no sample rules out an edit, and PostgreSQL gives no other way to
see its rules. The only proof is to pass all ordered text through, which would take nearly every list out of the sites
for the sake of a locale that somebody has changed by hand. `--audit` can find such a difference.

**Cost.** The sample is about three times as large. A node's first query that orders by a locale took 0.21 s in one run, and 0.14 s before.

**Test.** `SampleTest`, and `CollationEvidenceTest` as an expected failure.
