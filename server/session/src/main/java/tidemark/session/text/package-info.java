/** What a statement's words show, before any catalog or session is asked. */
package tidemark.session.text;
