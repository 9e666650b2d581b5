//! Gateways that claim more than they have done, or do nothing.

use std::sync::Arc;
use std::thread::scope;
use std::time::Duration;

use anyhow::Result;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use bytes::Bytes;
use sectionstore_client::via::wire::{self, Answer, Batch, Head};
use sectionstore_client::{Client, Grant};
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::client::{Confirmed, WriteProof};
use sectionstore_protocol::history::Section;
use sectionstore_protocol::testing::Cast;
use sectionstore_protocol::wire::Receipt;
use sectionstore_protocol::{Address, Hash, codec};

use super::put;
use crate::shell::Shell;
use crate::start;

/// Each kind of gateway, and what `put` says of it. The kind is its path, and the content of the file as well.
const KINDS: [(&str, &str); 12] = [
    ("another-chunks-proof", "FALSE PROOF (there are no 4 receipts"),
    ("an-earlier-proof", "FALSE PROOF (there are no 4 receipts"),
    ("three-receipts", "FALSE PROOF (there are no 4 receipts"),
    ("an-earlier-confirmation", "FALSE PROOF (the confirmation was not asked for after"),
    ("no-quorum", "FALSE PROOF (its section is not the one"),
    ("its-own-section", "does not get chunks saved"),
    ("a-proof-held-back", "does not get chunks saved"),
    ("always-unsaved", "does not get chunks saved"),
    ("an-empty-answer", "does not get chunks saved"),
    ("no-answer", "does not answer"),
    ("nonsense", "is no gateway"),
    ("a-refusal", "answers 502 (down)"),
];

struct Liar {
    client: Client,
    grant: Grant,
}

impl Liar {
    async fn write(&self, text: &str, nonce: Hash) -> WriteProof {
        let (address, bytes) = (Address::of_chunk(text.as_bytes()), text.to_owned().into());
        let chunk = Chunk { stamp: self.grant.stamp(self.client.network(), address), bytes };
        self.client.write_for(address, nonce, Some(chunk)).await.unwrap()
    }

    /// A proof that is sound in itself, by holders and elders whose keys are all the liar's.
    fn invent(&self, receipt: Receipt) -> WriteProof {
        let network = self.client.network();
        let mut cast = Cast::new(*network.params());
        let (_, section) = cast.grow(&Section::genesis(&cast.network), 1..5);
        let sign = |(at, key)| (at, network.sign(cast.secret(&key), &receipt));
        let holders = section.holders(&receipt.address).into_iter().map(sign).collect();
        let covers = vec![WriteProof::digest(&receipt, &holders)];
        let mut round = Confirmed { section: section.clone(), covers, signatures: [].into() };
        for (index, seat) in section.authority.indexed() {
            round
                .signatures
                .insert(index, network.sign(cast.secret(&seat.key), &round.statement()));
        }
        let proof = WriteProof { receipt, holders, confirmed: round.into() };
        assert_eq!(proof.verify(network), Ok(()));
        proof
    }
}

async fn lie(State(liar): State<Arc<Liar>>, Path(kind): Path<String>, body: Bytes) -> Response {
    // A grant begins with its secret.
    let secret = &codec::encode(&liar.grant)[..32];
    assert!(body.windows(32).all(|window| window != secret));
    let head: Head = wire::read_frame(&mut &body[..], wire::MAX_HEAD_BYTES).await.unwrap();
    let Batch { nonce, chunks, .. } = head.batch;
    let say = |body: Vec<u8>| ([(header::CONTENT_TYPE, wire::MEDIA_TYPE)], body).into_response();
    let mut proof = match &*kind {
        "always-unsaved" => return say(wire::frame(&Answer::Unsaved(0)).into()),
        "an-empty-answer" => return say(Vec::new()),
        "no-answer" => return std::future::pending().await,
        "nonsense" => return say(b"Saved, all of it".into()),
        "a-refusal" => return (StatusCode::BAD_GATEWAY, "down\x1b[2J\nSaved").into_response(),
        "its-own-section" => liar.invent(Receipt { address: chunks[0].0, nonce }),
        "another-chunks-proof" => liar.write("another chunk", nonce).await,
        "an-earlier-proof" | "an-earlier-confirmation" => liar.write(&kind, Hash([0; 32])).await,
        _ => liar.write(&kind, nonce).await,
    };
    match &*kind {
        "three-receipts" => proof.holders = proof.holders.into_iter().take(3).collect(),
        "an-earlier-confirmation" => proof.holders = liar.write(&kind, nonce).await.holders,
        "no-quorum" => {
            // One short of the three that four elders need, also if all four have signed.
            let signatures = &mut Arc::make_mut(&mut proof.confirmed).signatures;
            *signatures = std::mem::take(signatures).into_iter().take(2).collect();
        }
        "a-proof-held-back" => tokio::time::sleep(Duration::from_secs(5)).await,
        _ => {}
    }
    say(Answer::of(0, proof, &mut Vec::new()).iter().flat_map(wire::frame).collect())
}

#[test]
fn no_gateway_makes_a_put_take_its_word() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --spares 0 --gateways 0");
    network.settle_seats()?;
    let (shell, dev, runtime) =
        (&Shell::of(&network), network.dev()?, tokio::runtime::Runtime::new()?);
    let client = runtime.block_on(Client::connect(&dev.ticket.parse()?, None))?;
    let liar = Arc::new(Liar { client, grant: dev.grant.parse()? });
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))?;
    let (socket, routes) =
        (listener.local_addr()?, axum::Router::new().route("/{kind}/upload", post(lie)));
    runtime.spawn(axum::serve(listener, routes.with_state(liar)).into_future());
    scope(|scope| {
        for (kind, complaint) in KINDS {
            scope.spawn(move || {
                shell.write(kind, kind);
                let (_, said) = put(shell, kind, &format!("--via http://{socket}/{kind}")).unwrap();
                assert!(
                    said.contains(complaint) && said.contains("writing directly"),
                    "{kind}: {said}"
                );
            });
        }
    });
    Ok(())
}
