# Two recipes lost the token away from the request's own thread or fiber

**Found by** a tester of the clients. In each case, 20 of 20 visitors missed their own write at another site.

## Rails: the layout of a streamed page

**Cause.** `Thread.current[...]` is local to a fiber, and `render stream: true` renders the layout in a new one.

**Fix.** The carrier is kept in a variable of the whole thread too, which serves a fiber that has none. It is not used under a fiber scheduler, where it could be another visitor's, so a streamed layout still has no token on such a server.
We ran none. A thread that the application starts has to be handed the carrier, as the manual now says.

**Test.** The path `/layout` in `rails_test.rb` failed before. The tester's script, which streams a real page, now passes.

## Spring: an asynchronous endpoint

**Cause.** The manual said to hand the token to the task's thread, but the filter's token was out of an application's reach. Nor would it have been saved, since the filter ran only for the first dispatch.

**Fix.** The token is an attribute of the request. The filter also runs for the dispatch that brings the task's result or error, and sets the cookie before that is written.

**Test.** `SpringRecipeTest.anAsynchronousEndpointHasTheTokenAndSavesIt` failed before. The tester's script passes on Spring Boot once its endpoint takes the attribute.

A tester of this fix found that no cookie was set if the visitor had brought a direct writer's position. The second dispatch took up that position again, though the task's token covered it. It now takes only the task's token
if that has risen (`itsTokenReplacesADirectWritersPosition`).
