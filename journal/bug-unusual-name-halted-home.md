# Resetting a setting with an unusual name halted home

**Found by** `GeneratedSessionsTest`.

**How it showed.** A transaction left a custom setting empty whose name had a letter beyond ASCII. The leading home node stopped with an internal error. Any client could do that.

**Cause.** The pool resets such a setting and reads it, to learn whether it is empty or unset. A name that `RESET` cannot spell in ASCII takes `set_config`, whose row of one column was read as a setting's.

**Fix.** Those rows are left out. The pool's other uses of `set_config` already read only their last row, or none.

**Test.** `SharedPoolTest.aSettingWithAnUnusualNameIsReset`.
