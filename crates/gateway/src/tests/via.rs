//! Whose chunks a gateway writes, and how many it holds meanwhile. Its client reaches no node.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use futures_util::{Stream, stream};
use sectionstore_client::via::wire::{self, Batch, Head, frame};
use sectionstore_protocol::notice::{List, Notices};
use sectionstore_protocol::testing::{impostor, key};
use sectionstore_protocol::{Grant, Hash};

use super::*;

/// Gives the status, the challenge, and how many bytes of the request the gateway has read.
async fn post(site: &Site, head: &Head, rest: &[Bytes]) -> (u16, u64, usize) {
    let read = Arc::new(AtomicUsize::new(0));
    let counter = read.clone();
    let pieces = stream::iter([&[frame(head)], rest].concat()).inspect(move |piece| {
        counter.fetch_add(piece.len(), Relaxed);
    });
    let response = send(site.router.clone(), pieces).await;
    let challenge = response.headers()[wire::CHALLENGE].to_str().unwrap().parse().unwrap();
    (response.status().as_u16(), challenge, read.load(Relaxed))
}

async fn send(router: Router, pieces: impl Stream<Item = Bytes> + Send + 'static) -> Response {
    let request = Request::post("/upload").header("content-type", wire::MEDIA_TYPE);
    let body = Body::from_stream(pieces.map(Ok::<_, Infallible>));
    router.oneshot(request.body(body).unwrap()).await.unwrap()
}

/// A chunk of a MiB under the site's challenge, and its stamp and bytes.
async fn batch(site: &Site, cast: &Cast) -> (Batch, [Bytes; 2]) {
    let (address, bytes) = (Address::of_chunk(&vec![0; MIB]), vec![0; MIB].into());
    let chunks = vec![(address, Some(MIB as u32))];
    let mut batch = Batch { challenge: 0, nonce: Hash([1; 32]), chunks };
    batch.challenge = post(site, &batch.clone().sign(&cast.network, &cast.grant()), &[]).await.1;
    (batch, [frame(&cast.grant().stamp(&cast.network, address)), bytes])
}

#[tokio::test(start_paused = true)]
async fn no_chunk_is_read_unless_a_grant_has_signed_this_very_request_lately() {
    let (site, cast) = (Site::new(0, 64).await, Cast::new(Params::default()));
    let (network, (batch, rest)) = (&cast.network, batch(&site, &cast).await);
    let head = batch.clone().sign(network, &cast.grant());
    let forged = Grant::issue(network, &impostor(network, &key("thief", 0)), key("thief", 0));
    for stolen in [
        batch.clone().sign(network, &forged),
        Head { pass: cast.grant().stamp(network, batch.chunks[0].0), ..head.clone() },
        Head { batch: Batch { nonce: Hash([2; 32]), ..batch.clone() }, ..head.clone() },
    ] {
        let (status, _, read) = post(&site, &stolen, &rest).await;
        assert_eq!((status, read), (403, frame(&stolen).len()));
    }
    let anew = || signed_anew(&batch, &cast, 0);
    assert_eq!(post(&site, &anew(), &[rest[0].clone(), vec![9; MIB].into()]).await.0, 403);
    assert_eq!(post(&site, &anew(), &[rest[0].clone(), rest[1].slice(1..)]).await.0, 400);
    assert_eq!(post(&site, &head, &rest).await.0, 200);
    let (status, _, read) = post(&site, &head, &rest).await;
    assert_eq!((status, read), (401, frame(&head).len()), "it was overheard");
    sleep(Duration::from_secs(900)).await;
    assert_eq!(post(&site, &head, &rest).await.0, 401);
    assert_eq!(post(&site, &anew(), &rest).await.0, 200);
    sleep(Duration::from_secs(300)).await;
    let (status, _, read) = post(&site, &anew(), &rest).await;
    assert_eq!((status, read), (401, frame(&head).len()));
}

/// `batch` with a new nonce, by the grant with this number.
fn signed_anew(batch: &Batch, cast: &Cast, grant: u8) -> Head {
    let nonce = Hash::of("test", &fastrand::u128(..));
    Batch { nonce, ..batch.clone() }.sign(&cast.network, &grant_of(cast, grant))
}

fn grant_of(cast: &Cast, number: u8) -> Grant {
    Grant::issue(&cast.network, cast.steward(), key("grant", number.into()))
}

/// Begins a request whose first chunk never comes.
fn stall(site: &Site, batch: &Batch, cast: &Cast, grant: u8) -> AbortOnDropHandle<Response> {
    let stamp = grant_of(cast, grant).stamp(&cast.network, batch.chunks[0].0);
    let pieces = stream::iter([frame(&signed_anew(batch, cast, grant)), frame(&stamp)]);
    AbortOnDropHandle::new(tokio::spawn(send(site.router.clone(), pieces.chain(stream::pending()))))
}

#[tokio::test(start_paused = true)]
async fn no_more_chunks_are_read_than_the_budget_for_uploads_holds() {
    let (site, cast) = (Site::new(0, 16).await, Cast::new(Params::default()));
    let (batch, rest) = batch(&site, &cast).await;
    let head = signed_anew(&batch, &cast, 0);
    // Each of these holds a MiB of the four.
    let stalled = [1, 2, 3].map(|grant| stall(&site, &batch, &cast, grant));
    sleep(Duration::from_secs(1)).await;
    let (status, _, read) = post(&site, &head, &rest).await;
    assert_eq!((status, read), (503, frame(&head).len() + rest[0].len()));
    drop(stalled);
    assert_eq!(post(&site, &signed_anew(&batch, &cast, 0), &rest).await.0, 200);
}

