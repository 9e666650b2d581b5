//! The deny list.

use super::*;
use crate::metrics::Metrics;

async fn until(site: &Site, path: &str, status: u16) {
    let answered = async {
        while site.get(path, &[]).await.status() != status {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let late = tokio::time::timeout(Duration::from_secs(60), answered).await.is_err();
    assert!(!late, "{path} never gave {status}");
}

#[tokio::test]
async fn what_is_denied_is_refused_by_every_way_until_it_is_allowed_again() {
    let (dir, memory, scan) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK), random(9 * CHUNK));
    let (folder, list) = (dir.path().join("box"), dir.path().join("denied"));
    fs::create_dir_all(folder.join("private papers")).unwrap();
    fs::write(folder.join("private papers/scan"), &scan).unwrap();
    fs::write(folder.join("private"), "public").unwrap();
    let root = format!("/a/{}", memory.publisher().put(&folder, |_| {}).await.unwrap());
    fs::write(&list, "# nothing yet\n").unwrap();
    let deny = Arc::new(DenyList::open(list.clone()).unwrap());
    let site = Site::with(Config { deny: deny.clone(), ..Config::default() }, memory.clone()).await;
    tokio::spawn(async move { deny.keep_current(memory.reader(), &Metrics::new()).await });

    let inner = format!("{root}/private%20papers/scan");
    let (own, part) = (site.save(&scan).await, site.save(&scan[CHUNK..2 * CHUNK]).await);
    let etag = header(&site.get(&inner, &[]).await, "etag").to_owned();
    fs::write(&list, format!("https://archive.example{root}/private%20papers/?x\n")).unwrap();
    for way in [&inner, &own, &part, &format!("/copies?link={}", &own[3..])] {
        until(&site, way, 451).await;
    }
    let refused = site.get(&inner, &[("if-none-match", &etag)]).await;
    assert!(refused.status() == 451 && header(&refused, "cache-control") == "no-store");
    assert_eq!(site.get(&format!("{root}/private"), &[]).await.status(), 200);

    // A slip of the hand adds what it can, and brings nothing back.
    let other = site.save(b"other").await;
    fs::write(&list, format!("lonk1\n{}\n", &other[3..])).unwrap();
    until(&site, &other, 451).await;
    assert_eq!(site.get(&own, &[]).await.status(), 451);
    assert!(DenyList::open(list.clone()).is_err_and(|error| error.to_string().contains("line 1")));

    fs::write(&list, "").unwrap();
    until(&site, &inner, 200).await;
}

#[tokio::test]
async fn a_list_is_read_again_although_its_length_and_time_are_the_same() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let (draft, list) = (dir.path().join("draft"), dir.path().join("denied"));
    fs::write(&list, "").unwrap();
    let deny = Arc::new(DenyList::open(list.clone()).unwrap());
    let site = Site::with(Config { deny: deny.clone(), ..Config::default() }, memory.clone()).await;
    tokio::spawn(async move { deny.keep_current(memory.reader(), &Metrics::new()).await });
    for record in [b"one", b"two"] {
        let path = site.save(record).await;
        fs::write(&draft, &path).unwrap();
        fs::File::open(&draft).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        fs::rename(&draft, &list).unwrap();
        until(&site, &path, 451).await;
    }
}

#[tokio::test]
async fn a_line_holds_before_it_has_been_followed() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    fs::write(dir.path().join("a"), "secret").unwrap();
    fs::write(dir.path().join("ab"), "public").unwrap();
    let root = memory.publisher().put(dir.path(), |_| {}).await.unwrap();
    fs::write(dir.path().join("denied"), format!("{root}/a")).unwrap();
    let deny = DenyList::open(dir.path().join("denied")).unwrap().into();
    let site = Site::with(Config { deny, ..Config::default() }, memory).await;
    assert_eq!(site.get(&format!("/a/{root}//a"), &[]).await.status(), 451);
    assert_eq!(site.get(&format!("/a/{root}/ab"), &[]).await.status(), 200);
}

#[tokio::test]
async fn one_manifest_that_cannot_be_read_leaves_the_rest_of_its_folder_denied() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let (folder, list) = (dir.path().join("box"), dir.path().join("denied"));
    fs::create_dir_all(folder.join("lost")).unwrap();
    fs::write(folder.join("secret"), "secret").unwrap();
    let root = memory.publisher().put(&folder, |_| {}).await.unwrap();
    let lost = memory.reader().resolve(&root, "lost").await.unwrap();
    memory.state().unavailable.extend(lost.top());
    fs::write(&list, root.to_string()).unwrap();
    let deny = Arc::new(DenyList::open(list).unwrap());
    let site = Site::with(Config { deny: deny.clone(), ..Config::default() }, memory.clone()).await;
    tokio::spawn(async move { deny.keep_current(memory.reader(), &Metrics::new()).await });
    until(&site, &site.save(b"secret").await, 451).await;
}

#[tokio::test]
async fn what_is_denied_is_refused_while_the_network_is_out_of_reach() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let (folder, list) = (dir.path().join("box"), dir.path().join("denied"));
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join("secret"), "secret").unwrap();
    let root = memory.publisher().put(&folder, |_| {}).await.unwrap();
    fs::write(&list, format!("{root}/secret")).unwrap();
    let deny = Arc::new(DenyList::open(list).unwrap());
    let config = Config { deny: deny.clone(), cache_mib: 0, ..Config::default() };
    let site = Site::with(config, memory.clone()).await;
    tokio::spawn(async move { deny.keep_current(memory.reader(), &Metrics::new()).await });
    until(&site, &site.save(b"secret").await, 451).await;
    site.memory.state().unavailable.extend(root.top());
    assert_eq!(site.get(&format!("/a/{root}/secret"), &[]).await.status(), 451);
}
