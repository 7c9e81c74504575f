# How clients learn of a withdrawal

## Problem

A site that is cut off cannot know of a withdrawal, and goes on answering local reads. The client treated its URLs as
interchangeable: it stayed with the first that answered, and took any refusal to the next. So it found the one site that still
had the withdrawn weights, exactly when the others refused them. The follower had the same rule for its list of versions.

## Options

| Option | Result |
|---|---|
| End the failover at a 410 | Fixes one order of the URLs, for one command. The next command, or the other order, gets the weights |
| Also store the withdrawal beside the highest step | Final for all of a user's processes. Misses an unpinned read: the informed site answers 503, not 410, and the next site serves the withdrawn version as its newest |
| Also read the list of a site that refuses with `version_unavailable` | Closes that case, with the API of 0.6.0. Misses a cut-off site in first position, which never fails |
| Ask every site before each read | Each read waits for the slowest site |
| **All of the first three, and ask every site during the read, at most every 5 s** | Chosen. The polls overlap the answer. A site that failed its last poll is not waited for |

The check comes after the answer, so that it also covers a withdrawal that another thread learns meanwhile.
It compares the step and the weights' hashes, because a rollback repeats weights under a new step.

The first draft refused a stored step without any request. A step that came from a list then lost the authority's reason,
which only a 410 has. The client now asks the sites for it once.

## The follower

It polls all sites with the same poller, and merges the lists of those that reach a majority and have no alarm. The others count only
if there is no such site, and then with a warning. Merging all lists was rejected: a site that stopped for a fork lists versions
that it refuses to send, and the follower would retry the first of them for ever.

The highest step applies until the first delivery only. Applied always, it would stop a follower whose site is one version
behind the site at which the same user queries, and it contradicts delivering every version in order.

A site that returns fetches the newest version first. The follower cannot tell a version that is on its way from one that is no longer
kept, so the list now names `pending_steps`. A fixed delay before each delivery was rejected, as transfers take from milliseconds to minutes.
The wait ends after 10 minutes, since a slow site may never get to an old version.

## Cost

With several URLs, one list request to each site every 5 s while a client reads, and up to 1 s once for a site that hangs. A follower sends
two requests a second to each site instead of one to a single site. A withdrawal can still be missed if no site that knows of it answers in time.

## What no rule can fix

A read with `min_step` must be answered by a site that is cut off. Take two histories that differ only in a withdrawal which is pushed during the partition. The site gets the same messages in both,
and must answer in the one without it, so it answers in both. A lease would bound the time, but only by refusing those reads in every partition, which breaks that promise.
A read without `min_step` asks a quorum, and a client with a second URL learns of the withdrawal there. `test_cut_off_withdrawal.py` stays an expected failure.

The argument needs only that the site's inputs are equal, so it also covers these:

| Idea | Why it fails |
|---|---|
| The authority announces a withdrawal first, and signs it later | The partition can start before the announcement |
| The site refuses only while it reaches no majority, or only after some time | It then refuses in the history without a withdrawal too |
| The client asks without `min_step` first, or sends its highest manifest serial | The first is refused in both histories, and the fallback answers in both. The second helps only a client that has reached an informed site, which already refuses the version |
| A withdrawal counts only once every site has it | One absent site would keep the version in service everywhere. `push` names the sites that lack it |

## A mistyped step stays withdrawn in a client

`withdraw --replace` gives a mistyped step back at the sites, and not in a client that has stored it. It takes a step that `push` cannot check, or `--force`.
The client then refuses one good version, and returns nothing wrong. These rules for ending a withdrawal were considered, and none was built:

| The client forgets the step if a site | Counterexample |
|---|---|
| Lists it as served | A cut-off site does |
| Lists it, and withdraws the same hash at another step | The authority withdraws step 10, and then step 20 with the hash of step 10 pasted by mistake. A site that has only the first order sends exactly the corrected list |
| Does so under a higher manifest serial | Two copies of the authority's directory sign [two histories](manifest-lineage.md), and the cut-off site can have the longer one |
| Does so under a manifest that descends from the reporting one | A site that has not yet learned that an import [has the withdrawn values](weights-identity.md) lists it under any later manifest |
| Shows a descendant that has dropped the very order from which the entry came | None known |

So a fix can exist, but only the last one. A site also withdraws the values at the mistyped step, under all their hashes, and the client and the follower derive further steps and hashes from those.
Each entry would need its order and its manifest: in the site's resolution of orders, the list, the 410, the client's store and the follower's state. Entries from sites of 0.6.0 would stay final.
A fault in any of these places serves withdrawn weights, to spare a refusal, so withdrawals stay final. `test_list_that_looks_like_a_replacement_ends_no_withdrawal` holds the first three counterexamples.

## Tests

`test_random_version_orders.py` checks the sites, and `test_random_client_reads.py` one user's queries, exports and follower, both by tensors. The second passed with 40 seeds. With its four,
it fails if the store keeps no withdrawals, if reads ignore the highest step, or if either the client or the follower compares only steps.
