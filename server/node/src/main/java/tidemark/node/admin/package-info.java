/**
 * What administrators do to a running cluster: list and end sessions, and take tables and
 * statements out of the sites. Sessions have a thread of their own, and the rest runs on the
 * node's.
 */
package tidemark.node.admin;
