# The fleet view asks on demand

An operator needs every site's release, budget, certificate and problems from one node, and an idle node's cost must not grow with the sites.

| Option | Result |
|---|---|
| Put the fields into advertisements | Every change of a budget floods all sites, whether or not anyone looks |
| Merge replies on the tree of the witness rounds | Reports do not shrink when merged, so it saves frames but no bytes, and one slow site delays its subtree |
| **One multicast request, and a reply from each site** | Chosen. A silent site is asked once more, and costs at most 4 s |

The metrics have their own path, because 600 sites that each scraped them with `/metrics` would ask 360,000 times per interval.

The first draft passed each site's error messages on. They hold no note text, but some have paths, user names and exact counts of patients, which a site has so far
shown only to its own users. Reports therefore carry fixed codes. The release is read at the node's start, since `pip install` changes it before the restart.

In the simulator, 200 sites with six neighbors each answered in 0.1 s, for 116 kB over all links.
