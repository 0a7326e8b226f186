# U42. The program panicked where it could get no random bytes

**Found by** a trial of the static binary in a chroot with no `/dev`.

The first draw of a random number panicked. The program now makes one draw at its start, and exits with a message if that fails.

The test is `with_no_random_bytes_it_exits_with_a_message`. The panic and its fix were also seen in an ordinary build, with `/dev` and the system call taken away. The static binary was not run.

The other half of U42, no leader on two busy emulated cores, was not looked into.
