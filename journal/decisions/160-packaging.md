# One static binary, and a package that touches no service

Kedge could be installed only from a checkout, and a teller had no unit.

## The tool

| Option | |
|---|---|
| `cargo-deb`, `nfpm` | We found neither in conda-forge, and compiling one would add minutes to CI. Not tried. |
| `dpkg-deb` alone | Checksums, modes, dependencies and the making of users would all be our own code. |
| **debhelper** | Debian's own. It packages a program that is already built, because Debian 12's Rust is too old. So there is no source package. |

The package's scripts only make two users and reload systemd's units. debhelper would restart services at an upgrade, and a fleet that
upgrades its packages together would lose its majorities together. That is the job of `kedge roll`. A purge keeps data and keys, against
Debian's custom, since neither can be replaced.

The units name `/usr/local/bin/kedge`, and the build rewrites that. A bare `ExecStart=kedge` would need no rewriting, but systemd would then
prefer a forgotten binary in `/usr/local/bin` to the package's.

## Static glibc, and host names

The binary is the gnu target with `+crt-static`. musl was not tried: its target was not to hand, and every figure we have is from glibc.

We guessed that glibc 2.34 had made this safe, by building `/etc/hosts` and DNS in. But it still loads the machine's libraries for any other
source. This is a small static program, built on glibc 2.36, that looks up a name in a chroot with a mock DNS server:

| The machine's glibc, and its `hosts:` line | Plain | With `deploy/static-resolver.c` |
|---|---|---|
| 2.36, `files dns`, alone or with `myhostname`, `resolve` or `mdns4_minimal` | resolves | resolves |
| 2.28, with `mdns4_minimal` | resolves | resolves |
| 2.28, with `compat` | **aborts** in the dynamic loader | resolves |

Nobody uses `compat` for hosts. It was the only other module of that glibc that we had, and stands for the rest. So the static binary keeps
to the two built-in sources. That is one call, and is in C because the workspace forbids `unsafe`.

The static binary takes its random bytes from `/dev`, and panics in a chroot that has none.

`RUSTFLAGS` would replace the flags of `.cargo/config.toml`, and `--config` adds to them. `cargo -v` shows both on the compiler's line.

## What `cargo install --git` loses

It ignores `.cargo/config.toml`, and so `curve25519-dalek` has no AVX-512 code. By reading, that costs a node nothing. The code runs only on
processors with IFMA, and since [053](053-cpu-a-payment.md#signatures) those sign and verify with another library, which needs no flag. The one
multiplication left is the command line's check of an owner's key. The difference was not measured. The flag can probably go.

## What was run

`testing/package` takes about 40 s. It runs the units' commands, but has no systemd. So the package was also installed once with apt in an
emulated Debian 12, with ten nodes and a teller under their real units. They made a keyed payment, kept their process ids through an upgrade
and a purge, and went on paying. An earlier try, emulated on two busy cores, elected no leader. This one had eight.