#[tokio::test(start_paused = true)]
async fn one_grants_stalled_requests_shut_nobody_else_out() {
    for questions in [0, 100] {
        let (site, cast) = (Site::new(0, 32).await, Cast::new(Params::default()));
        let (batch, rest) = batch(&site, &cast).await;
        let mut greedy = batch.clone();
        greedy.chunks.extend(vec![(Address([1; 32]), None); questions]);
        let _stalled = [(); 10].map(|()| stall(&site, &greedy, &cast, 1));
        sleep(Duration::from_secs(10)).await;
        let token = [("authorization", "Bearer secret")];
        assert_eq!(site.ask("POST /upload", &token, &random(3 * MIB)).await.status(), 201);
        assert_eq!(post(&site, &signed_anew(&batch, &cast, 0), &rest).await.0, 200);
    }
}

/// Begins a plain upload of unknown length, which stalls after so many MiB. Counts those that have been read.
fn upload(
    site: &Site,
    mib: u64,
) -> (Arc<AtomicUsize>, AbortOnDropHandle<Result<Response, Infallible>>) {
    let read = Arc::new(AtomicUsize::new(0));
    let counter = read.clone();
    let pieces = stream::iter(0..mib).map(move |_| {
        let at = counter.fetch_add(1, Relaxed);
        Ok::<_, Infallible>(Bytes::from(random(MIB + at)).slice(..MIB))
    });
    let request = Request::post("/upload").header("authorization", "Bearer secret");
    let request = request.body(Body::from_stream(pieces.chain(stream::pending()))).unwrap();
    (read, AbortOnDropHandle::new(tokio::spawn(site.router.clone().oneshot(request))))
}

#[tokio::test(start_paused = true)]
async fn a_long_upload_borrows_memory_only_while_its_chunks_are_being_written() {
    let site = Site::new(0, 1024).await;
    site.memory.state().delay = Duration::from_secs(1);
    let (read, _long) = upload(&site, 400);
    // By then the window is fully open.
    sleep(Duration::from_millis(6500)).await;
    let held = read.load(Relaxed) - site.memory.state().sent_bytes / MIB;
    assert!((104..=108).contains(&held), "{held} MiB");
    sleep(Duration::from_secs(5)).await;
    // The budget holds 21 uploads of 12 MiB.
    let others = [(); 21].map(|()| upload(&site, 1));
    sleep(Duration::from_secs(5)).await;
    assert_eq!(others.iter().filter(|(_, upload)| !upload.is_finished()).count(), 20);
}

#[tokio::test(start_paused = true)]
async fn a_revoked_grant_is_refused() {
    let (site, cast) = (Site::new(0, 64).await, Cast::new(Params::default()));
    let ((batch, rest), mut notices) = (batch(&site, &cast).await, Notices::default());
    let head = batch.sign(&cast.network, &cast.grant());
    let (list, pieces) = List::new([cast.grant().public().0]);
    notices.amend_steward(&cast.network, &cast.steward().secret, |it| it.revoked = list).unwrap();
    notices.add_pieces(&pieces);
    site.monitor.client.announce(notices).await.expect_err("only the gateway hears of it");
    let (status, _, read) = post(&site, &head, &rest).await;
    assert_eq!((status, read), (403, frame(&head).len()));
}

#[test]
fn the_head_of_the_largest_batch_is_taken() {
    let (cast, chunk) = (Cast::new(Params::default()), (Address([1; 32]), Some(u32::MAX)));
    let batch =
        Batch { challenge: u64::MAX, nonce: Hash([1; 32]), chunks: vec![chunk; wire::MAX_CHUNKS] };
    assert!(frame(&batch.sign(&cast.network, &cast.grant())).len() <= wire::MAX_HEAD_BYTES);
}

#[test]
fn mutants_of_what_follows_a_head_are_refused_unless_the_chunk_is_whole() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_all().start_paused(true).build().unwrap();
    let cast = Cast::new(Params::default());
    let site = runtime.block_on(Site::new(0, 64));
    let address = Address::of_chunk(b"abc");
    let chunks = vec![(address, Some(3)), (Address([2; 32]), None)];
    let batch = Batch { chunks, ..runtime.block_on(batch(&site, &cast)).0 };
    let rest = [&frame(&grant_of(&cast, 0).stamp(&cast.network, address))[..], b"abc"].concat();
    let is_taken = |head: &[u8], rest: &[u8]| {
        let pieces = stream::iter([head, rest].map(Bytes::copy_from_slice));
        let status = runtime.block_on(async { send(site.router.clone(), pieces).await.status() });
        assert!(status == 200 || status.is_client_error(), "{status}");
        status == 200
    };
    sectionstore_fixtures::mutate(&[&rest], 300, |rest| {
        let is_taken = is_taken(&frame(&signed_anew(&batch, &cast, 0)), rest);
        assert!(!is_taken || rest.windows(3).any(|it| it == b"abc"));
        is_taken
    });
}
