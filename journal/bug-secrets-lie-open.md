# Secrets lay where others could read them

**S18. Partly fixed.** `steward init` left the root key in the steward's folder, and the secret of a node's page and an invite were in the list of processes.

Still open: other users of a machine can read an invite that is given as `--invite INVITE`, so give a file or `SECTIONSTORE_INVITE` there. Expected to fail: `an_invite_is_not_in_the_list_of_processes`.

**Fix.** `init` writes the root key beside the folder, as `steward.root-key`, or to `--root-key FILE`, and refuses a place inside it. `dev` still has it in the folder.

The browser is given a private file, `page.html` in the node's folder, which leads to the page. A file counts as another site, so it leads there by way of one path that may be opened from elsewhere. That path needs the
secret too, and shows nothing.

**What is left.** A program cannot take back its arguments on every system, and refusing an invite there would end the simplest way to join.

**Tests.** `init_leaves_root_key`, and `page_secret_in_arguments` with a real browser.

**Cost.** A browser in a sandbox may not be allowed to read the file. The address is printed as before. Only Chromium on Linux was tried.

## The attack

Both scripts that first showed it pass. By reading, the path that other sites may open still needs the secret, and changes nothing. No browser in a sandbox was tried.
