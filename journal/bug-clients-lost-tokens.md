# The clients and recipes lost tokens

**Found by** a tester of forwarding and clients. We found the last four rows by looking for the same mistakes.

The rule is that a saved token covers all that its user has seen or handed in.

| how it showed | cause | fix |
|---|---|---|
| After `refresh()`, a Java user undid a commit in 20 of 20 tries. | Any connection's rise ended the demand, though that connection had never been handed it. | Refreshes are counted, and a connection ends only those that it was handed. One that is already borrowed gets the demand before its next statement. |
| `value()` left out a read. | The hand-over raised the token to the read's label, and only later changes were noted. | The token is noted after the hand-over too. |
| `value()` kept the first of several positions. | Only a cache can compare positions. | It gives the token for all that is saved. |
| Spring's recipe deleted a forwarded write's cookie. | It deleted by a name whose value a later response had replaced. | It deletes only cookies that are named after their value. |
| The Python and Node helpers kept a position that did not cover a read. | As in the second row. | As in the second row. |
| They dropped a write if the user was given a position during the call. | The two could not be compared, and the position won. | The token becomes the one for all that is saved. |
| Django left a connection open without the token if its hand-over failed. | A view may catch the error and try again. | The connection is closed. |
| `TokenPool` dropped its token for an error that quoted a visitor's input. | It looked for the token anywhere in the message. | It looks at the start. |

**Cost.** `pg-token.js` sends one more statement for each use, which the cache answers. Spring hands in a cookie of another name, such as a direct writer's, until that expires.

**Tests.** `SavedTokensTest` plays random requests, loans, refreshes and errors through the Java client. The others have cases in `SpringRecipeTest`, `positions.test.js`, `positions_test.py` and `token-pool.test.js`. Django's row has no test.
