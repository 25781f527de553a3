# A slower request put an older token back in the cookie

**Found by** a tester of clients.

**How it showed.** A GET began, a POST wrote and set the cookie, and the GET ended and set it again. The next page, at another site, missed the write 19 or 20 times of 20 in Django.

**Cause.** A browser keeps the last cookie of a name that it is sent. Reads raise the token too, so nearly every response set it, and no server can know of a response that overtook its own.

**Fix.** A cookie is named after its token. A request's token is the highest that it brings, and a response that has a higher one deletes those that it was given. A response never touches a cookie that it has not seen, so order no longer matters.

Options that we did not take:

| Option | Why not |
|---|---|
| Set the cookie only after a write | Two writes overlap too, and a visitor who has read a row could then read an older one elsewhere. |
| A few cookies, chosen by a hash or by time | It makes the loss rarer, and does not end it. |
| Keep the token in a server's session | Sessions are written last-wins as well, often in this very database. |

**Cost.** A browser holds one cookie, of about 100 bytes, for each response that overlapped and saw another token, until its next response or for 10 s. A second tester sent 150 writes at once, and the deletion of
100 cookies passed Tomcat's limit on a response's headers, so a saved write answered 500. A response now deletes at most 16, and the rest expire. A burst of about 80 overlapping writes can still make a browser's own headers too long for a
proxy for those 10 s, which refuses the request before it has done anything.

**Tests.** `SpringRecipeTest.aSlowerRequestTakesNoTokenAway`, and its like in `django_test.py` and `rails_test.rb`. The first two were seen to fail before the fix; the Rails script failed earlier, on another fault.
