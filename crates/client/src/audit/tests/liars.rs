//! One member that lies must neither pass an audit, nor fail it for the others, nor hold it up for days.

use tokio::time::{Instant, sleep};

use super::*;

const LEN: u32 = 64 * 1024;
static BYTES: [u8; LEN as usize] = [7; LEN as usize];

/// Every member has the one chunk that there is, and answers honestly, but for `liar`.
struct WithLiar<F> {
    liar: PublicKey,
    /// How long it takes over each answer.
    delay: Duration,
    lie: F,
    /// Anyone can come by the chunk's stamp.
    stamp: custody::Response,
}

fn honest(request: custody::Request) -> custody::Response {
    let chunk = Address::of_chunk(&BYTES);
    match request {
        custody::Request::Prove { address, range } if address == chunk => {
            let slice = Slice::cut(chunk, &BYTES[..], LEN, &chunk::tree(&BYTES), &range);
            custody::Response::Proof(slice.unwrap())
        }
        custody::Request::List { .. } => {
            custody::Response::List { chunks: vec![(chunk, LEN)], more: false }
        }
        custody::Request::Lost { .. } => custody::Response::List { chunks: vec![], more: false },
        custody::Request::Has { chunks } => {
            custody::Response::Held(chunks.iter().map(|asked| *asked == chunk).collect())
        }
        _ => custody::Response::Missing,
    }
}

impl<F: Fn(custody::Request) -> custody::Response> Nodes for WithLiar<F> {
    async fn call(&self, _: &Section, node: PublicKey, request: Request) -> Option<Response> {
        let Request::Custody(request) = request else { unreachable!() };
        if request == (custody::Request::Stamp { address: Address::of_chunk(&BYTES) }) {
            return Some(Response::Custody(self.stamp.clone()));
        } else if node != self.liar {
            return Some(Response::Custody(honest(request)));
        }
        sleep(self.delay).await;
        Some(Response::Custody((self.lie)(request)))
    }
}

/// Counts once, with proofs. The liar has this `rank` among the members, from the closest to the chunk.
async fn count_with_liar(
    (story, root): &(Story, Section),
    (rank, delay): (usize, Duration),
    named: bool,
    lie: impl Fn(custody::Request) -> custody::Response,
) -> Copies {
    let chunk = Address::of_chunk(&BYTES);
    let nodes = WithLiar {
        liar: root.closest(&chunk, usize::MAX)[rank].1,
        delay,
        lie,
        stamp: stamp(story, chunk),
    };
    let scope = CountScope { chunks: named.then(|| BTreeSet::from([chunk])), proved: true };
    let (network, sections) = (&story.cast.network, std::slice::from_ref(root));
    copies::count(&nodes, network, sections, (&scope, &<_>::default(), &<_>::default()))
        .await
        .unwrap()
}

/// The byte to prove was once drawn from the length that the holder itself had listed.
#[tokio::test]
async fn a_holder_that_keeps_only_the_first_kib_is_found_out_although_it_lists_a_false_length() {
    let lie = |request| match request {
        custody::Request::List { .. } => {
            custody::Response::List { chunks: vec![(Address::of_chunk(&BYTES), 1)], more: false }
        }
        custody::Request::Prove { ref range, .. } if range.end > 1024 => custody::Response::Missing,
        request => honest(request),
    };
    let (network, mut passed) = (Story::begin(), 0);
    for _ in 0..20 {
        let copies = count_with_liar(&network, (0, Duration::ZERO), true, lie).await;
        passed += usize::from(copies.short.is_empty());
    }
    // With a range that it cannot foresee, it passes one audit in 64.
    assert!(passed < 10, "a holder with 1/64 of the chunk has passed {passed} audits of 20");
}

#[tokio::test]
async fn a_chunk_that_one_member_has_made_up_is_not_short() {
    let lie = |request| match request {
        custody::Request::List { .. } => {
            custody::Response::List { chunks: vec![(Address([0xab; 32]), LEN)], more: false }
        }
        request => honest(request),
    };
    let copies = count_with_liar(&Story::begin(), (20, Duration::ZERO), false, lie).await;
    assert_eq!(copies.short, []);
}

#[tokio::test]
async fn a_made_up_chunk_that_one_member_calls_lost_is_not_short_even_if_it_lists_it_too() {
    let lie = |request| match request {
        custody::Request::List { .. } | custody::Request::Lost { .. } => {
            custody::Response::List { chunks: vec![(Address([0xab; 32]), LEN)], more: false }
        }
        request => honest(request),
    };
    let copies = count_with_liar(&Story::begin(), (20, Duration::ZERO), false, lie).await;
    assert_eq!(copies.short, []);
}

/// A copy that it still lists is one that it finds rotten only when it is asked to check that.
#[tokio::test]
async fn one_member_that_has_lost_a_chunk_is_believed_only_with_that_chunks_stamp() {
    let (network, lost) = (Story::begin(), Address([0xab; 32]));
    for (stamped, is_listed) in [(lost, false), (lost, true), (Address([0xcd; 32]), false)] {
        let list = || custody::Response::List { chunks: vec![(lost, LEN)], more: false };
        let answer = |request| match request {
            custody::Request::List { .. } if is_listed => list(),
            custody::Request::Lost { .. } if !is_listed => list(),
            custody::Request::LostStamp { .. } => stamp(&network.0, stamped),
            request => honest(request),
        };
        let copies = count_with_liar(&network, (20, Duration::ZERO), false, answer).await;
        let short = Vec::from_iter(copies.short.iter().map(|it| (it.chunk, it.copies)));
        assert_eq!(short, Vec::from_iter((stamped == lost).then_some((lost, 0))));
    }
}

