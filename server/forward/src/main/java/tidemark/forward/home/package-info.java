/** A home node's calls to the application. They all run on its forwarding thread. */
package tidemark.forward.home;
