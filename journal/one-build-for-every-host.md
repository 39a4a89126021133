# One build for every host

## The problem

Release 0.4.0's packages installed only on Debian 12 for x86-64, and payment hosts mostly run RHEL, Ubuntu or containers. Three libraries
stood in the way, since every distribution has another {fmt}, toml++ and Abseil. RHEL 9 also lacks two symbols: `epoll_pwait2`, from glibc 2.35,
and libstdc++ 12's new version of `condition_variable::wait`. A cross build for arm64 compiled, but its embedded filter had no size.

## The options

| Option | For | Against |
|---|---|---|
| Build on each distribution | It is the custom, and it worked on Debian 13. | There are eight builds, of which the gate tests one. No packages of Ubuntu or RHEL could be had here, so half could not even be built. |
| {fmt} and toml++ in header-only mode, and a forced header that binds the old symbol | The prototype took 16 lines, and ran on glibc 2.34. | Every file compiles all of {fmt}, in each of the gate's builds. It also changed one caller of `epoll_pwait2` and missed the drill's two. |
| Ship copies of the shared libraries | No source changes. | Three packages would need them, each with its own search path, hidden from dpkg and rpm. This was not built. |
| **Change only the last link** | No other file is compiled differently, and the tests run the programs that ship. | `src/portable/fmt.cpp` names six of {fmt}'s internal templates, so a new major version may need it changed. That shows as an error in the build. |

`src/portable` compiles {fmt} and toml++ once each, puts Abseil's archives first, and has the linker wrap the two calls. A test reads every
packaged binary, and fails on a new library or on a symbol newer than RHEL 9's. Sanitized builds, and projects that fetch the library's source, link as before.
OpenSSL, libbpf, libnftables, libsystemd and ISA-L stay shared, so the host's security fixes apply to them. A fix to the other three needs a new Holdfast.

The RPM packages are the same files. A script moves the libraries to `lib64` after CPack has staged them. Marking the filter's two labels as hidden cured arm64.
The cross build runs in a chroot, so that the build machine's dpkg needs no second architecture.

The image is the packages and their dependencies, unpacked and not installed. That needs no container engine and no emulator, takes 7 s, and
gives 22 MB. The price is that it has nothing which Debian calls essential. The drill passed from the image on four processors, and then failed on 32,
where it calls `unshare`. BusyBox now supplies that.

## The manifest

A pod's own network namespace goes with the pod. In an earlier trial, sessions survived that if the new daemon started before the address was up. With the
address 1 s earlier, which is a kubelet's order, 10, 20 and 20 of 40 were reset. So the manifest uses the host's network. Its gateway pod has two containers, because the kubelet's
back-off reaches 80 s at the fifth crash, which is beyond the default hold.

The gateway has no readiness probe, since it tells only systemd that it has caught up. `minReadySeconds` stands in for one. The daemon's container is not privileged and
has its own process namespace, so it cannot attach the guard to the gateway's control group.

`holdfast check` compared the tables with the host's free memory, and ignored the container's limit. It also counted too little: a sidecar was charged 512 MiB where it
said 413. It now adds the version records and 128 MiB for the daemon. With the default sizes it says 726 MiB, of which the tables are 529, and the container's peak was 597.

## What was run

`docs/installing.md` has the table. Each drill lost none of its 400 sessions. The glibc 2.34 and 2.39 and the libstdc++ 11 and 14 were conda-forge's builds, laid over the image's files.
That RHEL from 9.3 and Ubuntu 24.04 have the kernel's features was only read, from their published configurations. That they have the other shared libraries, and that EPEL has ISA-L, was not checked.

The arm64 guest first ran on the real clock, at low priority on a busy machine. One run passed with 826 replies that took over 3 s, and the next failed on a wait of 20.6 s. Its
clock now counts instructions, like that of the gate's guests. With the same limits, the one run since had no long wait and resumed within 0.53 s.

An independent install found that a purge failed if the configured user had never been made, and that a reinstall then left dpkg half configured. `detach` now needs no user
if no filter runs, and a failed start fails the install only if the daemon was running.

The trials fetch a distribution each, and took 1.5 to 6 minutes, so they are not in the gate.
