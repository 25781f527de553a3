# Protecting home

## The problem

Whatever goes wrong at a site ends the same way: its reads come home. Five sites can ask for 1.2
million reads a second from a database that is also committing 30,000 writes.

## Decisions

**Fills are merged in the database process, not in home's caches.** The plan was for a far owner to
ask the owner among home's caches. Far nodes would then need home's membership, and connections to
any of 150 nodes there, and a fill would have one more place to fail. A small result store beside the
database does the same merging with the same classes, and far nodes know three addresses. The price
is that the leader's thread decodes the log and looks results up. Reasoned, not measured.

**The budget is enforced twice.** Home counts each site's reads, but its refusal takes a round trip,
so nodes must refuse the excess themselves. With the log stalled and a budget of 8,000 a second:

| design | p99 time to a refusal |
|---|---|
| A fixed equal share for each node. Not built: it refuses the owner of a hot range while the site is far under budget. | |
| Unrationed until home sheds a read, then an equal share for as long as that binds (`75cc3ac`; four nodes, a busy machine). | 303 ms |
| **Nodes report the rate that they want, and home's answers carry a max-min fair grant** (`bd1bf60`; three nodes, a host short of CPU). | 61 ms |

The second failed, we reason, because shares of exactly the budget leave home's bucket empty, so it goes
on refusing their jitter, a round trip late. It also kept a busy node to its equal share after the others
had gone quiet. Grants add up to 95%, so the bucket refills; in the simulated test home refuses nothing,
even at the onset. That silenced the alert, which counted home's refusals, so there is a counter of
rationed reads too.

We had also believed that the site overran its budget, since home "answered" 8,700 reads a second.
That counted reads which shared one refill. With grants, 7,379 a second were forwarded, and they answered 8,205.

**A shed write is never reported as shed once a copy is out.** `53000` promises that nothing was
done, but another copy of the same request may still commit. The node keeps trying until it has an
outcome, and otherwise says `08007`. While the link is known to be down it does not send at all, so
that a cut-off site gives the certain answer.

## What was wrong at first

- *Fetches shared the allowance of reads.* The simulator found an idle site whose first client read
  was shed, because fetching ahead had used the second's allowance. The reverse is worse: a flood of
  reads would starve the fetches that end it. They now have an allowance each.
- *Any replica could say "still running".* A leader that had lost its majority kept requests alive past
  the five-second bound, in 5 of 8,000 seeds. Our first guard, that the asker had heard from home
  lately, was satisfied by the new leader. Now a replica reassures only if it has closed a timestamp
  since it last did.
- *One read's bad token failed the others* that shared its refill, when their floor happened to equal
  that token. Errors are now shared only between reads that could have met them.
- *Every cache asked for its own layouts.* With 40 caches on separate machines that was 35% of the
  leader's samples. A layout is now made once and reused for fifty times as long as it took.
- *A ration lapsed two seconds after home last shed a read.* A node that keeps to its ration is not
  shed, so an overloaded site let a flood through every few seconds. A ration now lasts for as long as
  it binds, and a site that hears no proofs sends only a trickle. [Scale](scale.md) has the run that
  showed it.
