# A value with "current_setting" in it can end a session (open)

**Found by** a tester of the fix that ends a session rather than lose its settings in silence, with which it came.

**How it shows.** Thirty sessions share twenty connections, and have fired a trigger with dynamic SQL. An `INSERT` of the literal `'{"current_settings": 1}'` then ended all thirty with `08007`, although nothing had run and none had a custom setting.

**Cause.** A client's string may be run as SQL, so `TextScan` takes any literal with that substring for a read of any setting, and users' data decides. `Passage.onFatal` then turns home's refusal, which was sent in place of the statement, into `08007`.

**What to try.** Count a string only if the statement can reach dynamic SQL that is made from it, and send the refusal as one that names its group. No fix has been tried, and there is no test yet.
