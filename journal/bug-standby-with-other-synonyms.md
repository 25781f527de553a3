# A standby with other dictionary files gave other search results

**Found by** an earlier developer, who left it among the assumptions.

**How it showed.** One more synonym of a long word, or any difference in a thesaurus or an Ispell file, passed the comparison.

**Cause.** The WAL does not carry those files, and an ordinary role cannot read them, so they were only tried on a sample.

**Fix.** `Searches` sends home whatever may reach a dictionary with a file of the user's. In a database that has one, only a search in the query's own text qualifies, and only with a proved configuration as a literal and as the session's default. The stop words and `unaccent` rules that PostgreSQL comes with were still only sampled. Nothing that an ordinary role can ask shows an added word, and refusing them would send every English search home. That was [done later](bug-standby-with-other-stop-words.md).

**Why no sample closes that.** An ordinary role can only ask whether a given word is a stop word. For any words that have been asked, a file with one other word gives the same replies. We tried a larger sample: all 475,000 words of up to four letters took 0.5 s for one dictionary, against 24 ms for three, and each further letter costs 26 times as much. Asking the primary about a query's own words is the round trip that the standby is there to spare, and leaves out the words of the documents.

**Cost.** Searches with synonyms, a thesaurus or Ispell go home. So do all searches inside views and routines of such a database.

**Test.** `StandbyTest.aSearchByAFileOfTheUsersGoesHome`.
