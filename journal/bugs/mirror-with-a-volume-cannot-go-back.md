# A mirror with a volume could not be put back

Fixed.

**Found by** independent tests of the mirror and of volumes, at 0da80a8d.

**How it showed.** After one `rm` in a volume, or with private masters, `put` refused the whole mirror. Its advice, `prepare`, deleted the mirror's JPEGs.

**Cause.** The check of a working folder was applied to what had been published already.

**Fix.** Below a mirror's folder `put` only warns, and `prepare` refuses to run.

**Cost.** A file that somebody has redacted inside a mirror gets only a warning.

**Tests.** `a_published_volume_changes_as_a_whole_and_its_mirror_goes_back_as_it_is`.
