# An upgrade threw the mirror away

We ran three home nodes of 00d04479 under load, and started the next build on their folders. Every answer was right, and reads were local again within 12 s.
But each log said `malformed or truncated message`, and then that the copy had been thrown away. Only the small size of the tables had hidden that all were copied again.

A catalog's definitions had gained a last field, the reactions, which was read if any bytes remained. But the definitions do not end a catalog: each table's list of dropped partitions follows them.
The reader took the first table's list for the reactions, and then ran out of bytes at the last table.

The test's released folder had one table. Its empty list read as no reactions, and nothing remained, so it opened.

The definitions' form is now 4, and form 3 is read without reactions. The test's folder has two tables, a foreign key, a function and a view, and the earlier reader fails on it.

A node that mends itself also hides its faults from a check of answers, so search the logs for errors after each such run.
