# Followers' gateways asked for no seal

Forwarded requests added 36 ms at p95, and a quarter of their holds ran out. The machine was busy, and we blamed that for half an hour. What gave it away was that the share stayed near a quarter for four applications and at any load.

Timing each home node showed it. From a token to the seal that covered it took 3.9 ms at the median on the leader, and 13 and 15 ms on the followers, where p95 was 45 and 51.

A gateway asks its own store for a seal after a write. Once [sessions were spread over the gateways](sharing-the-gateways-work.md), two thirds of those stores were followers', which refuse. The leader was told only to send what it had already sealed.
So the read after such a write, in SQL too, waited for the periodic seal. No answer was wrong, and under heavy writing the leader's own sessions hid it.

`LeadersTimeline` now takes each site's highest token to the leader. The added time's p95 fell from 35 to 37 ms to 14 to 16, in four runs of each, at a like load.
A follower's write still starts its seal only after its look, and so about a millisecond later than the leader's.
