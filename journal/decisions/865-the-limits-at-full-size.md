# 865. The limits at full size

## The question for many machines

**Where does a ledger of 64 shards break?** The loads are the brief's own, one merchant that is paid from every shard while a source's leader dies, proofs that lag, a region that dies and loses packets, and a million payments a second and more. Is every balance right after each, and does the ledger recover? One machine holds neither 64 provers' work nor the 4,032 channels.

This ledger has the brief's 40 million accounts, so that a census after every load takes seconds. A billion accounts follow once the changes for speed are in. Two shards on a few machines rehearse the scripts first.
