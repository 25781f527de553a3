/** A cache's port for requests that go home. It all runs on the cache's forwarding thread. */
package tidemark.forward.site;
