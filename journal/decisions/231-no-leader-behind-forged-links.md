# 231. Why the main shard had no leader behind forged links

In [214](214-checking-the-market.md), the story `messages_are_altered` restarted the main shard behind taps that hold every node's certificate. At a load of 200 to 460 it elected nobody in five minutes. This is read from its logs and the code, and was not run again.

A tap repeats each message in a third node's name. It dials with that node's certificate, but with the true sender's hello, which names another process. A member takes a call from another process for a restart, and drops its own links to that node.
It dials again, and meets a new thread of a tap, which makes new forged calls before it passes the first message on. So each dropped link drops more, and true messages wait behind the handshakes of a starved Python process.

In those five minutes each member dropped its four links for consensus 614 to 697 times as "it has restarted", and its links to shards about 2,900 times. No node had restarted. Many links lasted under 0.2 s, and an election needs several round trips on two of them.

**Plain faults cannot do this.** A node that really restarts is one new process, and costs one dropped link. A clone disturbs only the links to its own seat. The loop needs the certificates of a majority, and a place on the path. The taps were never taken away, so the run did not show that the stall outlasts the attack, which is what B17 is about.

| Option | Why not |
|---|---|
| Keep the old link until a new one has reached another process | The thief can still push the true connection out, since a node keeps two for each peer. |
| Remember processes that proved to be false alarms | The thief chooses the number. |

Nothing was changed. The remedy is to replace the nodes whose keys were stolen.
