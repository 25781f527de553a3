# `--standby` showed a password to every user of the machine

**Found by** a tester of the operator's tools.

**How it showed.** `cache --standby URL`, written as in the manual, kept the password of home's role in the process list for as long as the cache ran.

**Cause.** The launcher moves `--postgres` into the environment, and nobody added the newer flag to that.

**Fix.** It now moves `--standby` too, for `cache` and for `dev`. Looking at its kin showed two more faults:

- The launcher's own shell showed every URL until it started Java, which is half a minute if it builds first. It now replaces itself at once by one without them.
- `postgres remove URL1 URL2` acted on the second alone, in silence. It is now an error.

No other flag takes a secret. A URL's text in logs, errors and the status leaves its password out, and a reload logs only the names of settings.

**What is left.** A command line is visible for the few milliseconds before the launcher has read it, and in whatever started it. A config file or `PGPASSWORD` has neither drawback.

**Test.** `LauncherSecretsTest`, of whose seven cases four failed before.
