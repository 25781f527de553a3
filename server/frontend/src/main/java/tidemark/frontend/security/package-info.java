/** Users, passwords and the ports' TLS. Every event loop may use it. */
package tidemark.frontend.security;
