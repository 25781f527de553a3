# Without a locale, `--exclude bücher` excluded nothing

**Found by** a tester of the operator's tools.

**How it showed.** Where `LANG` was not set, as in a container, that table was mirrored without a word. A `PGPASSWORD` with such a letter was refused.

**Cause.** The JVM decodes its arguments and its environment by the locale, which was ASCII.

**Fix.** The launcher sets `LC_ALL=C.UTF-8` if the locale's character set is ASCII or unknown. It asks `locale charmap`, since a `LANG` that is not installed comes to the same. Any other locale is left alone.

**Test.** `.ci/try-archive` gives the archive's launcher such an argument with no locale.
