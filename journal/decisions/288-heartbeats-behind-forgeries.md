# 288. Heartbeats behind forgeries

The review's `liars` fault had left a committee with no leader for five minutes ([231](231-no-leader-behind-forged-links.md), [233](233-starved-merges-and-starved-seeds.md)). The tap was suspected, but trials on an idle ledger showed nothing.

**The tap was at fault.** A probe carries its sender's clock, so a tap can tell how long it has held one. With clients paying on a busy machine, true messages waited for longer and longer. A leader steps down after 0.7 s without answers.

Probes share the link with heartbeats, at 20 to 80 frames a second, and the tap repeated each in another node's name first. A member rightly hangs up on an outsider's consensus link, so the tap kept making new handshakes. Once those took longer than the gaps between probes, its queue had no bound.

| Option | Why, or why not |
|---|---|
| Do not wait for health under attack | Less strict |
| Forge nothing while the tap is behind | Less strict, as 233 found |
| **On a consensus link, a forger dials on a thread of its own** | Built |

The same forgeries are made, and the committee must still become healthy under them. A forgery still goes first whenever its link stands, as it would at a node that wrongly kept an outsider's link. One that waits for a handshake comes after its true message, and is dropped if the true link ends first. Other links are as before.

Each trial restarted one committee behind taps, under the clients and operators of `testing.review --quick`, with a debug build.

| Tap | Load | Seconds until healthy | Probes held: median, longest |
|---|--:|---|--:|
| Old | 230 to 430 | 12, and five times not within 40 | 3.3 s, 31 s |
| New | 290 to 490 | 5, 7, 7, 9, 11, 18 | 0.08 s, 0.45 s |

The stall was never seen with CI alone on the machine. The last such run drew the fault, and its round took 11 s, of which 6 are the attack.
