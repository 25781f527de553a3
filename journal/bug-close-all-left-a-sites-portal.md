# `CLOSE ALL` left a site's portal open

**Found by** a tester of the pool.

**How it showed.** After `CLOSE ALL`, an Execute of a portal whose rows the site had all sent gave `SELECT 0`. PostgreSQL gives `34000`.

**Cause.** PostgreSQL never had that portal, and the site passed the statement on without reading it.

**Fix.** The site drops its own portals as it passes on a text that has `CLOSE ALL`.

**Cost.** None that we know of.

**Test.** `FetchedInPartsTest.closeAllClosesItToo` failed before.
