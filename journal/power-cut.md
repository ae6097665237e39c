# The restart of all nodes under load

## The question for real machines

On 15 four-core servers at 40,000 saves/s, release 0.8.0 committed again 12 s after the nodes' start, reached 90% of the rate after 40 s, and failed saves for 65 s.
Three local nodes cannot show this, because one of the 15 has the viral counter and all clients' backlog for it. Which of the start, the replay, the compiler, the empty caches and the backlog takes that time?

The second question: what does each of later shedding, credits that grow with the wait, a gate for the clients' backlog and a larger client limit gain by itself there?

The third, on six servers with the same load for each: the loops wait for a core for longer than they run, so does a lower priority for the compiler shorten the recovery?
