# Dates while the clocks disagree

## The problem

[The calendar](exact-dates.md) is exact only while no clock disputes the leader's. Other dates went to the timeline, which read below its upper bound and allowed itself to lack 1 s of writes
by most nodes' clocks, or 3 s in true time. The manual said so, and the checkers allowed it. A dispute also outlasts its cause, so [right clocks got such answers too](bugs/disputed-dates-are-guessed.md).

## The rule

**A disputed date is served only if every clock that may be right gives the same state.** The true date lies within the bounds of the store's clock or of most nodes', so the timeline now uses the hull of both.
That only helps if it is known where the commits lie. So a disputed line now covers one run of commits, which ends at a gap of 0.5 s. A line of no length says that nothing has been committed since.
A date is served if each run is wholly before it or wholly after. No field was added.

Earlier releases drew no lines, so all of their spans may hold commits, and their dates are refused. A new store begins with an empty line, to tell it from those.

That alone would refuse every date on a busy cluster for as long as one node with a wrong clock leads it. So a leader that both the store and most nodes contradict corrects its readings by the nodes' lead.
It takes the narrowest bounds of 16 probes, uses the lower one if they are within 5 ms, and is then checked as any other clock is. Dates are exact again within 2.5 s.

## Options that lost

| Option | Why not |
| --- | --- |
| Refuse every disputed date | Not built. A cluster with one write an hour would lose them all for a store that is 50 ms off. |
| A line in doubt for each disputed batch | Not built. A minute of writes would crowd out all 512 exact lines. |
| A leader with an outvoted clock hands over | Not built. It costs writers a pause for the sake of dates, and it may be the only node that may lead. |
| Correct by the nodes although the store has not objected | Not built. Two wrong followers would then make a right leader's dates wrong, by what whole seconds hide. |
| Refuse dates while any one follower's clock differs | Not built. It would close [one gap](review-of-four-proofs.md), but one bad clock among 200 would end all dates. |

## Wrong guesses

- An inherited batch's bounds were taken to give its time under way though its clock was disputed. It seemed to be held for hours, and the horizon stopped (29 seeds in 1,500, with the next).
- A correction that began between a batch's close and its confirmation counted as time under way.
- A checkpoint's last stamping has no commits, so a disputed checkpoint passed for quiet time (1 seed).
- With two nodes the store's clock votes too, by readings that are a second old. A monotonic clock that ran 1% fast made the correction 7 ms late (1 seed).
- Stores were taken to cut their dates down to seconds. [Amazon's does not.](bugs/amazon-rounds-dates-up.md)

## What it costs

While the store's clock is over about 20 ms and a round trip from the nodes', a cluster that writes twice a second serves no date from that time. The leader warns of it after 10 s.
In a dispute, the state is logged up to four times a second. In one audit on seven nodes, 712 of 11,000 dates got `ERR`, all under a leader whose clock was an hour out, and beside a stop or a cold start.
