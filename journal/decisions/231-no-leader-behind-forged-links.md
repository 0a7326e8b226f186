# 231. Why the main shard had no leader behind forged links

In [214](214-checking-the-market.md), the story `messages_are_altered` restarted the main shard behind taps that hold every node's certificate. At a load of 200 to 460 it elected nobody in five minutes. The same happened to a shard in `testing.review --quick`, which CI runs, at a load of 450.

A tap repeats each message in a third node's name. It dials with that node's certificate, but with the true sender's hello, which names another process. A member takes a call from another process for a restart, and drops its own links to that node.
It dials again, and meets a new thread of a tap, which makes new forged calls before it passes the first message on. So each dropped link drops more, and true messages wait behind the handshakes of a starved Python process.

In those five minutes each member dropped its four links for consensus 614 to 697 times as "it has restarted", and its links to shards about 2,900 times. No node had restarted. Many links lasted under 0.2 s, and an election needs several round trips on two of them.

**Plain faults cannot do this.** A node that really restarts is one new process, and costs one dropped link. A clone disturbs only the links to its own seat. The loop needs the certificates of a majority, and a place on the path. The taps were never taken away, so the run did not show that the stall outlasts the attack, which is what B17 is about.

| Option | Why, or why not |
|---|---|
| Keep the old link until a new one has reached another process | The thief can still push the true connection out, since a node keeps two for each peer. |
| Ignore callers that proved to be false alarms | The thief chooses the number of his process. |
| **Believe no more news of the restart of a process that was reached again after such news** | Built. A link is cut once, whatever callers claim. If that process then does die in silence, TCP finds it out, in 1.5 stall times at most once something is sent. |

Each committee of an idle ledger was restarted behind taps, twice with each debug build, at loads of 190 to 410. The taps stayed for 6 s after it was healthy.

| | Links cut as restarted | Seconds until healthy |
|---|--:|---|
| Before | 1,034 to 4,159 | 3, 31, 52, and three times not within 60 |
| After | 90 to 109 | 6, 11, 20, 28, 36, 54 |

The loop is gone, but healing can still be slow. The likely cause is the taps, which make a new handshake after most forgeries while true messages wait. That was not shown.
A thief with those certificates can still stall a committee, by pushing its connections out.
