# Where the time goes

## Question, written before the run

With default settings, what keeps the 600 nodes of `scenarios/consortium-private.json` below the rate
that their links and cores allow: computing, sending, disks or waiting, and waiting for what? In
particular, what fills the slow slots of the token, and what do the acceptors spend their CPU time on?

One host cannot answer it. At 40 updates a second the nodes, trainers and link proxies need about 50
cores, so on 32 every wait would be a wait for a CPU. The estimated need is 12 machines of 8 cores with
50 sites each, and a small one for the readers, for one traced run and one shorter run without the tracer.
