# New logins wait while many known ones are tried again

**Found by** a tester of clients, as a lead. It is not changed.

**How it showed.** Each of 1,000 clients had start-up options of its own, and so was a login of its own. In one of two runs, on a machine with twice as much work as cores, 78 tries to log in got `57P03`.

**Cause.** The likely one is this. After a reload or a change of their role, home tries all logins that are in use again, four at a time and ahead of any new one. A site gives up on a try after 8 s.

| 100 new logins at once | The slowest |
|---|---|
| With up to 1,000 in use | 1.2 s |
| With 1,000 in use, just after `ALTER ROLE` | 5.9 s |
| With 1,100 in use, just after a reload | 6.5 s |

None was refused in my one run.

**Why it stays.** Those in use have the same 8 s, and their sessions get no rows once their login has lapsed. Any share for new logins would go to a flood of wrong passwords too, and so stop open sessions in order to spare new ones a retry.
