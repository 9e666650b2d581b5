# A few requests for a very deep folder stopped a gateway

**S6. Fixed.** One request for each core hung a gateway, given a very deep folder that any publisher could save.

**How it showed.** A reviewer saved 12,000 nested folders and asked twice for the page of the innermost. A gateway with two threads then did not answer `/healthz` for 37 s.

**Cause.** The gateway followed a path to any depth. A page links to every folder above it, and making those links took cubic time without yielding.

**Fix.** `DenyList::admit`, through which every route follows a path, refuses a folder at the depth at which `put`, `get`, `audit` and `diff` stop: 128.

**Test.** `deep_path_hangs_gateway`.

**Cost.** `cp` and `put --into` can still put one deep tree inside another. What then lies too deep gives 400 by that path, and is served by its own link.

## The attack

The reviewer's script passes. By reading, the limit also holds for a path that begins with a name.
