# C4, C10, C14, C15 and C17i: the store's client misread its library

- **Found by:** an independent reading of the code against its libraries, and then reproduced.
- **How it showed:** An index object that was cut short was never built again. A bucket with Object Lock took no write. Alarms lost their cause. Two users could not share a directory. A killed writer's draft stayed for good.
- **Cause:** The simulator's store was kinder than the real ones, and only it was tested with such faults.
- **Fix:** A range beyond an object's end gives no bytes. A put is repeated with a checksum if the server asks for one. An error has its root cause and the server's message. Folders get the directory's rights, and are removed whole. A checksum on every put was rejected, since some servers refuse it.
- **Cost:** A failed read of a range takes one more request. Object Lock was tried only against a stand-in.
- **Test:** The last five in `crates/objects/src/tests.rs`.
