//! Random histories, audited again and again while members withhold other entries each time.

use super::*;

impl Story {
    /// One more step of the root section or of its halves. Says whether it has made an invalid entry.
    fn stumble(
        &mut self,
        heads: &mut Vec<Section>,
        dice: &mut fastrand::Rng,
        may_cheat: bool,
    ) -> bool {
        let side = dice.usize(..heads.len());
        match (dice.u8(..8), &heads[..]) {
            (0, [root]) => *heads = self.split(root),
            (0, [zero, one]) => {
                let (zero, one) = (self.prepare_merge(zero), self.prepare_merge(one));
                let sealed = self.seal(&one);
                *heads = vec![self.absorb(&zero, sealed)];
            }
            (1, _) if may_cheat => {
                heads[side] = self.remove_without_evidence(&heads[side]).remove(0);
                return true;
            }
            _ => heads[side] = self.idle(&heads[side], dice.u32(1..KEEP / 2)),
        }
        false
    }
}

/// One member of each section keeps every entry, and the others lack some. That member is silent about
/// some of those, until the last audit.
#[tokio::test(start_paused = true)]
async fn an_invalid_entry_is_found_once_all_are_given_and_a_sound_history_passes_then() {
    for seed in 0..24 {
        let (mut dice, dir) = (fastrand::Rng::with_seed(seed), tempfile::tempdir().unwrap());
        let ((mut story, root), mut is_invalid) = (Story::begin(), false);
        let (mut heads, mut is_found) = (vec![root], false);
        let records = Records { dir: Some(dir.path().into()), keep: dice.bool(), ..unrecorded() };
        for days_left in (0..6).rev() {
            for _ in 0..dice.u8(..6) {
                is_invalid |= story.stumble(&mut heads, &mut dice, seed % 2 == 1 && !is_invalid);
            }
            let hashes = story.entries.iter().map(|entry| entry.header().hash());
            let withheld =
                BTreeSet::from_iter(hashes.filter(|_| days_left > 0 && dice.u8(..30) == 0));
            let members = |section: &Section, key, request: Request| {
                let is_keeper = key == any_member(section);
                if is_keeper
                    && matches!(request, Request::Entries { last, .. } if withheld.contains(&last))
                {
                    return None;
                }
                story.answer_with(|it| !withheld.contains(&it.header().hash()), section, &request)
            };
            let records = Records { from_start: dice.u8(..5) == 0, ..records.clone() };
            let found = story.audit_with(&members, &heads, &records).await;
            match found.fault {
                Some(HistoryFault::Invalid { .. }) => is_found = true,
                Some(HistoryFault::Withheld { .. }) if days_left > 0 => {}
                None if days_left > 0 || found.open_gaps == 0 => {}
                _ => panic!("seed {seed}: {found:?}"),
            }
        }
        assert_eq!(is_found, is_invalid, "seed {seed}");
    }
}
