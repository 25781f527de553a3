# A site ordered text otherwise than a server whose locale had been edited

**Found by** reading, when sites were first made to [order text](collations.md).

**How it showed.** We compiled `en_US` for the server alone, once with two Hebrew letters swapped, and once with `qx`
sorted after `z`. The library's version was the same, and both times the site gave two rows in the other order.

**Cause.** The sample had every character only up to Cyrillic, and only some pairs of letters.

**Fix.** It has every character of the basic plane apart from ideographs and Korean syllables, and every pair of an ASCII
letter with a small one. Both queries are now passed through, and with an unedited locale the site still answers.

**Still open, and no evidence can close it.** Without a superuser, PostgreSQL shows three things of a C library's locale: its name, the library's version, and the outcome of comparing
two texts. An edit changes neither of the first two. Now take any set of texts that home has had compared, and a word that is longer than all of them. A locale may make that word one
`collating-element` and put it anywhere, and no comparison that home has seen would differ. So for every sample there is a locale that passes and orders two texts otherwise. The test builds it from the sample.

| option | why not |
|---|---|
| Sample every ideograph, or every word of three letters | It moves the gap to longer words, and each node sorts the sample before its first ordered query. |
| Hash the server's compiled locale | Reading the file takes a superuser, and managed services have none. |
| Have a node check that its own locale is the distribution's | The edit may as well be the server's. |
| Have PostgreSQL sort all stored texts, and send ranks | Every write of a text would need a search in PostgreSQL before its seal. Parameters and computed texts have no rank. |
| Have PostgreSQL confirm each order that a query used | It is the round trip of passing the query through. |

The last is the only proof, and it would take nearly every list out of the sites for the sake of a locale that somebody has changed by hand. We built it, by having nodes refuse every locale of the C library. The load was 1,000 reads of one city's first
20 names among 200 cities, 20 ms from home, beside ten writes a second to the table. Reads answered in the cache fell from 994 to 25, and the median rose from 0.3 to 31 ms. Kept answers did not help, since any write to the table ends them.
A site would no longer answer ordinary reads, so we took it out. `--audit` makes that trip for a share of the reads.

**Cost.** The sample is about three times as large. A node's first query that orders by a locale took 0.21 s in one run, and 0.14 s before.

**Test.** `SampleTest`, and `CollationEvidenceTest` as an expected failure.
