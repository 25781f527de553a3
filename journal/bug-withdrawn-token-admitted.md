# A withdrawn token admitted new sessions for 9 s

It was known from [the design](managed-services.md). [An earlier fix](bug-access-outlives-revocation.md#what-stays) was taken back, because every HTTP query of such a role then left the site.

**Cause.** A site and home both reused their last try of a password that PostgreSQL takes in clear.

**Fix.** Each new client connection now gets a try that began after it came, at the site and at home. Those that come during one try share the next. The first fix lacked that, and would have admitted a client on a try from before the withdrawal.
An HTTP connection that repeats the password with which it has logged in counts as an open session, so its later queries stay in the site. It is still tried again after 9 s, which an SQL session is not.

**Cost.** A new connection of such a role takes a round trip, a backend and a question to the service. The earlier fix measured 122 ms in place of 6 at a site 80 ms away, and I did not measure it again.
It fails at once while home is out of reach. This includes PostgreSQL's own `password` method, which a client cannot tell from a service.

**Tests.** Three in `GatewayTest`, from `aTokenThatHasJustBeenWithdrawnAdmitsNoNewSession` on, and `RevokedLoginsTest.aWithdrawnTokenAdmitsNobodyAndEndsNoSession`.
