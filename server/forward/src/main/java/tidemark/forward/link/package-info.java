/**
 * What both ends of a forwarded request share: its pieces, their flow control, and HTTP's rules for
 * one hop. Each end belongs to its node's forwarding thread.
 */
package tidemark.forward.link;
