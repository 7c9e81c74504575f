# One entry point for consensus

## Problem

`protocol/` claimed every safety rule, and held the half of each role that was easy to make pure.
The engine decided which promises counted, when a save was acknowledged and which certificate was
adopted. `propose_chain` took any chain without a promise, and `acknowledge_save` any record. A review
of 0.3.0 deleted four such checks together, and all 267 protocol, engine and simulator tests passed:
only a rare schedule reaches them, and no test could set one up.

## Options

| Question | Options | Choice |
|---|---|---|
| How do rules learn about the disk and the topology? | Mirror them in the state, by inputs; pass them in each input; a read-only environment | The environment. A mirror needs an input for every advertisement and every weight file, and can go stale. The others were not built |
| Are timers inputs, as etcd's ticks are? | Ticks; or inputs that name an action, such as `OpenBallot` | Actions. The timers depend on transfers, routes and ranks, none of which is safety. The protocol refuses an action that its state does not allow |
| How do rules compose? | Each returns a `Ready`, and callers merge them; or all fill in one | One `Ready` for each input. Most messages first teach a certificate and then act. The state itself stays immutable, so an exception leaves the old one current |
| Who builds an elected record? | The protocol; or the engine, with a check | The engine, which needs the route and the weights. `ProposeElected` selects the chain again from the promises, and checks the parent, the ballot and that a resumption closes the term |
| Does a survey reply wait for the write? | Always; or only for a new generation | Only then. A resumption waits for every reachable site, so a full disk must still answer |

The pre-vote stayed in the engine, because it only delays elections. The lease's clock and grants stay
outside the state too, and the rules read whether it is valid.

## Rules that changed

- **A voter id is advertised once it is stored.** Before, a rebooted site could be named in a
  committee, crash before its first write, and come back without that id, which looks like a restore.
  It now advertises 0 meanwhile. A report had been matched to its process by voter id, which would have
  discarded for ever the report of a rebooted site with a full disk. A reply now repeats the sender's
  advertised boot id and voter id, and both must still be current.
- **No timeout ends the fork check of a starting site.** It used to give up after 2 s, although a
  neighbor writes rows lazily, up to 5 s late. The neighbor now flushes its rows and always answers, and
  the check ends on a row that links, on a conflict, or when every neighbor that is ahead lacks the rows.
  A neighbor whose disk hangs answers without rows once its write has timed out.
- **A conflicting row without a certificate counts.** The check ignored such rows, which a descendant's
  certificate commits, and then adopted the other history. Writing the trace showed it.

## Cost

| | 0.3.0 | visits moved out | entry point |
|---|---|---|---|
| lines in `engine/consensus/` | 2,461 | 1,823 | 1,608 |
| lines in `protocol/` | 1,579 | 1,737 | 2,718 |

The sum grew by about 750 lines. Most of that declares inputs, outputs and the environment, which had
been method calls; the consensus messages also moved into `protocol/`.

CPU time of the simulator for one update at 60 sites, three runs of 200 updates each, alternately on an
idle AMD EPYC machine: 76.6, 80.1 and 85.9 ms before, and 82.7, 79.9 and 78.5 ms after. The difference
is within the noise. In one run on a busy machine the entry point took 4% of that time. Medians by
input, with the simulator's cheap signatures:

| Input | For each update | µs |
|---|---|---|
| `AcceptLatest` | 36 | 9 |
| a certificate, by `Commit` or gossip | 43 | 44 to 47 |
| a proposal | 10 | 35 |
| votes | 7 | 11 |

The first version passed 9,000 fresh schedules without a violation; 37 of them were exempt as
indistinguishable from a blackout.

## Traces

A trace runs ten instances of the entry point, and keeps each message in flight until a command
delivers it. The alternative, one instance with handwritten messages, is shorter, but can feed a rule a
message that no site would send. With real peers a trace shows why the rule exists. All traces together
run in about a second. Generated results have one hazard: three traces at first recorded something
other than their comment said, because a message had never been sent to the site in question. Reading
the result is part of writing one, and [mutation](mutation-testing.md) finds the rest.
