# Forwarded requests were cut short, or changed by another client

Both were found by reading [forwarding's](forwarding-requests.md) code for the places where a request ends. They were then shown on real processes, 150 ms apart, with an application that logged every body that it read.

## Eight bytes before another's request

Netty's decoder knows an early draft of WebSockets, in which a `GET` with `Sec-WebSocket-Key1` and `Key2` has a body of eight bytes and no length. Home wrote those bytes on, the application saw no body, and the connection went back to the pool. The next client's request arrived as `INJECTEDPOST /victim`.

Writing each head anew was meant to leave one parser to decide where a body ends. That holds only if the head states what the parser decided. A cache now refuses a request whose body has a length that no header gives.
We sent this straight to the forwarding port, and did not try whether a balancer would pass it.

## Closing a stream drops what is on its way

A socket that is closed still delivers what was written to it. The tunnel's streams do not, and a cache closed one as soon as the response had ended or the client had left.

| Bodies that arrived whole | Straight to the application | Forwarded, before | After |
|---|---|---|---|
| The application answers 202 and then reads 300 KB | 3 of 3 | 0 of 3 | 3 of 3 |
| The same with 3 bytes, sent 50 ms after the head | 3 of 3 | 0 of 3 | 3 of 3 |
| The client sends 1 MB and hangs up | 3 of 3 | 0 of 3 | 3 of 3 |

In the first two, the client had its 202 and saw no error. In the model, a WebSocket's last message was lost in the same way.

| option | against it |
|---|---|
| Hold the response's end until the request has been written | A client that stops sending when it sees a head would wait in vain. |
| Have home confirm every request's delivery | Each would cost another message. |
| **Two words that are sent only in these cases** | Chosen, and the only one built. |

Home sends `RestWanted` before a response that ends early, and a cache sends `HangUp` behind the body of a client that has left. Either way the cache keeps the stream until home's `HangUp`.
A status of 400 or more still ends the upload, so that a refused body does not cross. A body that does not follow its response is given up after a minute of silence.

## The end of TLS went unnoticed

A server on Python's asyncio hangs up by sending `close_notify`, and keeps its socket open for 30 s for the answer. Netty reports that only as an event. With an `https` application, a response that ends with its connection therefore took 30.6 s, against 0.1 s directly. So did the 502 for a server that hung up.
Both ends now close the connection at that event.

## What held

About 16,000 requests ran at 1% loss, some before these fixes and some after, while the log stalled or lagged, and caches and gateways were killed, stopped, paused or cut off. A quarter went through nginx and HAProxy. None ran twice, none that got a 503 ran, and no body differed.
None of 40,000 reads missed its write. Some of them went through views, functions, snapshots and a standby.
No absolute target, `CONNECT`, `Host` or redirect led home to a second server.
