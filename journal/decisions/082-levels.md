# 082. Later upgrades roll, by levels

## The problem

A member applies a log entry that it cannot decode as nothing. That keeps a lying leader from stopping a committee, but an old build beside a new one would diverge in silence.
Asking every node for its build before a switch is not enough, because a node can go back just after it has answered.

## Options

| Option | Why, or why not |
|---|---|
| Agree on a version in each link's hello | A link outlives the switch, so all would have to be reopened at once. It also does not stop an old build from opening a new folder. |
| Halt on an entry that does not decode | One lying leader could then stop every member for good. |
| **A node raises itself before it handles anything of a later level** | Chosen. It writes the level into its folder's identity, and then into the first byte of every message. An old build refuses both. |

A level is an amendment, so the operator signs it and the main shard orders it. It enters a node by a peer's message, or by a client's `Amend` or `Inform`.
The last two raise a node only if they are genuine. A stolen node can raise others early, which ends the chance to go back and loses nothing.

## Where the rule lives

It is in `node`, on the two ways into the host, and not in `host`. So the simulator does not see it.
In `host`, every event and message would carry a level, and the host would have to hold events back during a write. In `node` it is one function that blocks once.
In place of the simulator, the write is cut at every operation on the simulated disk, and real processes are killed during a switch.

## How it is tested, and what that leaves open

[Entry 188](188-a-real-roll.md) has since replaced what follows with two real builds.

There is no level 3 yet. A debug build claims one if `KEDGE_TEST_NEXT_LEVEL` is set, so one binary plays both builds. A setting would have let a user raise a real ledger to a level that means nothing.
`crates/cli/tests/cli/levels.rs` runs these under cross-shard payments, each of which must be credited once:

- 16 nodes roll forward, back and forward. Two members of each committee are then killed as soon as the first main member has raised itself.
- An old build returns after the switch. It learns no later roster, even from a client, asks to be upgraded, and catches up once it is.

That level has no values of its own, so this proves the mechanism and not a real change. The first real level must also:

- admit its inputs and amendments only once `Roster::level` has it;
- have `kedge bootstrap` and `kedge dev` switch a new ledger, which otherwise starts at level 2.

## The rolling command

`kedge roll` takes the operator's own command, because fleets are run by ssh, systemd, Ansible or Kubernetes. It runs it without a shell.
A node counts as restarted only when its start time has changed. Otherwise a command that did nothing, or that acts a moment later, would let a second member stop beside the first.
One node goes alone first, so a build that cannot start costs one member of one committee.
