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

In so short a run the reported rate of finals is an eighth below what was offered, since it is taken up to the last final. So these rates are those offered, where p99 stayed within 2 s. A slowly growing backlog would not show.
