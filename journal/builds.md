# Builds for volunteers

`dist/build` makes one program each for Linux on x86_64 and ARM and for Windows, from Debian's packages and crates.io alone. The Linux ones have
their C library linked in, so they need nothing of the system's. What differs between Unix and Windows in the handling of files is in one small
crate, `os`.

## The compiler

Debian has no standard library for these targets that is new enough, but it has a new compiler and the library's source. So the script unpacks
those, and builds the library with `-Zbuild-std`, which is unstable and needs `RUSTC_BOOTSTRAP`. With rustup's targets, a plain
`cargo build --target` should do as well. That was not tried.

| option for Linux | verdict |
|---|---|
| Link against an old glibc. | It needs an old system to build on, and still has a floor. |
| musl. | Debian has no C compiler for it that builds for ARM on x86_64, and the node's tuning of its allocator is glibc's. |
| **glibc, linked statically.** | Chosen. It would still load the system's plug-ins to look names up, so the program turns those off, and names from mDNS do not work. |

## Windows

- **Durable names.** After a rename, the file is flushed under its new name, and then its folder if that can be done. A rename is retried for a
  second, as virus scanners hold new files open.
- **Private files** have an access list of their user and the system alone. A journal that all users can open is refused, as on Unix.
- **Forbidden names,** such as `nul.txt`, `a:b` and `..\x`, are fetched with look-alikes from Unicode's private range, as Cygwin does. Saving
  the folder again gives the same link. Refusing them would have let one name make a whole collection unfetchable.
- **Reading at an offset.** The library that `bao-tree` uses maps the file on Windows, where a bad sector would end the process. We pass it plain reads.

## Starting with the machine

`node install` uses `service-manager` for systemd and launchd. We write systemd's unit ourselves, as the library's does not quote a path. On Windows that
library either registers a program that must already speak to the system, or needs WinSW beside it. So there we use `windows-service`.

| choice | why |
|---|---|
| An ordinary user on Linux gets a service of their own, with lingering. | It needs no password, and `sudo` would look for the folder in root's home. |
| Windows's runs as `LocalService`. | `LocalSystem` would need no change to the folder's rights, but a program that strangers talk to should not own the machine. |
| It is a service, and no entry under "Run". | That would need no administrator, but runs only after a login, and in a window. |
| It runs a copy of the program. | Downloads get deleted. Installing again is then the way to upgrade. |
| It does not start a node that has left. | A start by hand joins again, and a reboot must not. One that only rests until next month is started. |

## What has been run

`dist/test` has each program join six Linux nodes, become an elder, fetch and save a folder of awkward names, serve a read while all others are
frozen, survive a kill and leave. Windows's then joins by its questions in a console, and its service is killed, installed again, rebooted, left and
uninstalled. The script needs three release builds, so `.ci/run` leaves it out, and a change can break the Windows build unnoticed.

**Never run:** real Windows, so nothing is known of NTFS after a power cut, its firewall, its virus scanner or the rights of `LocalService`, which
Wine does not enforce; a unit under a running systemd; a real ARM machine; an old Linux;
the `Dockerfile`, for want of an engine; and macOS, for which `dist/check-macos` shows only that it compiles.

Wine found two bugs that the compiler did not. A private file could not be renamed while it was open, so no secret could be written. And the service
took a killed node's exit code of 0 to mean that it had left.

For 0.6.0, Wine found another fault: a mirror refused its own notes, as only the last of several new folders becomes private there. qemu cannot start an ARM program again, as the program does to hide a secret in its arguments, so that is not run on ARM.
