# Secrets lay where others could read them

**S18. Fixed.** `steward init` left the root key in the steward's folder, and the secret of a node's page and an invite were in the list of processes.

**Fix.** `init` writes the root key beside the folder, as `steward.root-key`, or to `--root-key FILE`, and refuses a place inside it. `dev` still has it in the folder.

The browser is given a private file, `page.html` in the node's folder, which leads to the page. A file counts as another site, so it leads there by way of one path that may be opened from elsewhere. That path needs the
secret too, and shows nothing.

On Unix, a program that is given an invite or a grant outright starts itself again at once, in the same process, with that in its environment, which only its owner can read (`words::hide_secrets`). Windows shows
other users no arguments. No program can help the milliseconds before it first runs, in which someone who watches for new processes still sees them, nor a shell or `sudo` that keeps them in its own. A file avoids both.

**Tests.** `init_leaves_root_key`, `an_invite_is_not_in_the_list_of_processes`, and `page_secret_in_arguments` with a real browser.

**Cost.** A browser in a sandbox may not be allowed to read the file. The address is printed as before. Only Chromium on Linux was tried.

## The attack

Both scripts that first showed it pass. By reading, the path that other sites may open still needs the secret, and changes nothing. No browser in a sandbox was tried.

A second attack found a sibling: a gateway's `--token` stayed in the list of processes, and lets anyone upload under its grant. It now leaves as an invite does (`nor_is_a_gateways_token`, which was seen to fail first).
