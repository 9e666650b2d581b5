//! S3, as aws, rclone and boto3 use it. `s3_calls.py` and `s3_faults.py` have boto3's part.

use anyhow::Result;
use sectionstore_lab::Network;

use crate::BINARY;
use crate::shell::Shell;

const HERE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/system");

/// Runs `lines` with the programs of `.ci/run` pointed at the network's first gateway, and `$DEV` as its folder.
fn script(network: &Network, shell: &Shell, lines: &str) -> Result<String> {
    let dev: serde_json::Value =
        serde_json::from_slice(&std::fs::read(network.dir().join("dev.json"))?)?;
    let [url, access, secret] = ["url", "access_key", "secret_key"].map(|field| &dev["s3"][field]);
    shell.script(&format!(
        "PATH=$(dirname \"$(command -v bagit.py)\"):$PATH
         export DEV='{}' LANG=C.UTF-8 AWS_EC2_METADATA_DISABLED=true AWS_DEFAULT_REGION=us-east-1
         export AWS_ENDPOINT_URL={url} AWS_ACCESS_KEY_ID={access} AWS_SECRET_ACCESS_KEY={secret}
         export RCLONE_S3_ENDPOINT={url} RCLONE_S3_ACCESS_KEY_ID={access} RCLONE_S3_SECRET_ACCESS_KEY={secret}
         export RCLONE_S3_PROVIDER=Other
         {lines}",
        network.dir().display()
    ))
}

/// Runs these functions of `s3_calls.py`.
fn boto3(functions: &str) -> Result<()> {
    python("s3_calls.py", functions)
}

fn python(file: &str, functions: &str) -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4 --gateways 2")?;
    let said =
        script(&network, &Shell::of(&network), &format!("python3 -B '{HERE}/{file}' {functions}"))?;
    assert_eq!(said, format!("passed: {functions}"));
    Ok(())
}

#[test]
fn aws_and_rclone_sync_check_move_and_delete_and_the_link_is_that_of_put() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4 --gateways 2")?;
    let (shell, other) = (Shell::of(&network), &network.dev()?.gateways[1].url);
    let run = |lines: &str| script(&network, &shell, lines);
    run("mkdir -p 'box/Öl & <b>50% +1' box/a; touch box/empty
         for name in a.txt a-b a/1 a/2 'Öl & <b>50% +1/x y'; do echo \"$name\" > \"box/$name\"; done
         head -c 9000000 /dev/urandom > box/a/scan.tiff
         aws s3 sync box s3://sample --delete")?;
    assert_eq!(run("aws s3 sync box s3://sample --delete")?, "");
    let link = shell.run("put box")?;
    let log = shell.run("log sample")?;
    assert!(log.lines().next().unwrap().contains(&link), "{link} is not the newest of {log}");
    let checked = run(&format!("rclone check box :s3:sample --s3-endpoint {other} 2>&1"))?;
    assert!(
        checked.contains(" 7 matching files") && !checked.contains("could not be checked"),
        "{checked}"
    );

    run("head -c 9000000 /dev/urandom > film
         aws s3 cp film s3://sample/film; aws s3 mv s3://sample/film s3://sample/films/1
         aws s3 cp s3://sample/films/1 back; cmp film back
         curl -fsS \"$(aws s3 presign s3://sample/films/1)\" | cmp film
         cp film box; rclone sync box :s3:sample/by-rclone --s3-upload-cutoff 6M
         rclone moveto :s3:sample/by-rclone/a.txt :s3:sample/by-rclone/b.txt; mv box/a.txt box/b.txt
         sectionstore get sample/by-rclone -o copy; diff -r box copy >&2")?;
    let again = run("rclone sync box :s3:sample/by-rclone -v 2>&1")?;
    assert!(again.contains("nothing to transfer") && !again.contains("Updated"), "{again}");
    run("rclone delete :s3:sample/by-rclone; aws s3 rm --recursive s3://sample")?;
    assert_eq!(shell.run("ls sample")?, "");
    Ok(())
}

#[test]
fn archivematicas_calls_keep_a_valid_bag_and_objects_are_as_s3_has_them() -> Result<()> {
    boto3("archivematica objects listings refusals")
}

#[test]
fn two_gateways_and_put_share_a_bucket_and_an_upload_outlasts_a_restart() -> Result<()> {
    boto3("races beside_put restart")
}

#[test]
fn a_request_is_done_as_it_asks_or_changes_nothing() -> Result<()> {
    boto3("unknown presigned xml browsers checksums_of_put")
}

#[test]
fn a_disposition_beyond_ascii_and_a_copy_from_a_short_name_are_taken() -> Result<()> {
    boto3("odd_headers")
}

#[test]
fn conditions_ranges_and_other_sites_are_answered_as_http_has_it() -> Result<()> {
    boto3("standards")
}

#[test]
fn a_correction_is_not_resumed_at_a_gateway_that_has_yet_to_hear_of_it() -> Result<()> {
    boto3("resumes")
}

#[test]
fn nothing_damaged_lost_or_revoked_gets_into_an_object() -> Result<()> {
    boto3("damage revoked")
}

#[test]
fn takedowns_hold_through_s3_and_rescue_takes_attributes_for_no_record() -> Result<()> {
    boto3("attributes takedowns purges")
}

#[test]
fn a_listing_goes_on_past_the_denied_pages_of_a_large_folder() -> Result<()> {
    boto3("denied_pages")
}

#[test]
fn a_keys_time_goes_neither_back_nor_ahead_and_a_race_undoes_no_write() -> Result<()> {
    python("s3_faults.py", "two_gateways times touches empty_folder")
}

#[test]
fn a_crowd_of_writers_beside_a_quick_one_at_another_gateway_has_none_refused_or_lost() -> Result<()>
{
    python("s3_faults.py", "rivals")
}

#[test]
fn an_overloaded_gateway_asks_for_no_body_and_aws_boto3_and_rclone_try_again() -> Result<()> {
    python("s3_faults.py", "overload")
}

#[test]
fn a_sync_sends_a_correction_after_a_theft_is_undone_and_withdrawn() -> Result<()> {
    python("s3_faults.py", "theft")
}

#[test]
fn a_sync_sends_a_correction_after_rm_put_or_a_partial_restore_has_undone_a_theft() -> Result<()> {
    python("s3_faults.py", "cures")
}

#[test]
fn a_sync_sends_a_correction_after_several_withdrawals_a_purge_and_a_new_key() -> Result<()> {
    python("s3_faults.py", "mistakes")
}

#[test]
fn signing_again_replaces_a_note_of_times_that_is_lost_or_withdrawn() -> Result<()> {
    python("s3_faults.py", "lost_times")
}

#[test]
fn rclone_fails_for_a_file_that_cannot_be_read_and_empties_no_folder() -> Result<()> {
    python("s3_faults.py", "lost_file")
}

#[test]
fn rot_loss_and_an_outage_get_errors_that_programs_can_read_in_time() -> Result<()> {
    python("s3_faults.py", "rotten_note lost_source outage")
}