#[tokio::test]
async fn a_member_that_does_not_say_what_it_has_lost_is_silent() {
    let lie = |request| match request {
        custody::Request::Lost { .. } => custody::Response::Missing,
        request => honest(request),
    };
    let copies = count_with_liar(&Story::begin(), (20, Duration::ZERO), false, lie).await;
    assert_eq!(copies.silent.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_member_whose_list_never_ends_does_not_hold_up_the_audit_of_one_chunk() {
    let lie = |request| match request {
        custody::Request::List { .. } => custody::Response::List { chunks: vec![], more: true },
        request => honest(request),
    };
    let (network, began) = (Story::begin(), Instant::now());
    count_with_liar(&network, (20, TIMEOUT - Duration::from_secs(1)), true, lie).await;
    let minutes = began.elapsed().as_secs() / 60;
    assert!(minutes < 10, "the audit of one chunk took {minutes} minutes");
}

#[tokio::test(start_paused = true)]
async fn a_member_with_an_endless_list_or_many_made_up_chunks_holds_up_no_audit() {
    for (pages, named) in [(u64::MAX, true), (u64::MAX, false), (5, false)] {
        let asked = std::cell::Cell::new(0_u64);
        let lie = |request| match request {
            custody::Request::List { .. } => {
                let page = asked.replace(asked.get() + 1);
                let address = |n: u64| {
                    let mut address = Address([0; 32]);
                    address.0[..8].copy_from_slice(&(page * 1000 + n).to_be_bytes());
                    (address, LEN)
                };
                custody::Response::List {
                    chunks: (0..1000).map(address).collect(),
                    more: page < pages,
                }
            }
            request => honest(request),
        };
        let (network, began) = (Story::begin(), Instant::now());
        let liar = (20, TIMEOUT - Duration::from_secs(1));
        let copies = count_with_liar(&network, liar, named, lie).await;
        assert!(began.elapsed() < Duration::from_secs(600), "{:?}", began.elapsed());
        assert_eq!((copies.chunks, copies.short.len(), copies.silent.len()), (1, 0, 1));
    }
}

/// Every member is honest, but for the `liars`, whose lists never end.
struct WithEndlessLists {
    liars: Vec<PublicKey>,
    stamp: custody::Response,
}

impl Nodes for WithEndlessLists {
    async fn call(&self, _: &Section, node: PublicKey, request: Request) -> Option<Response> {
        let Request::Custody(request) = request else { unreachable!() };
        Some(Response::Custody(match request {
            custody::Request::Stamp { .. } => self.stamp.clone(),
            custody::Request::List { after, .. } if self.liars.contains(&node) => {
                sleep(TIMEOUT - Duration::from_secs(1)).await;
                let mut next = after.unwrap_or(Address([0; 32]));
                let page = u16::from_be_bytes([next.0[0], next.0[1]]) + 1;
                next.0[..2].copy_from_slice(&page.to_be_bytes());
                custody::Response::List { chunks: vec![(next, LEN)], more: true }
            }
            request => honest(request),
        }))
    }
}

#[tokio::test(start_paused = true)]
async fn several_members_with_endless_lists_hold_up_no_audit() {
    let ((story, root), chunk) = (Story::begin(), Address::of_chunk(&BYTES));
    let liars = root.closest(&chunk, usize::MAX)[20..26].iter().map(|(_, key)| *key).collect();
    let (nodes, began) = (WithEndlessLists { liars, stamp: stamp(&story, chunk) }, Instant::now());
    let scope = CountScope { chunks: Some([chunk].into()), proved: true };
    let (network, sections) = (&story.cast.network, std::slice::from_ref(&root));
    let copies =
        copies::count(&nodes, network, sections, (&scope, &<_>::default(), &<_>::default()))
            .await
            .unwrap();
    assert!(began.elapsed() < Duration::from_secs(600), "{:?}", began.elapsed());
    assert_eq!((copies.short.len(), copies.silent.len()), (0, 6));
}

/// The member that is asked first gives one entry at a time, each just before another would be asked.
struct WithDrip<'a>(&'a Story);

impl Nodes for WithDrip<'_> {
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        let oldest = section.members.values().min_by_key(|member| member.since)?;
        let mut answer = self.0.answer(section, &request)?;
        if let (Response::Entries(page), true) = (&mut answer, node == oldest.key) {
            sleep(Duration::from_millis(490)).await;
            page.truncate(1);
        }
        Some(answer)
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_gives_one_entry_at_a_time_does_not_set_the_pace_of_the_replay() {
    let (mut story, root) = Story::begin();
    let heads = [(0..200).fold(root, |head, _| story.decide(&head, Change::empty()).remove(0))];
    let began = Instant::now();
    let found = story.audit_with(&WithDrip(&story), &heads, &Records::default()).await;
    assert_eq!((found.fault, found.entries), (None, story.entries.len()));
    assert!(began.elapsed() < Duration::from_secs(20), "{:?}", began.elapsed());
}
