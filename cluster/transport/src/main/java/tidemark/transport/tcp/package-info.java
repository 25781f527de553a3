/** Connections within a site. They run on the node's scheduler thread. */
package tidemark.transport.tcp;
