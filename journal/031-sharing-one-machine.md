# 031. Sharing one machine

On 8 shards at 25,000 a second, provers need 16 of 32 cores and everything else about 12. Linux wakes other threads on top
of the provers, and a second of CPU took 1.4 to 1.8 s. Now each prover claims a processor for its proof, and the other threads
of every node, and of `kedge bench`, keep off those that are claimed (`node/claims.rs`).
