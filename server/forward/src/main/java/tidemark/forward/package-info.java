/**
 * Carries HTTP requests from a cache to the application at home, so that one that writes costs a
 * single round trip. {@code site} takes them, {@code link} carries them, and {@code home} calls the
 * application. {@code floor} sees to it that the site's reads reflect a response before it leaves.
 * The classes here give those parts their threads and sockets.
 */
package tidemark.forward;
