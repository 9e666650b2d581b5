# A zone may hold all of a section's spare seats

**P13. Open.** A zone may have six of 19 seats, so its loss leaves the section nothing to spare.

Still open: if a whole zone is cut off and one more elder dies before the handover, a section can take no writes until the zone is back. Expected to fail: `a_section_survives_the_loss_of_its_largest_zone_and_one_more_elder`.

**How it showed.** In 2 of 386 sections of a large run, with a node dying every second. An outside review built it in the simulator, with five equal zones.

**Cause.** `State::preferred` moves an adult back only if more than f of its zone are ahead of it.

**What has not been tried.** Move it back beyond `max(1, f - 2)`, which is four of 19. A section with few zones still fills its seats. But that changes the rule for seats, and favours liars who are alone in their zones, so the odds in
SECURITY.md must be worked out again with `examples/capture.rs`. No such rule helps a section whose adults are in three zones or fewer.
