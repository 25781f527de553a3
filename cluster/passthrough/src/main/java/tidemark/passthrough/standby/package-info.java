/** What a session asks of a hot standby in its site, and what it gets back. */
package tidemark.passthrough.standby;
