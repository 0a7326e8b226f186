# 150. The docs are a manual, and the reference is generated

## The problem

At 9ce1192c the README had 27 KB, the changelog 41 KB and the pages of `docs/` 397 KB. Known issues took 19 KB of the README. Much of the rest told the story of past runs, and one failover figure had two different values. The sentences were so compressed that a reader had to know the system already. Tests chose their steps by 23 exact phrases of the docs, so rewording a page failed them.

## What we chose

- **Pages are sorted by reader, with one task each,** and were rewritten rather than trimmed. The old pages of measurements moved to `journal/runs/` unchanged, because a report of a past run should not be edited.
- **Tests and alarms name an anchor.** A test can no longer notice that a rule's meaning has been changed beside its anchor, only that the anchor is gone. The old phrases caught little more than that, and forbade rewording.
- **Commands, settings, errors and metrics are generated** by `scripts/docs/reference.py`, in under 3 s from a debug build.
- **`scripts/docs/links.py` checks links and anchors,** in 2 s. It also checks the pages that code, help texts and alarms name.

## Options for the generator

None of the others was built.

| Option | For | Against |
|---|---|---|
| Read a built `kedge`: its `--help`, `kedge settings`, `/metrics` and `/v1/openapi.json` (chosen) | It documents what users get, and adds no dependency. | The meanings of settings, counters and reasons are read from comments by regular expressions, which rely on rustfmt's layout. The script fails if it cannot find a table's struct. |
| Derive `schemars` on every settings struct, and use `clap-markdown` | No parsing of source. | It adds dependencies to seven crates of the product, only for the docs. Metrics would still need a node's status. |
| `lychee` for links | It is maintained by others. | It is another tool to install in CI, and does not look for repository paths in alarms. `markdown-it-py` was already pinned. |

Some defaults depend on the number of processors, so the generator runs `kedge settings` on two cores.

## Wrong guesses

We expected `docs/` to fit in 180 KB. Plain sentences are longer than the compressed ones, and the generated reference alone has about 55 KB. The first version had 197 KB of written pages, before the new features had theirs. We kept the limits and the recovery steps, and missed the size.

Running the documented commands showed that `kedge cancel 42 7` had always been documented without the `--key` that it needs.
