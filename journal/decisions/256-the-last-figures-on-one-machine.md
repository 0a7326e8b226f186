# 256. The last figures on one machine

68f38c7, 9ce1192c and 71e6aae3 took turns on 32 virtual EPYC cores without IFMA. No processor with IFMA was to be had. Time allowed runs of only 8 to 9 s. Every balance was right.

| Aim | Target | Measured |
|---|---|---|
| `bulk`, CPU against 9ce1192c | 0.3 | **Missed:** 0.7 |
| `bulk`, one shard within 2 s | 1,000,000 a second | **Missed:** 500,000 in three runs of three, and 650,000 in none |
| `peak`, CPU | 0.5 | **Missed:** 0.77 |
| `peak`, two shards within 2 s | Twice 9ce1192c | **Missed:** 85,000 in two runs of three, against 70,000 in one |
| `peak` at 12,500: CPU; acknowledgement; credit | 0.5; 10 ms; 920 ms | **Missed:** 0.90; 19 ms; 948 ms on a quiet host, and up to 1.22; 56 ms; 1,265 ms on a busy one |
| Singly signed, against PostgreSQL | 15 times | **Missed:** 7 times, in two runs of three |
| By key, on 12 cores | 380,000 a second | **Missed:** 240,000, in two runs of three |
| A balance read | 30 µs | **Missed:** 212 to 262 on 16 connections, and 74 to 84 on 256. 9ce1192c takes 439 to 579. |
| One payment a call | 40,000 a second | **Missed** in three runs of three: acknowledgement p99 was 3.3 to 11.9 s |
| Against TigerBeetle | 4 times in `bulk`, twice by key | **Missed:** about 2.3 and 1.4 at best |
| A leader killed at 60,000 a second | No worse | The longest credit took 1.19 to 1.33 s, against 1.50 to 2.38 |
| Payments by nonce | At most 3% dearer | Cheaper under heavy load. At 12,500 a second, 0.97, **1.22** and 0.90. |
| One payer, with kills | 50,000 a second | Final p99 1.70 s, in one run |
| Credit p99 by key; of `marketplace` | 3% more; 5% more | 0.7%; 1.8%, in one run each |
| Following events | 300,000 a second | 320,000, at most 2.8 s after the payments were due, in runs of 10 and 25 s |
| A payout of 100,000; an import of a million | 10 s; 60 s | 3.2 to 3.8 s; 15 s, in one run |

In so short a run the reported rate of finals is an eighth below what was offered, since it is taken up to the last final. So these rates are those offered, where p99 stayed within 2 s. A slowly growing backlog would not show.

**One payment a call** was just carried in [090](090-what-tellers-carry.md), at 48 to 51 µs a call. The teller now took 71 on a quiet host. In two turns on a busy one, b3b0b9a7 did no better than 71e6aae3. Either the teller got dearer before b3b0b9a7, or 2,000 handshakes weigh more in a run of 9 s. That was not separated.

**TigerBeetle** could be run only on a machine whose load was 86 to 128. Its best 10 s there were 167,000 to 178,000 a second. No run of Kedge's there stayed within 2 s, and by key it was slower than TigerBeetle in two rounds of three, at 107,000 and 110,000 a second. The ratios above set Kedge's quiet figures against TigerBeetle's busy one, and so favour Kedge.

[The raw figures](../runs/results/one-machine-71e6aae3.txt) have every run, and how long the host kept each waiting.
