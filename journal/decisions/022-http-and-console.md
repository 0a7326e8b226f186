# 022. HTTP, metrics and the console

## The problem

Integrators wanted JSON, and operators wanted metrics and a console. But one thread serves a node's
clients and its peers, so whatever is added there can delay the log. And an idle node should stay idle.

All figures are from a 32-core machine that was busy with other work, so they are of processor time,
read from `/proc/PID/task/*/schedstat`, and not of waits. Where an option has no figure, it was not built.

## Where HTTP goes

| option | for | against |
|---|---|---|
| a third port | the least code | every topology, firewall and `peers.toml` changes |
| the client port, with tonic's TLS | nothing to write | it offers only HTTP/2, which most Python and many proxies do not speak |
| **the client port, with our own handshake** | one address and one limit on connections | a hundred lines |

Connections that chose HTTP/2 still went to tonic's server, so payments over gRPC took the same path as before. [The gateway now serves those itself](../bugs/se24-unread-streams-pass-the-budget.md).

A browser warns of our authority, and does not warn of plain HTTP on loopback. So the same port takes
that too, told apart by its first byte. It is off but for `kedge dev`, because a TCP proxy on the same
machine makes every caller look local.

Prometheus takes one TLS server name for a whole job, and each node had a name of its own. The choice
was 325 jobs, no checking, or **a second name that all nodes share**. Peers and the Rust client still
ask for a node's own.

## Where the JSON comes from

Deriving it from the protobuf types would have given enumerations as numbers and bytes as lists, and
a transcoder needs a proxy beside each node. So the JSON types are written out, and OpenAPI is made from
them. Each handler then *calls the gRPC service's own method*. That costs one more conversion, and
buys that scopes, limits and routing exist once. When buckets began to move, the HTTP side needed two new kinds
of record, a field and a longer cursor, and no routing.

"Unknown" has the status 504, but a status cannot carry that promise, since any proxy can make one. So
only a body with `outcome: refused` means that nothing happened.

## What JSON costs

We guessed that JSON could be paced like gRPC, at 4 ns a byte. It could not:

| at the node that is called | at first | now |
|---|---|---|
| reading a batch of 4,096 orders, 503 KB | 7.1 ms | 6.3 ms |
| writing a page of 4,096 records, 772 KB | 7.2 ms | 6.9 ms |
| refusing an order with 1 MB of junk in it | 44 ms | 2.1 ms |
| one payment, start to end | 1.0 ms | 0.6 ms |

Only the third row is a real change. To find the `kind` of an order, serde first stored everything else
in it, on the thread that carries heartbeats. Orders are now read as flat fields, and a byte is paid for at 12 ns.

Schemathesis found no 500 in about 1,500 cases. It did find that the document called our unsigned numbers signed.

## Metrics

The usual way is a registry of atomics that the code updates. That would put a second set of books in
the pure crates, which already count everything for `kedge status`. So **a scrape asks for the status
and writes it out**: 155 lines, for 0.4 to 0.5 ms. Counters and limits are labels, so a new one needs no mention.

Only the waits are new. The driver times them with the clock readings that it took anyway. Beside `kedge bench`
on 64 shards, they gave a median and p99 until final of 764 and 1,560 ms, against its 816 and 1,580. Our first
buckets went from 10 s straight to 30, and showed a p99 of 29.6 s when the median was 10.2, so there are more.

The wait that matters most, until a payment is *credited*, has no histogram. The destination does not know when a
payment was made. The source hears of the credit only with a later pull, which would overstate it. A time in each
receipt would change a signed format and trust two clocks. Backlogs are shown instead.

## The console

The browser cannot ask 325 nodes, whose authority it does not trust. So the node that serves it does, and
sums the answers up in 34 KB. That takes it 50 to 80 ms, and each other node about 1 ms. The questions were
first sent all at once, in one long turn of the thread, and are now a millisecond apart.

When the machine was overloaded, nearly every question timed out, and each round then dialled all nodes
afresh, at 230 ms a time. So a node that hears from fewer than half now rests for eight seconds, and says so.

The browser test found that the search failed just when it was most wanted: `GetPayment` needs the payee's
shard, so a payment on its way to a stopped shard could not be shown. `/record` now gives the payer's side alone.

## Did payments get slower?

Two ledgers ran side by side, one built just before HTTP and one with HTTP and the metrics, three times:

    kedge dev --proof-ms 10 & kedge bench --workload peak --rate 5000 --seconds 12 --seed 1

| | before | after |
|---|---|---|
| all 15 nodes' processor time for a payment, µs | 256; 251; 266 | 257; 248; 263 |
| an idle node, % of a core | 0.21; 0.21; 0.22 | 0.21; 0.21; 0.23 |
| credit p99, ms | 820; 1,078; 775 | 791; 1,611; 974 |

The work is the same. The waits were taken at a load average of 140, and are too noisy to show a small
change either way. They have not been compared on a quiet machine, nor with a console open.
