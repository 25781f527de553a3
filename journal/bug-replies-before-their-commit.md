# Replies that came before their commit

**Found by** comparing what a client has received while its commit waits in a deferred trigger, directly and through a site.

**How it showed.** Directly, a short write's replies never come before its commit. Through a site the row of `INSERT ... RETURNING` did, and so did the first tag of a batch, a tag that a Close follows, and [the tag of a `COPY`](bug-replies-of-a-copy-and-a-timeout.md). A client that acted on such a tag and read on another connection to the same cache missed its row 32 times in 60.

**Cause.** PostgreSQL keeps replies in a buffer of 8 KB until ReadyForQuery, so clients come to take a row or a tag for a confirmation. The gateway sends Flushes of its own, to hold the commit until the write has been answered, and the site passed on whatever those brought. The gateway kept back only a group's last tag, which was one special case of the kind.

**Fix.** `ReplyBuffer` does in the site what PostgreSQL's buffer does, and relies on nothing about when home's replies come. A Flush of the client's has no reply, so the buffer counts the requests before it. It counts blocks in PostgreSQL's bytes, without the site's labels, and sends only whole blocks. Emptying it whenever it is full would have been simpler, but a long `RETURNING` whose tag happened to fill it would have given that tag away.

The role's floor is raised for rows as they leave the buffer, and not as they arrive. That is still before anyone can act on them, and it lets [a held confirmation](holding-the-confirmation.md) spare readers after a `RETURNING` too.

We had planned to drop the whole buffer when a group is lost. Two things are wrong with that.

- In `BEGIN; INSERT; COMMIT; BEGIN; SELECT`, the error would speak of the second transaction, and the client would take it for the first. So the tag of a `COMMIT` leaves at once. That is sooner than PostgreSQL sends it, but it is true, and the floor has risen by then.
- The session can outlive the loss. A client that never got a ParseComplete would prepare the name again and get `42P05`. So only the results after the last change to the prepared statements, or the last label, are dropped. To the client that looks as if its last statement had failed.

That missed the commits that have another tag. A pipeline ran a `CALL` that commits, a `BEGIN`, 15 KB of rows and a slow statement, and its session was terminated. PostgreSQL had sent its first block, so the site took the `CALL` for answered, but the
block's whole messages did not fill the buffer. The client got `57P01` and no tag, which says that nothing was done. `CREATE INDEX CONCURRENTLY` and `PREPARE TRANSACTION` did the same. Such tags cannot leave at once, since a `CALL` need not have
committed. So a statement that may have committed counts as unanswered until its tag has left the buffer, and the error is `08007`. `SignalsTest` has the case.

Holding home's messages unread, and not the client's, would have needed no copy. But some of them are questions that the commit waits for.

**What differs still.** A reply that is long enough to come in pieces leaves at once, as from PostgreSQL 17 on. The gateway may keep a tag that the client has flushed until the commit, if the Sync is already there. Our first test demanded the very same replies as directly, and waited in vain for those. Later is harmless there, since the client has asked for the commit without waiting.

**Test.** `WriteRepliesTest` generates pipelines of writes, Describes, Closes, Flushes, notices, long results and `COPY`. While the commit waits, the site may have sent only what PostgreSQL has, and with a Flush in the place of the Sync it must send all. It replaces the test of one `COPY`, which waited 20 s for a tag not to come. `ReplyBufferTest` has the losses.
